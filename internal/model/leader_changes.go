package model

// LeaderChange states that Leader won Term of Shard. It decides only where a gateway sends a request first.
//
//msgp:tuple LeaderChange
type LeaderChange struct {
	Shard  ShardID
	Leader NodeID
	Term   uint64
}

// LeaderChanges has the leaders that the replicas of one node have seen after a cursor, oldest first.
//
//msgp:tuple LeaderChanges
type LeaderChanges struct {
	// Cursor follows the last of Changes.
	Cursor  uint64
	Changes []LeaderChange
}

// ReadMetadata is what an owner adds to the response to a Git read, for the gateway's router.
//
//msgp:tuple ReadMetadata
type ReadMetadata struct {
	Condition ReadCondition
	// Leaders is nil if there is no change after the cursor of the call.
	Leaders *LeaderChanges
}
