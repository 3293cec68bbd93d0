package owner

import (
	"cmp"
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// The idempotency records of one repository token may take the max_bytes of its repository, clamped to this range.
const (
	minIdempotencyLimitBytes = 16 << 20
	maxIdempotencyLimitBytes = 1 << 30
)

func (l leader) exchangeIdempotencyRecord(ctx context.Context, call *shardapi.IdempotencyRecordCall) (*shardapi.IdempotencyRecordResponse, error) {
	target := &shardapi.Target{Name: call.Name, TokenID: call.TokenID, TokenFamily: call.TokenFamily}
	if call.Put {
		return l.putIdempotencyRecord(ctx, target, call)
	}
	var idempotencyRecord []byte
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) (err error) {
		if err := checkTargetToken(c, target); err != nil {
			return err
		}
		idempotencyRecord, err = c.GetIdempotencyRecord(&call.Idempotency)
		return err
	})
	return &shardapi.IdempotencyRecordResponse{Found: idempotencyRecord != nil, IdempotencyRecord: idempotencyRecord}, err
}

func (l leader) putIdempotencyRecord(ctx context.Context, target *shardapi.Target, call *shardapi.IdempotencyRecordCall) (*shardapi.IdempotencyRecordResponse, error) {
	if err := l.checkWrite(ctx, func(c *catalog.Catalog) error { return l.checkIdempotencyLimit(c, target, &call.Idempotency) }); err != nil {
		return nil, err
	}
	if err := l.checkSpaceForAudit(call.Audit); err != nil {
		return nil, err
	}
	command := &catalog.Command{Idempotency: l.chargeIdempotency(target, &call.Idempotency), PutIdempotencyRecord: call.IdempotencyRecord, Audit: call.Audit}
	outcome, err := l.propose(l.requireToken(command, target))
	return &shardapi.IdempotencyRecordResponse{Found: true, IdempotencyRecord: outcome.Result}, err
}

// chargeIdempotency returns idempotency, which may be nil, with its ChargedToken. The admin token and
// namespace tokens are not charged, because no quota bounds the number of their repositories either.
func (l leader) chargeIdempotency(target *shardapi.Target, idempotency *model.Idempotency) *model.Idempotency {
	if idempotency == nil || target.TokenID.Shard() == model.SystemShard {
		return idempotency
	}
	charged := *idempotency
	charged.ChargedToken = target.TokenID
	return &charged
}

// checkIdempotencyLimit fails if idempotency has no record yet and the token of target has reached its limit.
// Requests that have passed the check can exceed the limit by their own records.
func (l leader) checkIdempotencyLimit(c *catalog.Catalog, target *shardapi.Target, idempotency *model.Idempotency) error {
	if idempotency == nil {
		return nil
	}
	usedBytes, limitBytes := c.GetIdempotencyUsage(target.TokenID), l.computeRecordLimit(c.FindRepository(target.Name))
	if usedBytes < limitBytes {
		return nil
	}
	if record, err := c.GetIdempotencyRecord(idempotency); record != nil || err != nil {
		return err
	}
	return status.Errorf(status.LimitExceeded,
		"the idempotency records of token %s take %d bytes, and its limit is %d; they expire after 24 hours: use another token until then", target.TokenID, usedBytes, limitBytes)
}

// computeRecordLimit returns the bytes that a token of repository, which may be nil, can use for idempotency records, and again for landing rows.
func (l leader) computeRecordLimit(repository *model.Repository) int64 {
	maxBytes := l.service.config.MaxRepositoryBytes
	if repository != nil {
		maxBytes = cmp.Or(repository.MaxBytes, maxBytes)
	}
	return min(max(maxBytes, minIdempotencyLimitBytes), maxIdempotencyLimitBytes)
}
