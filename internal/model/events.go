package model

import "github.com/cespare/xxhash/v2"

// RefEvent lists the ref updates that one effect committed.
type RefEvent struct {
	Seq uint64
	// Time is in Unix milliseconds.
	Time    int64
	Updates []RefUpdate
	// Attributions divides Updates among the pushes, in order. It is empty before cluster version 3,
	// and for the first refs of a fork.
	Attributions Attributions `msg:"a,omitempty"`
	// TimeError, from cluster version 6, is the distance from Time up to the upper bound of the cluster's time.
	TimeError int64 `msg:"e,omitempty"`
}

// Pusher is the token of a push. The zero value is the admin token.
//
//msgp:tuple Pusher
type Pusher struct {
	Token TokenID
	Label string
}

// Attribution describes the UpdateCount consecutive updates of one push.
//
//msgp:tuple Attribution
type Attribution struct {
	Pusher      Pusher
	UpdateCount int
	// ForcedIndexes lists those of them that replaced a value by anything but a descendant.
	ForcedIndexes []int
}

// Attributions has one element for each push of an effect that changed a ref.
type Attributions []Attribution

// FeedEvent is an event of a namespace's feed.
type FeedEvent struct {
	Repo RepoID `msg:"r"`
	Name string `msg:"n"`
	// Time is that of the log entry, in Unix milliseconds.
	Time int64 `msg:"t"`
	// Data is an encoded RefEvent. Before cluster version 6, that of a large push has no updates; the repository's own feed has them.
	Data []byte `msg:"d"`
	// Epoch is that of the repository's shard, and EventlessCount that of the Repository before the push.
	// Both are set from cluster version 4.
	Epoch          RecoveryEpoch `msg:"e,omitempty"`
	EventlessCount uint64        `msg:"c,omitempty"`
	// Type and Labels are set from cluster version 5. Only a RefUpdateEvent has Data.
	Type   FeedEventType `msg:"y,omitempty"`
	Labels Labels        `msg:"l,omitempty"`
	// From cluster version 6, the updates of a very large push are divided among events with the same RefEvent.Seq.
	PartIndex     uint32 `msg:"p,omitempty"`
	LastPartIndex uint32 `msg:"q,omitempty"`
}

// FeedEventType is the kind of change that a FeedEvent reports.
type FeedEventType uint8

// The types. RepoCreatedEvent also reports a fork and a restore.
const (
	RefUpdateEvent FeedEventType = iota
	RepoCreatedEvent
	RepoDeletedEvent
	RepoExpiredEvent
)

// FeedFilter selects events of a namespace's feed. The zero value selects every RefUpdateEvent.
type FeedFilter struct {
	// ToggledTypes has the bit of each type that is selected, except that the bit of RefUpdateEvent excludes it.
	ToggledTypes uint8 `msg:"t,omitempty"`
	// PartitionCount is 0 without a partition.
	PartitionIndex uint32 `msg:"i,omitempty"`
	PartitionCount uint32 `msg:"n,omitempty"`
}

// SelectTypes replaces the selected types.
func (f *FeedFilter) SelectTypes(types ...FeedEventType) {
	f.ToggledTypes = 0
	for _, selected := range types {
		f.ToggledTypes |= 1 << selected
	}
	f.ToggledTypes ^= 1 << RefUpdateEvent
}

// MatchesEvent reports whether f selects an event of eventType whose repository has partitionKey.
func (f FeedFilter) MatchesEvent(eventType FeedEventType, partitionKey uint32) bool {
	isTypeSelected := (f.ToggledTypes^1<<RefUpdateEvent)&(1<<eventType) != 0
	return isTypeSelected && (f.PartitionCount == 0 || partitionKey%f.PartitionCount == f.PartitionIndex)
}

// ComputePartitionKey depends only on name, so that the successive repositories of a name share a partition.
// Stored feeds contain its results.
func ComputePartitionKey(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// FeedCursor is the point after the event at Position in a namespace's feed. Positions increase, with gaps.
type FeedCursor struct {
	Epoch    RecoveryEpoch `msg:"e"`
	Position uint64        `msg:"p"`
}

// FindFeedShard returns the shard that stores the feed of namespace.
func FindFeedShard(namespace string, shardCount int) ShardID { return FindShard(namespace, shardCount) }
