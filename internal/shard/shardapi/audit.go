package shardapi

import (
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// These methods are safe to repeat, and need cluster version 5.
var (
	ReadAudit = transport.NewMethod[ReadAuditCall, AuditPage](220).WithTimeout(transport.ShortTimeout)
	// ReadAuditOfShards fails unless the node leads each of ReadAuditCall.Shards.
	ReadAuditOfShards = transport.NewMethod[ReadAuditCall, AuditPage](223).WithTimeout(transport.ShortTimeout)
	AppendAudit       = transport.NewMethod[AppendAuditCall, actorapi.Empty](221).WithTimeout(transport.ShortTimeout)
)

// AuditSealShard has a seal in its log that is at least every published one.
const AuditSealShard model.ShardID = 1

// PublishAuditSeal raises the seal of AuditSealShard to that of the call, and returns the result. It needs cluster version 6.
var PublishAuditSeal = transport.NewMethod[AuditSeal, AuditSeal](147).WithTimeout(transport.ShortTimeout)

// AuditSeal is a sequence number that all future audit records exceed.
type AuditSeal struct {
	Sequence uint64
}

// FindShard implements Routable.
func (*AuditSeal) FindShard(int) model.ShardID { return AuditSealShard }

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
	// Shards has one element for ReadAudit.
	Shards    []model.ShardID
	Namespace string
	Token     model.TokenID
	After     model.AuditPosition
	Limit     int
	// Until is the last position to read. The shards first ensure that they will store no further record up to it.
	// If it is zero, the call has no such bound, and returns only positions.
	Until model.AuditPosition
	// IsPublished is set if PublishAuditSeal has succeeded for Until.
	IsPublished bool `msg:",omitempty"`
}

// FindShard implements Routable.
func (c *ReadAuditCall) FindShard(int) model.ShardID { return c.Shards[0] }

// AuditEntry is a stored audit record.
type AuditEntry struct {
	Position model.AuditPosition `msg:"p"`
	// TextBytes is the size of the path and body of Record, also if that is omitted.
	TextBytes int                `msg:"b"`
	Record    *model.AuditRecord `msg:"r"`
}

// AuditPage is a prefix of the stored records that a ReadAuditCall selects in some shards.
type AuditPage struct {
	// Entries is sorted by position.
	Entries []AuditEntry
	// HasMore is set by Backend.ReadAuditLog if a record follows Entries.
	HasMore bool
	// HasExpired is set if a record after ReadAuditCall.After has expired.
	HasExpired bool
}

// KeepFirst sorts the entries, and removes those from index count on.
func (p *AuditPage) KeepFirst(count int) {
	slices.SortFunc(p.Entries, func(a, b AuditEntry) int { return a.Position.Compare(b.Position) })
	p.Entries = p.Entries[:min(count, len(p.Entries))]
}
