package owner

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// readAudit writes a log entry only if the shard's seal is below call.MinSeal.
func (l leader) readAudit(ctx context.Context, call *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
	seal, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetAuditSeal)
	if err == nil && seal < call.MinSeal {
		_, err = l.propose(&catalog.Command{SealAudit: call.MinSeal})
	}
	if err != nil {
		return nil, err
	}
	page := new(shardapi.AuditPage)
	return page, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		firstSequence := call.After.Sequence
		if l.shard.id <= call.After.Shard {
			firstSequence++
		}
		page.Seal = c.GetAuditSeal()
		page.HasExpired = call.After.Sequence > 0 && c.GetLastExpiredAuditSequence(call.Namespace) >= firstSequence
		for sequence, record := range c.ListAuditRecords(call.Namespace, firstSequence) {
			if page.HasMore = len(page.Entries) == call.ShardLimit; page.HasMore {
				break
			}
			position := model.AuditPosition{Sequence: sequence, Shard: l.shard.id}
			page.Entries = append(page.Entries, shardapi.AuditEntry{Position: position, Record: record})
		}
		return checkToken(c, call.Token)
	})
}

func (l leader) appendAudit(_ context.Context, call *shardapi.AppendAuditCall) (*actorapi.Empty, error) {
	// The command's only change is a record under its key, whose content is never read.
	command := &catalog.Command{Idempotency: &model.Idempotency{Key: call.Key}, PutIdempotencyRecord: []byte{0}, Audit: &call.Record}
	_, err := l.propose(command)
	return nil, err
}
