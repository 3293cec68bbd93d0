package router

import (
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

const (
	// minAuditShardLimit is added to twice a shard's mean share of a page.
	minAuditShardLimit = 16
	auditProbeTimeout  = 500 * time.Millisecond
)

var auditBroadcast = broadcast[shardapi.ReadAuditCall, shardapi.AuditPage]{
	method: newBroadcastMethod(222),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, template *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
		call := *template
		call.Shard = shard
		return shardapi.ReadAudit.Call(ctx, leader, &call)
	},
	mergeResponses: mergeAuditPages,
}

// mergeAuditPages ends the result where one of parts omits records.
func mergeAuditPages(call *shardapi.ReadAuditCall, parts []shardapi.AuditPage) shardapi.AuditPage {
	merged := shardapi.AuditPage{Seal: math.MaxUint64}
	for _, part := range parts {
		merged.Entries = append(merged.Entries, part.Entries...)
		merged.Seal, merged.HasExpired = min(merged.Seal, part.Seal), merged.HasExpired || part.HasExpired
	}
	slices.SortFunc(merged.Entries, func(a, b shardapi.AuditEntry) int { return a.Position.Compare(b.Position) })
	merged.Truncate(call.Limit)
	for _, part := range parts {
		if part.HasMore {
			merged.HasMore = true
			merged.TruncateAfter(part.GetLastPosition())
		}
	}
	return merged
}

// ReadAuditLog implements shardapi.Backend.
func (r *Router) ReadAuditLog(ctx context.Context, call shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
	shards := listDataShards(r.directory)
	return readSealedAuditPage(call, len(shards), func(call *shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
		return auditBroadcast.callShards(ctx, r, shards, call)
	})
}

// readSealedAuditPage returns a page before whose last entry no shard can store another record. Otherwise
// a reader that continues after that entry would miss the record.
func readSealedAuditPage(call shardapi.ReadAuditCall, shardCount int, readShards func(*shardapi.ReadAuditCall) (shardapi.AuditPage, error)) (shardapi.AuditPage, error) {
	call.ShardLimit = min(2*call.Limit/max(shardCount, 1)+minAuditShardLimit, call.Limit)
	page, err := readShards(&call)
	for err == nil && page.HasMore && len(page.Entries) < call.Limit && call.ShardLimit < call.Limit {
		call.ShardLimit = min(4*call.ShardLimit, call.Limit) // A few shards have most of the records.
		page, err = readShards(&call)
	}
	last := page.GetLastPosition()
	if err != nil || last.Sequence <= page.Seal {
		return page, err
	}
	hasMore := page.HasMore
	call.MinSeal = last.Sequence
	page, err = readShards(&call)
	// HasMore does not announce the records after last that were stored since the first read.
	// Otherwise a reader of a busy namespace would never reach the last page.
	hasMore = hasMore || page.GetLastPosition().Compare(last) < 0 && page.HasMore
	page.TruncateAfter(last)
	page.HasMore = hasMore
	return page, err
}

// AppendAuditRecord implements shardapi.Backend.
func (r *Router) AppendAuditRecord(ctx context.Context, record *model.AuditRecord) error {
	shards := listDataShards(r.directory)
	if len(shards) == 0 {
		return errNoPlacementMap
	}
	call := &shardapi.AppendAuditCall{Record: *record}
	rand.Read(call.Key[:])
	isBound := false // Once a shard may have stored the record, only that shard can prevent a duplicate.
	for backoff := (wait.Backoff{Initial: initialRetryDelay, Max: time.Second}); ; {
		// A read finds a shard that has a quorum. One without could hold the write for long, with an unknown outcome.
		call.Shard = shards[mathrand.N(len(shards))]
		probeCtx, cancel := context.WithTimeout(ctx, auditProbeTimeout)
		_, err := Call(probeCtx, r, shardapi.ReadAudit, &shardapi.ReadAuditCall{Shard: call.Shard})
		cancel()
		for mustRepeat := err == nil; mustRepeat; {
			var mayBeApplied bool
			_, mayBeApplied, err = callRepeatableWrite(ctx, r, shardapi.AppendAudit, call)
			isBound = isBound || mayBeApplied
			mustRepeat = err != nil && isBound && backoff.Wait(ctx)
		}
		if err == nil || !backoff.Wait(ctx) {
			return err
		}
	}
}
