package router

import (
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

// overloadBackoff is shorter than the backlog at which an owner refuses, so it does not become idle.
const overloadBackoff = 50 * time.Millisecond

// overloadedNodes holds the owners that have refused a command within the last overloadBackoff.
type overloadedNodes struct {
	nodes sync.Map // model.NodeID -> nil
	count atomic.Int32
}

func (o *overloadedNodes) recordFailure(err error) {
	failure := status.Convert(err)
	if failure.Code != status.Overloaded || failure.Leader == 0 {
		return
	}
	node := model.NodeID(failure.Leader)
	if _, isKnown := o.nodes.LoadOrStore(node, nil); !isKnown {
		o.count.Add(1)
		time.AfterFunc(overloadBackoff, func() {
			o.nodes.Delete(node)
			o.count.Add(-1)
		})
	}
}

// IsOwnerOverloaded implements shardapi.Backend.
func (r *Router) IsOwnerOverloaded(name string) bool {
	if r.overloaded.count.Load() == 0 {
		return false
	}
	shard := model.FindShard(name, r.directory.GetShardCount())
	_, isOverloaded := r.overloaded.nodes.Load(r.getPresumedLeader(shard, r.getRoute(shard)))
	return isOverloaded
}
