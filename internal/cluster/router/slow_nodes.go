package router

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
)

// A gateway shares no shard with most nodes, so it learns which ones are slow from its own calls.
// That selects only whom it asks first. See journal/design/slow-nodes.md.

const (
	// One duration is much longer than another above slowFactor times that one plus slowMargin.
	slowFactor = 2
	slowMargin = time.Millisecond
	// reportWaitGain is the weight of one sample. The average halves in reportWaitHalfLife, so an avoided follower is tried again.
	reportWaitGain     = 0.25
	reportWaitHalfLife = 2 * time.Second
)

// peerState is what this node has lately seen of another.
type peerState struct {
	// leaderCursor is the cursor of the last leader changes from the node, or 0.
	leaderCursor atomic.Uint64

	mutex sync.Mutex
	// reportWait was, at sampledAt, the average time for which a read waited for the node's term report after the leader's response.
	reportWait time.Duration
	sampledAt  time.Time
}

func isMuchLonger(duration, other time.Duration) bool { return duration > slowFactor*other+slowMargin }

func (r *Router) getPeer(node model.NodeID) *peerState {
	value, found := r.peers.Load(node)
	if !found {
		value, _ = r.peers.LoadOrStore(node, new(peerState))
	}
	return value.(*peerState)
}

func (p *peerState) getReportWait(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.decayReportWait(now)
}

func (p *peerState) decayReportWait(now time.Time) time.Duration {
	return time.Duration(float64(p.reportWait) * math.Exp2(-float64(now.Sub(p.sampledAt))/float64(reportWaitHalfLife)))
}

func (p *peerState) recordReportWait(sample time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	average := p.decayReportWait(now)
	p.reportWait, p.sampledAt = average+time.Duration(reportWaitGain*float64(sample-average)), now
}

// selectReporters returns up to two live followers of shard, and zeros for the rest. This node is first if it is
// one. Otherwise they are in the order of the map, unless the reports of the second have arrived much sooner.
func (r *Router) selectReporters(shard model.ShardID, leader model.NodeID, now time.Time) (reporters [2]model.NodeID) {
	self := r.network.Self()
	for _, node := range r.directory.GetReplicas(shard) {
		switch {
		case node == leader:
		case node == self:
			reporters[0], reporters[1] = self, reporters[0]
		case reporters[1] != 0 || !r.isLive(node):
		case reporters[0] == 0:
			reporters[0] = node
		default:
			reporters[1] = node
		}
	}
	if reporters[1] != 0 {
		if firstWait := r.getPeer(reporters[0]).getReportWait(now); isMuchLonger(firstWait, 0) && isMuchLonger(firstWait, r.getPeer(reporters[1]).getReportWait(now)) {
			reporters[0], reporters[1] = reporters[1], reporters[0]
		}
	}
	return reporters
}

func (r *Router) isLive(node model.NodeID) bool {
	_, found := slices.BinarySearch(r.directory.ListLiveNodes(), node)
	return found
}
