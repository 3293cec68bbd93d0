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
	Shard     model.ShardID
	Namespace string
	Token     model.TokenID
	// TokenFamily is that of Target.
	TokenFamily model.TokenID `msg:",omitzero"`
}

// FindShard implements Routable.
func (c *UsageCall) FindShard(int) model.ShardID { return c.Shard }

// Usage describes one copy of a namespace's repositories, by phase.
type Usage struct {
	Live, Restorable, DeletedAncestors PhaseUsage
}

// PhaseUsage is the number of repositories in one phase and their bytes on disk.
type PhaseUsage struct {
	RepoCount, DiskBytes int64
}

// Add adds other to u.
func (u *PhaseUsage) Add(other PhaseUsage) {
	u.RepoCount += other.RepoCount
	u.DiskBytes += other.DiskBytes
}
