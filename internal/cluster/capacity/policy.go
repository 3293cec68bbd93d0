// Package capacity decides when a node that is slower than its peers gives up its clients, and which of its leaderships.
//
// The signal is a node's queue delay: the time for which a message waits at it, whatever withholds the
// processors. A node whose delay is far above that of most peers withdraws from its clients within half a
// second. It also has a leader share, and accepts the shards whose rank is below it. The share falls if
// the delay lasts for seconds, and rises slowly afterwards. Both are only preferences, on which no safety
// rule depends. See journal/design/slow-nodes.md.
package capacity

import (
	"math"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	stepInterval = 2 * wait.IdlePeriod
	// The delay of a node is the median of the means of delayWindowSteps steps, so up to 2.4 s of a stall and its backlog do not count.
	delayWindowSteps = 9
	// A node is slow above baseSlowDelay plus peerDelayFactor times the median of its peers.
	// It has spare capacity below half of that. Without clients, recoveryMargin replaces baseSlowDelay.
	baseSlowDelay   = 3 * time.Millisecond
	peerDelayFactor = 4
	// Below minRequestRate requests a second at the median peer, leaderships are not what makes a node slow.
	minRequestRate = 200
	// hotShardFraction of the requests of the median peer is the most that a successor gets before its report
	// shows their effect. A shard with more would make its next leader slow too, and stays.
	hotShardFraction = 0.5
	// rateGain is the weight of one step in a request rate.
	rateGain = 0.25

	// A step lowers the share by minDecrease times the ratio of the delay to its threshold, up to maxDecrease.
	minDecrease = 1.0 / 6
	maxDecrease = 1.0 / 2
	// The share rises by loadedIncrease in a step, or by idleIncrease below minRequestRate.
	loadedIncrease = 1.0 / 32
	idleIncrease   = 1.0 / 8
	// A node leads the system shard only from minSystemShardShare. That shard has few requests and each of its
	// elections restarts the grace periods, so it leaves only a node that is too slow to process the reports.
	minSystemShardShare = 0.5
	// The share does not rise for a hold after a decrease or a withdrawal. The hold doubles whenever a rise ends in
	// another decrease, and is minHoldSteps again once the share has been 1 for holdResetSteps. Otherwise
	// unrelated stalls would leave most nodes in a long hold, and a slow one without a successor.
	minHoldSteps   = 16
	maxHoldSteps   = 512
	holdResetSteps = 32
)

// unknownDelay is that of a peer without a recent report.
const unknownDelay = time.Hour

// policy is the state of one node. It does no I/O and reads no clock.
type policy struct {
	// own is the result of the last step.
	own report
	// slowDelay, maxDelay and hotRate are the thresholds of the last step. The share falls above maxDelay.
	slowDelay, maxDelay time.Duration
	hotRate             float64
	// isLoaded is set while the median peer has minRequestRate.
	isLoaded    bool
	delays      []time.Duration
	medianDelay time.Duration
	// assignedRates has the requests that this node has given to each peer, and that its RequestRate does not show yet.
	assignedRates map[model.NodeID]float64
	shardRates    map[model.ShardID]float64

	step, holdStartStep, holdSteps int
	// fullShareCount counts the successive steps with a share of 1.
	fullShareCount int
	withdrawal     withdrawal
	hasRisen       bool
}

func newPolicy(self model.NodeID) *policy {
	return &policy{
		own: report{Node: self, LeaderShare: 1}, delays: make([]time.Duration, delayWindowSteps),
		shardRates: map[model.ShardID]float64{}, assignedRates: map[model.NodeID]float64{}, holdSteps: minHoldSteps,
	}
}

