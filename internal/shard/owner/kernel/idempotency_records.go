package kernel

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
	MinIdempotencyLimitBytes = 16 << 20
	maxIdempotencyLimitBytes = 1 << 30
)

func (l Leader) ExchangeIdempotencyRecord(ctx context.Context, call *shardapi.IdempotencyRecordCall) (*shardapi.IdempotencyRecordResponse, error) {
	target := &shardapi.Target{Name: call.Name, TokenID: call.TokenID, TokenFamily: call.TokenFamily}
	if call.Put {
		return l.PutIdempotencyRecord(ctx, target, call)
	}
	var idempotencyRecord []byte
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) (err error) {
		if err := CheckTargetToken(c, target); err != nil {
			return err
		}
		idempotencyRecord, err = c.GetIdempotencyRecord(&call.Idempotency)
		return err
	})
	return &shardapi.IdempotencyRecordResponse{Found: idempotencyRecord != nil, IdempotencyRecord: idempotencyRecord}, err
}

func (l Leader) PutIdempotencyRecord(ctx context.Context, target *shardapi.Target, call *shardapi.IdempotencyRecordCall) (*shardapi.IdempotencyRecordResponse, error) {
	charged := l.ChargeIdempotency(target, &call.Idempotency)
	checkLimits := func(c *catalog.Catalog) error {
		err := cmp.Or(l.CheckIdempotencyLimit(c, target, &call.Idempotency), l.CheckAuditLimit(c, call.Audit, &call.Idempotency))
		// The deletion of a namespace that is at its limit has an allowance of its own. No other record has such a name and no Audit.
		if err != nil && call.Audit == nil && model.GetNamespace(target.Name) == target.Name {
			if account := catalog.DeriveAccountID(target.Name + "/deletion"); c.GetAccountUsage(account) < NamespaceAllowanceBytes {
				charged = new(call.Idempotency)
				charged.ChargedToken, err = account, nil
			}
		}
		return err
	}
	if err := l.CheckWrite(ctx, checkLimits); err != nil {
		return nil, err
	}
	if err := l.CheckSpaceForAudit(call.Audit); err != nil {
		return nil, err
	}
	command := &catalog.Command{Idempotency: charged, PutIdempotencyRecord: call.IdempotencyRecord, Audit: call.Audit}
	outcome, err := l.Propose(l.RequireToken(command, target))
	return &shardapi.IdempotencyRecordResponse{Found: true, IdempotencyRecord: outcome.Result}, err
}

// ChargeIdempotency returns idempotency, which may be nil, charged to the repository token of target or else to its namespace.
func (l Leader) ChargeIdempotency(target *shardapi.Target, idempotency *model.Idempotency) *model.Idempotency {
	if idempotency == nil || target.TokenID.Shard() == model.SystemShard {
		return ChargeNamespace(target, idempotency)
	}
	charged := *idempotency
	charged.ChargedToken = target.TokenID
	return &charged
}

// ChargeNamespace returns idempotency, which may be nil, charged to the namespace of target. The admin token is not charged.
func ChargeNamespace(target *shardapi.Target, idempotency *model.Idempotency) *model.Idempotency {
	if idempotency == nil || target.TokenID.IsZero() || target.Name == "" {
		return idempotency
	}
	charged := *idempotency
	charged.ChargedToken = catalog.DeriveAccountID(model.GetNamespace(target.Name))
	return &charged
}

// CheckIdempotencyLimit fails if idempotency has no record yet and the token of target has reached its limit.
// Requests that have passed the check can exceed the limit by their own records.
func (l Leader) CheckIdempotencyLimit(c *catalog.Catalog, target *shardapi.Target, idempotency *model.Idempotency) error {
	if idempotency == nil {
		return nil
	}
	if target.TokenID.Shard() == model.SystemShard {
		return exemptRepetition(c, idempotency, l.checkNamespaceUsage(c, model.GetNamespace(target.Name), target.TokenID))
	}
	usedBytes, limitBytes := c.GetIdempotencyUsage(target.TokenID), l.ComputeRecordLimit(c.FindRepository(target.Name))
	if usedBytes < limitBytes {
		return nil
	}
	return exemptRepetition(c, idempotency, status.Errorf(status.LimitExceeded,
		"the idempotency records of token %s take %d bytes, and its limit is %d; they expire after 24 hours: use another token until then", target.TokenID, usedBytes, limitBytes))
}

// CheckPushIdempotencyLimit is CheckIdempotencyLimit for request. A namespace that is at its limit has a further allowance
// on each node for deletions of refs, which free space. charged is nil, or the Idempotency of request charged to that allowance.
func (l Leader) CheckPushIdempotencyLimit(c *catalog.Catalog, request *shardapi.PushRequest) (charged *model.Idempotency, _ error) {
	err := l.CheckIdempotencyLimit(c, &request.Target, request.Idempotency)
	if err == nil || request.Target.TokenID.Shard() != model.SystemShard || !model.OnlyDeletesRefs(request.Updates) {
		return nil, err
	}
	account := catalog.DeriveAccountID(model.GetNamespace(request.Target.Name) + "/ref-deletion")
	getUsage := func(c *catalog.Catalog) int64 { return c.GetAccountUsage(account) }
	if l.estimateNodeUsage(c, account, getUsage, NamespaceAllowanceBytes) >= NamespaceAllowanceBytes {
		return nil, err
	}
	charged = new(*request.Idempotency)
	charged.ChargedToken = account
	return charged, nil
}

// ComputeRecordLimit returns the bytes that a token of repository, which may be nil, can use for idempotency records, and again for landing rows.
func (l Leader) ComputeRecordLimit(repository *model.Repository) int64 {
	maxBytes := l.Config.MaxRepositoryBytes
	if repository != nil {
		maxBytes = cmp.Or(repository.MaxBytes, maxBytes)
	}
	return min(max(maxBytes, MinIdempotencyLimitBytes), maxIdempotencyLimitBytes)
}
