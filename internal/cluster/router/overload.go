package router

import (
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// overloadBackoff is shorter than the backlog at which an owner refuses, so it does not become idle.
const overloadBackoff = 50 * time.Millisecond

type overloadKey struct {
	node      model.NodeID
	namespace uint64
}

func newOverloadKey(node model.NodeID, name string) overloadKey {
	return overloadKey{node, scheduler.NewKey(name).Namespace}
}

// overloadedNodes holds the owners that have refused a command of a namespace within the last overloadBackoff.
type overloadedNodes struct {
	nodes sync.Map // overloadKey -> nil
	count atomic.Int32
}

func (o *overloadedNodes) recordFailure(name string, err error) {
	failure := status.Convert(err)
	if failure.Code != status.Overloaded || failure.Leader == 0 {
		return
	}
	node := newOverloadKey(model.NodeID(failure.Leader), name)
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
	_, isOverloaded := r.overloaded.nodes.Load(newOverloadKey(r.getPresumedLeader(shard, r.getRoute(shard)), name))
	return isOverloaded
}
