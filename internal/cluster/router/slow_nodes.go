package router

import (
	"math"
	"slices"
	"sync"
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
	// A slow redirect counts for maxRedirectAge. Another within minRedirectInterval is part of the same transfers.
	maxRedirectAge      = time.Minute
	minRedirectInterval = time.Second
)

// nodeLatency is what this node has lately seen of another.
type nodeLatency struct {
	mutex sync.Mutex
	// reportWait was, at sampledAt, the average time for which a read waited for the node's term report after the leader's response.
	reportWait time.Duration
	sampledAt  time.Time
	// slowRedirectAt is when the node took long to answer that it no longer leads a shard.
	slowRedirectAt time.Time
}

func isMuchLonger(duration, other time.Duration) bool { return duration > slowFactor*other+slowMargin }

func (r *Router) getLatency(node model.NodeID) *nodeLatency {
	value, found := r.latencies.Load(node)
	if !found {
		value, _ = r.latencies.LoadOrStore(node, new(nodeLatency))
	}
	return value.(*nodeLatency)
}

func (l *nodeLatency) getReportWait(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.decayReportWait(now)
}

func (l *nodeLatency) decayReportWait(now time.Time) time.Duration {
	return time.Duration(float64(l.reportWait) * math.Exp2(-float64(now.Sub(l.sampledAt))/float64(reportWaitHalfLife)))
}

func (l *nodeLatency) recordReportWait(sample time.Duration, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	average := l.decayReportWait(now)
	l.reportWait, l.sampledAt = average+time.Duration(reportWaitGain*float64(sample-average)), now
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
		if firstWait := r.getLatency(reporters[0]).getReportWait(now); isMuchLonger(firstWait, 0) && isMuchLonger(firstWait, r.getLatency(reporters[1]).getReportWait(now)) {
			reporters[0], reporters[1] = reporters[1], reporters[0]
		}
	}
	return reporters
}

func (l *nodeLatency) recordSlowRedirect(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.slowRedirectAt) > minRedirectInterval {
		l.slowRedirectAt = now
	}
}

// selectFirstNode returns presumed, unless that has been slow to redirect a request since it last answered for
// this shard. A slow node gives up many shards at once, and another replica names the leader sooner.
func (r *Router) selectFirstNode(shard model.ShardID, route *route, presumed model.NodeID) model.NodeID {
	latency := r.getLatency(presumed)
	latency.mutex.Lock()
	redirectedAt := latency.slowRedirectAt
	latency.mutex.Unlock()
	if redirectedAt.IsZero() || redirectedAt.UnixNano() < route.answeredAt.Load() || time.Since(redirectedAt) > maxRedirectAge {
		return presumed
	}
	if other := r.getNextReplica(shard, presumed); r.isLive(other) {
		return other
	}
	return presumed
}

func (r *Router) isLive(node model.NodeID) bool {
	_, found := slices.BinarySearch(r.directory.ListLiveNodes(), node)
	return found
}
