package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// These methods need cluster version 3.
var (
	ReadFeed = transport.NewMethod[FeedCall, FeedPage](189).WithTimeout(transport.ShortTimeout)
	GetUsage = transport.NewMethod[UsageCall, Usage](202).WithTimeout(transport.ShortTimeout)
)

// These methods need cluster version 5. They fail unless the node leads every shard of the call.
var (
	GetUsageOfShards = transport.NewMethod[UsageCall, Usage](208).WithTimeout(transport.ShortTimeout)
	DeleteNamespace  = transport.NewMethod[DeletionCall, DeletionResult](210).WithTimeout(transport.ShortTimeout)
)

// FeedStart selects where a new stream begins.
type FeedStart uint8

// The starts. Zero continues a stream.
const (
	StartAtCursor FeedStart = iota + 1
	StartAtOldest
	StartNow
)

// FeedCall reads the events after Cursor, and waits a few seconds for the first. With Start it
// returns only a valid cursor.
type FeedCall struct {
	Namespace string
	Token     model.TokenID
	// TokenFamily is that of Target.
	TokenFamily model.TokenID `msg:",omitzero"`
	Start       FeedStart
	Cursor      model.FeedCursor
	// Filter is ignored before cluster version 5.
	Filter model.FeedFilter `msg:",omitempty"`
	// Search, from cluster version 4, replaces Start and Cursor. Only an owner sets it.
	Search *EventSearch `msg:",omitempty"`
}

// EventSearch selects the next events after AfterSeq of the purged repository Repo.
type EventSearch struct {
	Repo     model.RepoID
	Epochs   model.EpochStarts
	AfterSeq uint64
}

// FindShard implements Routable.
func (c *FeedCall) FindShard(shardCount int) model.ShardID {
	return model.FindFeedShard(c.Namespace, shardCount)
}

// FeedPage answers a FeedCall. Positions parallels Events.
type FeedPage struct {
	Events    []*model.FeedEvent
	Positions []uint64
	Next      model.FeedCursor
	// FirstPageEnd, with StartAtOldest, is the position up to which Events is complete. It is 0 before cluster version 5.
	FirstPageEnd uint64 `msg:",omitempty"`
	// SearchResults is the only field of the answer to a call with Search.
	SearchResults []model.RefEvent `msg:",omitempty"`
}

// UsageCall asks for what one shard stores of a namespace.
type UsageCall struct {
	Shard model.ShardID
	// Shards replaces Shard for GetUsageOfShards.
	Shards         []model.ShardID `msg:",omitempty"`
	ListsPositions bool            `msg:",omitempty"`
	Namespace      string
	Token          model.TokenID
	// TokenFamily is that of Target.
	TokenFamily model.TokenID `msg:",omitzero"`
}

// FindShard implements Routable.
func (c *UsageCall) FindShard(int) model.ShardID { return c.Shard }

// Usage answers a UsageCall. Its first fields are those of model.Usage.
type Usage struct {
	Live, Restorable, DeletedAncestors model.PhaseUsage
	// Positions, for ListsPositions, has each shard with a live or restorable repository of the namespace.
	Positions []ShardPosition `msg:",omitempty"`
}

// GetCounters returns u without Positions.
func (u *Usage) GetCounters() model.Usage {
	return model.Usage{Live: u.Live, Restorable: u.Restorable, DeletedAncestors: u.DeletedAncestors}
}

// AddCounters adds other to u.
func (u *Usage) AddCounters(other model.Usage) {
	other.Add(u.GetCounters(), 1)
	u.Live, u.Restorable, u.DeletedAncestors = other.Live, other.Restorable, other.DeletedAncestors
}

// ShardPosition is the applied index of a shard.
//
//msgp:tuple ShardPosition
type ShardPosition struct {
	Shard model.ShardID       `json:"s"`
	Epoch model.RecoveryEpoch `json:"e,omitempty"`
	Index uint64              `json:"i"`
}

// DeletionCall continues the job Key in each of Positions for a few seconds. The job deletes the repositories of
// Namespace that have been live since that position.
type DeletionCall struct {
	Key       [16]byte
	Namespace string
	// Positions is sorted by shard.
	Positions []ShardPosition
	// Target has only the token and the audit record.
	Target                 Target
	Purges, SkipsProtected bool
}

// DeletionResult sums the jobs of a DeletionCall, with what earlier calls have done.
type DeletionResult struct {
	DeletedCount, SkippedCount int
	HasMore                    bool
}

// Add adds other to r.
func (r *DeletionResult) Add(other DeletionResult) {
	r.DeletedCount, r.SkippedCount, r.HasMore = r.DeletedCount+other.DeletedCount, r.SkippedCount+other.SkippedCount, r.HasMore || other.HasMore
}
