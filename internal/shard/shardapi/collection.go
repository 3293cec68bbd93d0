package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// CollectGarbage removes unreachable objects. It is safe to repeat, and needs cluster version 3.
var CollectGarbage = transport.NewMethod[CollectCall, CollectResponse](154)

// MaxRetainingForkNames bounds api.GarbageCollection.RetainingForkNames.
const MaxRetainingForkNames = 1000

// CollectCall is the request of CollectGarbage.
type CollectCall struct {
	Target Target
	// IsImmediate also selects the objects whose retention has not ended.
	IsImmediate bool
	Idempotency *model.Idempotency `msg:",omitempty"`
	// Nonce, unless it is 0, is equal in the repetitions of a call, which also report what the earlier ones removed.
	// With Idempotency, the owner derives it from that.
	Nonce uint64 `msg:",omitempty"`
}

// FindShard implements Routable.
func (c *CollectCall) FindShard(shardCount int) model.ShardID { return c.Target.FindShard(shardCount) }

// CollectResponse has the fields of api.GarbageCollection.
type CollectResponse struct {
	RemovedObjectCount, RemovedBytes, SizeBytes int64
	RetainingForkCount                          int
	// RetainingForkNames is sorted, and includes those that the caller may not list.
	RetainingForkNames []string
	// RetainingDeletedForks is the same for restorable forks.
	RetainingDeletedForks []RepositoryReference `msg:",omitempty"`
	// IsReplay is that of WriteResponse.
	IsReplay bool `msg:",omitempty"`
}
