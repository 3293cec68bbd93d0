package model

// RefEvent lists the ref updates that one effect committed.
type RefEvent struct {
	Seq uint64
	// Time is in Unix milliseconds.
	Time    int64
	Updates []RefUpdate
	// Attributions divides Updates among the pushes, in order. It is empty before cluster version 3,
	// and for the first refs of a fork.
	Attributions Attributions `msg:"a,omitempty"`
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
	// Data is an encoded RefEvent. That of a large push has no updates; the repository's own feed has them.
	Data []byte `msg:"d"`
	// Epoch is that of the repository's shard, and EventlessCount that of the Repository before the push.
	// Both are set from cluster version 4.
	Epoch          RecoveryEpoch `msg:"e,omitempty"`
	EventlessCount uint64        `msg:"c,omitempty"`
}

// FeedCursor is the point after the event at Position in a namespace's feed. Positions increase, with gaps.
type FeedCursor struct {
	Epoch    RecoveryEpoch `msg:"e"`
	Position uint64        `msg:"p"`
}

// FindFeedShard returns the shard that stores the feed of namespace.
func FindFeedShard(namespace string, shardCount int) ShardID { return FindShard(namespace, shardCount) }
