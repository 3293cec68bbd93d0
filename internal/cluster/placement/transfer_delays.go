package placement

import (
	"math/rand/v2"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
)

// A new leader has no actor, no cached row and no route. So while this node serves requests, it gives a shard to the
// preferred leader only when that has received its replicas, and not all shards at once. See journal/design/repair-tail.md.

const (
	// transferSpread is the interval over which the transfers that become possible together are distributed.
	transferSpread = 3 * time.Second
	// maxTransferDelay keeps a move that cannot end from leaving the leaderships unbalanced.
	maxTransferDelay = 10 * time.Minute
)

type transferDelay struct{ firstRoundTime, dueTime time.Time }

// transferDelays has the optional transfers of the previous and the current round of the node loop.
type transferDelays struct {
	previous, current map[model.ShardID]transferDelay
	// receivers has the nodes that join a shard in receiverView.
	receivers    map[model.NodeID]bool
	receiverView *mapView
}

func (s *Service) isTransferDelayed(shard *plan.Shard, node model.NodeID) bool {
	return s.mayKeepLeading(shard) && limiter.Get().HasInteractiveWork() && s.transferDelays.isDelayed(s.getMap(), shard.ID, node, time.Now())
}

// beginRound forgets the transfers for which the last round has not called isDelayed.
func (d *transferDelays) beginRound() {
	d.previous, d.current = d.current, map[model.ShardID]transferDelay{}
}

// isDelayed reports whether the transfer of shard to node has to wait for a later round.
func (d *transferDelays) isDelayed(view *mapView, shard model.ShardID, node model.NodeID, now time.Time) bool {
	delay, found := d.previous[shard]
	if !found {
		delay.firstRoundTime = now
	}
	if !found || now.Sub(delay.firstRoundTime) < maxTransferDelay && d.isReceiver(view, node) {
		delay.dueTime = now.Add(1 + rand.N(transferSpread))
	}
	d.current[shard] = delay
	return now.Before(delay.dueTime)
}

func (d *transferDelays) isReceiver(view *mapView, node model.NodeID) bool {
	if view != d.receiverView {
		d.receiverView, d.receivers = view, map[model.NodeID]bool{}
		for index := range view.Shards {
			for _, joining := range view.Shards[index].Joining {
				d.receivers[joining] = true
			}
		}
	}
	return d.receivers[node]
}