// runStep takes the mean delay and the requests of the last elapsed time, and a report for each peer.
func (p *policy) runStep(delay, elapsed time.Duration, requestCounts map[model.ShardID]int, peers []report) {
	previousDelay := p.delays[p.step%delayWindowSteps]
	p.step++
	p.delays[p.step%delayWindowSteps] = delay
	// Reports are up to two steps old. When all nodes become slow together, each must have heard that
	// of the others before it believes it of itself.
	previousMedian := p.medianDelay
	p.medianDelay = findMedian(slices.Clone(p.delays))
	p.own.Delay = max(delay, p.medianDelay)
	p.updateRates(elapsed, requestCounts)
	var peerDelays []time.Duration
	var peerRates []float64
	for _, peer := range peers {
		peerDelays, peerRates = append(peerDelays, peer.Delay), append(peerRates, peer.RequestRate)
	}
	peerDelay, peerRate := findMedian(peerDelays), findMedian(peerRates)
	p.slowDelay, p.hotRate, p.isLoaded = baseSlowDelay+peerDelayFactor*peerDelay, hotShardFraction*peerRate, peerRate >= minRequestRate
	lasting := min(delay, previousDelay, previousMedian) // The median alone stays high after the cause has ended.
	p.maxDelay = p.slowDelay
	if p.own.IsWithdrawn { // Clients return before leaderships.
		p.maxDelay, p.holdStartStep = recoveryMargin+peerDelayFactor*peerDelay, p.step
	}
	switch {
	case !p.isLoaded:
		p.own.LeaderShare = min(p.own.LeaderShare+idleIncrease, 1)
	case lasting > p.maxDelay:
		p.decreaseShare(min(minDecrease*lasting.Seconds()/p.maxDelay.Seconds(), maxDecrease))
	case p.hasSpareCapacity(p.own) && p.step-p.holdStartStep > p.holdSteps && p.own.LeaderShare < 1:
		p.own.LeaderShare, p.hasRisen = min(p.own.LeaderShare+loadedIncrease, 1), true
	}
	if p.fullShareCount = extendStreak(p.fullShareCount, p.own.LeaderShare == 1); p.fullShareCount > holdResetSteps {
		p.holdSteps, p.hasRisen = minHoldSteps, false
	}
}

func (p *policy) decreaseShare(amount float64) {
	if p.hasRisen {
		p.holdSteps = min(2*p.holdSteps, maxHoldSteps)
	}
	p.own.LeaderShare, p.holdStartStep, p.hasRisen = max(p.own.LeaderShare-amount, 0), p.step, false
}

func (p *policy) updateRates(elapsed time.Duration, requestCounts map[model.ShardID]int) {
	p.own.RequestRate *= 1 - rateGain
	decayRates(p.shardRates)
	decayRates(p.assignedRates)
	for shard, count := range requestCounts {
		added := rateGain * float64(count) / elapsed.Seconds()
		p.shardRates[shard] += added
		p.own.RequestRate += added
	}
}

func decayRates[Key comparable](rates map[Key]float64) {
	const negligibleRate = 0.01
	for key, rate := range rates {
		if rates[key] = rate * (1 - rateGain); rate < negligibleRate {
			delete(rates, key)
		}
	}
}

// findMedian sorts values and returns the upper median, or 0 if there are none.
func findMedian[T time.Duration | float64](values []T) T {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}

func (p *policy) hasSpareCapacity(node report) bool {
	return node.Delay < min(p.slowDelay/2, unknownDelay)
}

// selectSuccessor returns the one of followers to which this node should give shard, or 0 if it should keep it.
func (p *policy) selectSuccessor(shard model.ShardID, followers []report) (successor model.NodeID) {
	if !p.isLoaded || p.own.acceptsShard(shard) || p.shardRates[shard] > p.hotRate {
		return 0
	}
	lowestCost := math.Inf(1)
	for _, follower := range followers {
		cost := (follower.Delay + baseSlowDelay).Seconds() * (follower.RequestRate + p.assignedRates[follower.Node])
		if cost < lowestCost && follower.acceptsShard(shard) && p.hasSpareCapacity(follower) && p.assignedRates[follower.Node] < p.hotRate {
			successor, lowestCost = follower.Node, cost
		}
	}
	if successor != 0 {
		p.assignedRates[successor] += p.shardRates[shard]
	}
	return successor
}

// acceptsShard compares the share with a rank in [0, 1) that is fixed for each node and shard. So a change
// of the share moves only the shards between its two values.
func (r report) acceptsShard(shard model.ShardID) bool {
	if shard == model.SystemShard {
		return r.LeaderShare >= minSystemShardShare
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := (uint64(r.Node) ^ uint64(shard)) * goldenRatio
	hash = (hash ^ hash>>32) * goldenRatio
	return float64(hash>>11)/(1<<53) < r.LeaderShare
}
