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
	meanProbeInterval = checkInterval / 3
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
	withdrawnGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_node_withdrawn", Help: "1 while this node is unready because it is much slower than its peers.",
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
	// ReleaseLeaderships follows each step that leaves the share below 1. It calls SelectSuccessor, and must not block.
	ReleaseLeaderships func(context.Context)
}

// Monitor measures the delay of this node, and exchanges reports with its peers. It is safe for concurrent use.
type Monitor struct {
	config Config
	probes sync.WaitGroup
	// probeCount selects the next peer. Only Run uses it.
	probeCount int
	// isWithdrawn repeats that of policy, because each response to a proxy reads it.
	isWithdrawn atomic.Bool

	mutex  sync.Mutex
	policy *policy
	peers  map[model.NodeID]*peerState
	// checkSamples and stepSamples are those since the last check and step.
	checkSamples, stepSamples samples
}

type samples struct {
	sum   time.Duration
	count int
}

func (s *samples) add(delay time.Duration) { s.sum, s.count = s.sum+delay, s.count+1 }

// takeMean removes the samples. It returns fallback if there are none.
func (s *samples) takeMean(fallback time.Duration) time.Duration {
	taken := *s
	if *s = (samples{}); taken.count == 0 {
		return fallback
	}
	return taken.sum / time.Duration(taken.count)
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
	for needsProbes, stepStart := false, time.Now(); ; {
		stepEnd := time.Now().Add(wait.GetAlignedDelay(stepInterval))
		for needsProbes && time.Until(stepEnd) > checkInterval/2 {
			if !m.sampleDelay(ctx, peers, wait.GetAlignedDelay(checkInterval)) {
				return
			}
			m.runCheck(peers)
		}
		if !wait.Sleep(ctx, time.Until(stepEnd)) {
			return
		}
		peers = m.config.ListPeers()
		own, isLoaded := m.runStep(time.Since(stepStart), peers)
		stepStart, needsProbes = time.Now(), isLoaded || own.RequestRate >= minRequestRate || own.LeaderShare < 1 || own.IsWithdrawn
		if own.LeaderShare < 1 {
			m.config.ReleaseLeaderships(ctx)
		}
	}
}

// sampleDelay sends probes for duration, and reports whether ctx is still active.
func (m *Monitor) sampleDelay(ctx context.Context, peers []model.NodeID, duration time.Duration) bool {
	start := time.Now()
	// Random offsets keep the samples out of phase with periodic work.
	for offset := time.Duration(0); offset+meanProbeInterval/2 < duration; offset += meanProbeInterval {
		due := start.Add(offset + rand.N(meanProbeInterval))
		if !wait.Sleep(ctx, time.Until(due)) {
			return false
		}
		hasSample := new(atomic.Bool)
		for range min(peersPerSample, len(peers)) {
			peer, lateness := peers[m.probeCount%len(peers)], max(time.Since(due)-timerResolution, 0)
			m.probeCount++
			m.probes.Go(func() { m.probePeer(ctx, peer, lateness, hasSample) })
		}
	}
	return wait.Sleep(ctx, duration-time.Since(start))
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
		delay := lateness + roundTrip - state.minRoundTrip
		m.checkSamples.add(delay)
		m.stepSamples.add(delay)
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
			reports[index].age = time.Since(state.receivedAt)
		} else {
			reports[index] = report{Node: node, Delay: unknownDelay, LeaderShare: 1}
		}
	}
	return reports
}

func (m *Monitor) runCheck(peers []model.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.policy
	delay := m.checkSamples.takeMean(checkInterval) // Without a response, the probes have waited about that long.
	p.runCheck(delay, m.listReports(peers...))
	if wasWithdrawn := m.isWithdrawn.Swap(p.own.IsWithdrawn); p.own.IsWithdrawn && !wasWithdrawn {
		slog.Warn("node is much slower than its peers, and is unready", "queue_delay", delay)
		withdrawnGauge.Set(1)
	} else if wasWithdrawn && !p.own.IsWithdrawn {
		slog.Info("node accepts clients again", "queue_delay", delay)
		withdrawnGauge.Set(0)
	}
}

func (m *Monitor) runStep(elapsed time.Duration, peers []model.NodeID) (own report, isLoaded bool) {
	requestCounts := m.config.TakeRequestCounts()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p, previous := m.policy, m.policy.own
	var fallback time.Duration
	if p.isLoaded { // The responses are still on their way.
		fallback = p.medianDelay
	}
	p.runStep(m.stepSamples.takeMean(fallback), elapsed, requestCounts, m.listReports(peers...))
	delayGauge.Set(p.medianDelay.Seconds())
	shareGauge.Set(p.own.LeaderShare)
	if previous.LeaderShare == 1 && p.own.LeaderShare < 1 {
		slog.Warn("node is slower than its peers, and transfers leaderships", "queue_delay", p.medianDelay, "threshold", p.maxDelay)
	} else if previous.LeaderShare < 1 && p.own.LeaderShare == 1 {
		slog.Info("node accepts all its leaderships again")
	}
	return p.own, p.isLoaded
}

// AcceptsLeadership reports whether node, which may be this one, was last known to have the capacity to lead shard.
func (m *Monitor) AcceptsLeadership(node model.NodeID, shard model.ShardID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listReports(node)[0].acceptsShard(shard)
}

// IsWithdrawn reports whether load balancers and proxies should send this node's clients to its peers.
func (m *Monitor) IsWithdrawn() bool { return m.isWithdrawn.Load() }

// SelectSuccessor returns the one of replicas that should lead shard instead of this node, or 0.
func (m *Monitor) SelectSuccessor(shard model.ShardID, replicas []model.NodeID) model.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.policy.selectSuccessor(shard, m.listReports(replicas...))
}
