package capacity

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	// meanProbeInterval separates two samples. Each sample probes peersPerSample peers and takes the
	// first response, so it has the delay of this node but rarely that of a slow peer.
	meanProbeInterval = 100 * time.Millisecond
	peersPerSample    = 2
	// timerResolution is how late a timer fires in an idle process.
	timerResolution = time.Millisecond
	// reportLifetime is several times the interval at which a node exchanges reports with each of 32 peers.
	reportLifetime = 5 * time.Second
)

var (
	delayGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_node_queue_delay_seconds", Help: "Time for which messages wait at this node. It is measured only under load.",
	})
	shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_node_leader_share", Help: "Fraction of its leaderships that this node accepts. It is below 1 while the node is slower than its peers.",
	})
)

// Config configures a Monitor.
type Config struct {
	Network *transport.Network
	// ListPeers returns the nodes that can take over this one's leaderships.
	ListPeers func() []model.NodeID
	// TakeRequestCounts returns the requests of each shard since its last call.
	TakeRequestCounts func() map[model.ShardID]int
	// IsRefusing reports whether the gateway refuses new operations for overload.
	IsRefusing func() bool
	// ReleaseLeaderships follows each step that leaves the share below 1. It calls SelectSuccessor, and must not block.
	ReleaseLeaderships func(context.Context)
}

// Monitor measures the delay of this node, and exchanges reports with its peers. It is safe for concurrent use.
type Monitor struct {
	config Config
	probes sync.WaitGroup

	mutex  sync.Mutex
	policy *policy
	peers  map[model.NodeID]*peerState
	// delaySum and sampleCount describe the samples of the current step.
	delaySum    time.Duration
	sampleCount int
}

type peerState struct {
	report     report
	receivedAt time.Time
	// minRoundTrip is the part of a round trip that is no queue delay, or 0 before the first one.
	minRoundTrip time.Duration
}

// NewMonitor returns a monitor that answers its peers. It accepts every shard before Run.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config, policy: newPolicy(config.Network.Self()), peers: map[model.NodeID]*peerState{}}
	probeMethod.HandleInline(config.Network.Mux(), func(received *report) *report {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.storeReport(received)
		return new(m.policy.own)
	})
	return m
}

// Run returns when ctx ends. A node without load sends no probes.
func (m *Monitor) Run(ctx context.Context) {
	defer m.probes.Wait()
	var peers []model.NodeID
	for probeCount, needsProbes, stepStart := 0, false, time.Now(); ; {
		stepEnd := time.Now().Add(wait.GetAlignedDelay(stepInterval))
		// Random intervals keep the samples out of phase with periodic work.
		for due := time.Now().Add(rand.N(meanProbeInterval)); needsProbes && due.Before(stepEnd); due = due.Add(rand.N(2 * meanProbeInterval)) {
			if !wait.Sleep(ctx, time.Until(due)) {
				return
			}
			hasSample := new(atomic.Bool)
			for range min(peersPerSample, len(peers)) {
				peer, lateness := peers[probeCount%len(peers)], max(time.Since(due)-timerResolution, 0)
				probeCount++
				m.probes.Go(func() { m.probePeer(ctx, peer, lateness, hasSample) })
			}
		}
		if !wait.Sleep(ctx, time.Until(stepEnd)) {
			return
		}
		peers = m.config.ListPeers()
		own, isLoaded := m.runStep(time.Since(stepStart), peers)
		stepStart, needsProbes = time.Now(), isLoaded || own.RequestRate >= minRequestRate || own.LeaderShare < 1
		if own.LeaderShare < 1 {
			m.config.ReleaseLeaderships(ctx)
		}
	}
}

// probePeer records no sample for a failed call. Package health and Raft handle failures.
func (m *Monitor) probePeer(ctx context.Context, peer model.NodeID, lateness time.Duration, hasSample *atomic.Bool) {
	start := time.Now()
	m.mutex.Lock()
	own := m.policy.own
	m.mutex.Unlock()
	received, err := probeMethod.Call(ctx, m.config.Network.Peer(peer), &own)
	if err != nil {
		return
	}
	roundTrip := time.Since(start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.storeReport(received)
	if state.minRoundTrip == 0 || roundTrip < state.minRoundTrip {
		state.minRoundTrip = roundTrip
	}
	if !hasSample.Swap(true) {
		m.delaySum += lateness + roundTrip - state.minRoundTrip
		m.sampleCount++
	}
}

// storeReport requires mutex.
func (m *Monitor) storeReport(received *report) *peerState {
	state := m.peers[received.Node]
	if state == nil {
		state = new(peerState)
		m.peers[received.Node] = state
	}
	state.report, state.receivedAt = *received, time.Now()
	return state
}

// listReports requires mutex. A node without a recent report is idle or has failed.
func (m *Monitor) listReports(nodes ...model.NodeID) []report {
	reports := make([]report, len(nodes))
	for index, node := range nodes {
		if state := m.peers[node]; node == m.policy.own.Node {
			reports[index] = m.policy.own
		} else if state != nil && time.Since(state.receivedAt) < reportLifetime {
			reports[index] = state.report
		} else {
			reports[index] = report{Node: node, Delay: unknownDelay, LeaderShare: 1}
		}
	}
	return reports
}

func (m *Monitor) runStep(elapsed time.Duration, peers []model.NodeID) (own report, isLoaded bool) {
	requestCounts := m.config.TakeRequestCounts()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p, previous, wasWithdrawn := m.policy, m.policy.own, m.policy.withdrawal.isActive
	var delay time.Duration
	if m.sampleCount > 0 {
		delay = m.delaySum / time.Duration(m.sampleCount)
	} else if p.isLoaded { // The responses are still on their way.
		delay = p.medianDelay
	}
	m.delaySum, m.sampleCount = 0, 0
	p.runStep(delay, elapsed, requestCounts, m.config.IsRefusing(), m.listReports(peers...))
	delayGauge.Set(p.medianDelay.Seconds())
	shareGauge.Set(p.own.LeaderShare)
	if previous.LeaderShare == 1 && p.own.LeaderShare < 1 {
		slog.Warn("node is slower than its peers, and transfers leaderships", "queue_delay", p.medianDelay, "threshold", p.slowDelay)
	} else if previous.LeaderShare < 1 && p.own.LeaderShare == 1 {
		slog.Info("node accepts all its leaderships again")
	}
	if !wasWithdrawn && p.withdrawal.isActive {
		slog.Warn("node is too slow for its clients, and is unready", "duration", time.Duration(p.withdrawal.stepCount)*stepInterval)
	}
	return p.own, p.isLoaded
}

// AcceptsLeadership reports whether node, which may be this one, was last known to have the capacity to lead shard.
func (m *Monitor) AcceptsLeadership(node model.NodeID, shard model.ShardID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listReports(node)[0].acceptsShard(shard)
}

// IsWithdrawn reports whether load balancers should send this node's clients to its peers.
func (m *Monitor) IsWithdrawn() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.policy.withdrawal.isActive
}

// SelectSuccessor returns the one of replicas that should lead shard instead of this node, or 0.
func (m *Monitor) SelectSuccessor(shard model.ShardID, replicas []model.NodeID) model.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.policy.selectSuccessor(shard, m.listReports(replicas...))
}
