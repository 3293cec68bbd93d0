package records

import (
	"context"
	"math"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

func (s *Service) handleAuditReads(host *multiraft.Host) {
	read := func(ctx context.Context, call *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
		return s.readAudit(ctx, host, call)
	}
	shardapi.ReadAudit.Handle(s.Config.Network.Mux(), read)
	shardapi.ReadAuditOfShards.Handle(s.Config.Network.Mux(), read)
	kernel.Handle(s.Feature, shardapi.PublishAuditSeal, Leader.publishAuditSeal)
}

func (l Leader) publishAuditSeal(ctx context.Context, call *shardapi.AuditSeal) (*shardapi.AuditSeal, error) {
	seal := new(shardapi.AuditSeal)
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		seal.Sequence = c.GetAuditSeal()
		return nil
	})
	if err == nil && seal.Sequence < call.Sequence {
		seal.Sequence = call.Sequence
		_, err = l.Propose(&catalog.Command{SealAudit: call.Sequence})
	}
	return seal, err
}

// readAudit merges the records of call.Shards. It fails unless this node leads them all.
func (s *Service) readAudit(ctx context.Context, host *multiraft.Host, call *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
	leaders, err := s.FindLeaders(call.Shards)
	if err != nil {
		return nil, err
	}
	// A seal in memory counts only if the leadership is confirmed after it.
	if err := kernel.SealAuditLogs(ctx, leaders, call.Until.Sequence, call.IsPublished); err != nil {
		return nil, err
	}
	if _, err := s.ConfirmLeaders(ctx, host, leaders); err != nil {
		return nil, err
	}
	page, until := new(shardapi.AuditPage), call.Until
	if until.Sequence == 0 {
		until.Sequence = math.MaxUint64
	}
	for _, l := range leaders {
		err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
			appendAuditEntries(page, c, l.ShardID, call, until)
			return kernel.CheckToken(c, call.Token)
		})
		if err != nil {
			return nil, err
		}
		// Otherwise each of thousands of shards would be read up to call.Limit.
		if len(page.Entries) > call.Limit+call.Limit/2 {
			page.KeepFirst(call.Limit)
			until = page.Entries[call.Limit-1].Position
		}
	}
	page.KeepFirst(call.Limit)
	return page, nil
}

// appendAuditEntries appends the first call.Limit entries of c that follow call.After and do not follow until.
func appendAuditEntries(page *shardapi.AuditPage, c *catalog.Catalog, shard model.ShardID, call *shardapi.ReadAuditCall, until model.AuditPosition) {
	firstSequence, maxLength := call.After.Sequence, len(page.Entries)+call.Limit
	if shard <= call.After.Shard {
		firstSequence++
	}
	page.HasExpired = page.HasExpired || call.After.Sequence > 0 && c.GetLastExpiredAuditSequence(call.Namespace) >= firstSequence
	if c.GetAuditSeal() < firstSequence {
		return
	}
	for sequence, record := range c.ListAuditRecords(call.Namespace, firstSequence) {
		entry := shardapi.AuditEntry{Position: model.AuditPosition{Sequence: sequence, Shard: shard}}
		entry.TextBytes = len(record.Path) + len(record.Body)
		if len(page.Entries) == maxLength || entry.Position.Compare(until) > 0 {
			return
		}
		if call.Until.Sequence != 0 {
			entry.Record = record
		}
		page.Entries = append(page.Entries, entry)
	}
}

func (l Leader) appendAudit(_ context.Context, call *shardapi.AppendAuditCall) (*actorapi.Empty, error) {
	// The command's only change is a record under its key, whose content is never read.
	command := &catalog.Command{Idempotency: &model.Idempotency{Key: call.Key}, PutIdempotencyRecord: []byte{0}, Audit: &call.Record}
	_, err := l.Propose(command)
	return nil, err
}
