package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// maxAuditPageTextBytes keeps a page of large records small enough for a gateway that can buffer only in memory.
const maxAuditPageTextBytes = 512 << 10

var auditBroadcast = broadcast[shardapi.ReadAuditCall, shardapi.AuditPage]{
	method: newBroadcastMethod(222),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, template *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
		call := *template
		call.Shards = []model.ShardID{shard}
		return shardapi.ReadAudit.Call(ctx, leader, &call)
	},
	callBatch: func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, template *shardapi.ReadAuditCall) (*shardapi.AuditPage, error) {
		call := *template
		call.Shards = shards
		return shardapi.ReadAuditOfShards.Call(ctx, leader, &call)
	},
	mergeResponses: mergeAuditPages,
}

func mergeAuditPages(call *shardapi.ReadAuditCall, parts []shardapi.AuditPage) (merged shardapi.AuditPage) {
	for _, part := range parts {
		merged.Entries, merged.HasExpired = append(merged.Entries, part.Entries...), merged.HasExpired || part.HasExpired
	}
	merged.KeepFirst(call.Limit)
	return merged
}

// ReadAuditLog implements shardapi.Backend.
func (r *Router) ReadAuditLog(ctx context.Context, call shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
	shards := listDataShards(r.directory)
	return readSealedAuditPage(call, func(call *shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
		if call.Until.Sequence != 0 && r.directory.GetClusterVersion() >= model.ClusterVersion6 {
			if _, err := Call(ctx, r, shardapi.PublishAuditSeal, &shardapi.AuditSeal{Sequence: call.Until.Sequence}); err != nil {
				return shardapi.AuditPage{}, err
			}
			call.IsPublished = true
		}
		return auditBroadcast.callShards(ctx, r, shards, call)
	})
}

// readSealedAuditPage returns a page before whose last entry no shard can store another record. Otherwise
// a reader that continues after that entry would miss the record. The first read finds where the page ends.
func readSealedAuditPage(call shardapi.ReadAuditCall, readShards func(*shardapi.ReadAuditCall) (shardapi.AuditPage, error)) (shardapi.AuditPage, error) {
	limit := call.Limit
	call.Limit++ // A further entry shows that there is another page.
	positions, err := readShards(&call)
	if err != nil || len(positions.Entries) == 0 {
		return positions, err
	}
	call.Until = positions.Entries[countPageEntries(positions.Entries, limit)-1].Position
	page, err := readShards(&call)
	// HasMore does not announce the records after call.Until that were stored since the first read.
	// Otherwise a reader of a busy namespace would never reach the last page.
	count := countPageEntries(page.Entries, limit)
	page.HasMore = count < len(page.Entries) || call.Until != positions.Entries[len(positions.Entries)-1].Position
	page.Entries = page.Entries[:count]
	return page, err
}

// countPageEntries returns how many of entries fit in a page. The first always does.
func countPageEntries(entries []shardapi.AuditEntry, limit int) (count int) {
	for textBytes := 0; count < min(limit, len(entries)) && textBytes < maxAuditPageTextBytes; count++ {
		textBytes += entries[count].TextBytes
	}
	return count
}
