package shardapi

import (
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// These methods are safe to repeat, and need cluster version 5.
var (
	ReadAudit   = transport.NewMethod[ReadAuditCall, AuditPage](220).WithTimeout(transport.ShortTimeout)
	AppendAudit = transport.NewMethod[AppendAuditCall, actorapi.Empty](221).WithTimeout(transport.ShortTimeout)
)

// AppendAuditCall stores a record that accompanies no change of Shard, once for each Key.
type AppendAuditCall struct {
	Shard  model.ShardID
	Key    [16]byte
	Record model.AuditRecord
}

// FindShard implements Routable.
func (c *AppendAuditCall) FindShard(int) model.ShardID { return c.Shard }

// ReadAuditCall asks for the first Limit audit records of Namespace that follow After.
type ReadAuditCall struct {
	Shard     model.ShardID
	Namespace string
	Token     model.TokenID
	After     model.AuditPosition
	Limit     int
	// ShardLimit replaces Limit for one shard, and MinSeal is the lowest Seal that it may return.
	ShardLimit int
	MinSeal    uint64
}

// FindShard implements Routable.
func (c *ReadAuditCall) FindShard(int) model.ShardID { return c.Shard }

// AuditEntry is a stored audit record.
type AuditEntry struct {
	Position model.AuditPosition `msg:"p"`
	Record   *model.AuditRecord  `msg:"r"`
}

// AuditPage is a prefix of the stored records that a ReadAuditCall selects in some shards.
type AuditPage struct {
	// Entries is sorted by position.
	Entries []AuditEntry
	// HasMore is set if a stored record follows Entries, which is then not empty.
	HasMore bool
	// Seal is below the sequence number of every record that those shards store later.
	Seal uint64
	// HasExpired is set if a record after ReadAuditCall.After has expired.
	HasExpired bool
}

// Truncate removes the entries from index count on.
func (p *AuditPage) Truncate(count int) {
	if count < len(p.Entries) {
		p.Entries, p.HasMore = p.Entries[:count], true
	}
}

// TruncateAfter removes the entries that follow last.
func (p *AuditPage) TruncateAfter(last model.AuditPosition) {
	if index := slices.IndexFunc(p.Entries, func(entry AuditEntry) bool { return entry.Position.Compare(last) > 0 }); index >= 0 {
		p.Truncate(index)
	}
}

// GetLastPosition returns the position of the last entry, or the zero value.
func (p *AuditPage) GetLastPosition() model.AuditPosition {
	if len(p.Entries) == 0 {
		return model.AuditPosition{}
	}
	return p.Entries[len(p.Entries)-1].Position
}
