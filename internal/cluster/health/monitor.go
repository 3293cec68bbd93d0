// Package health decides whether this node makes progress, and lets readers avoid a node that
// does not.
//
// A stall is the time for which a resource, such as the disk, has owed a sign of progress.
// A node is faulty if a stall is long by itself and also beside those of other nodes, so a load
// that slows every node takes none out of service. Time is counted in ticks: a pause of this
// process is not a stall. See journal/node-health.md.
package health

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	tickInterval = 250 * time.Millisecond
	// A stall is a fault from minFaultStall if it is also peerStallFactor times the median of
	// up to comparedPeerCount other nodes, and from maxFaultStall in any case.
	minFaultStall     = 2500 * time.Millisecond
	maxFaultStall     = 30 * time.Second
	peerStallFactor   = 4
	comparedPeerCount = 5
	comparisonTimeout = 500 * time.Millisecond
	// windowTicks is how long a stall is remembered, for peers and for the end of a fault.
	windowTicks = 20
)

var (
	faultGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_node_faulty", Help: "1 while this node refuses requests because its disk, its workers or its new connections make no progress.",
	})
	stallGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_node_stall_seconds", Help: "Longest wait of the last 5 seconds for progress of the disk, the workers or new connections.",
	}, []string{"resource"})
)

// Resource is a part of a node that every replica needs.
type Resource struct {
	Name string
	// GetStall must not block.
	GetStall func() time.Duration
}

// Config configures a Monitor.
type Config struct {
	Network   *transport.Network
	Directory model.Directory
	Resources []Resource
	// OnChange is called when a fault begins or ends, after the network has been told.
	OnChange func(isHealthy bool)
}

// Monitor sets and clears the fault of its Config.Network.
type Monitor struct {
	config Config
	stalls atomic.Pointer[stalls]
	// windows has the recent stalls of each resource, the newest last.
	windows  [][]time.Duration
	isFaulty bool
}

// NewMonitor returns a monitor that answers its peers. It decides nothing before Run.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config, windows: make([][]time.Duration, len(config.Resources))}
	m.stalls.Store(&stalls{})
	getStallsMethod.Handle(config.Network.Mux(), func(context.Context, *empty) (*stalls, error) { return m.stalls.Load(), nil })
	return m
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for wait.Sleep(ctx, tickInterval) {
		m.runTick(ctx)
	}
}

func (m *Monitor) runTick(ctx context.Context) {
	own, stalled := m.measureStalls()
	switch {
	case m.isFaulty && own.Recent < minFaultStall:
		m.setFault("")
	case !m.isFaulty && own.Current >= minFaultStall && (own.Current >= maxFaultStall || own.Current/peerStallFactor >= m.getPeerStall(ctx)):
		m.setFault(fmt.Sprintf("node %s makes no progress on its %s", m.config.Directory.GetNodeName(m.config.Network.Self()), stalled))
	}
}

// measureStalls also returns the name of the resource with the longest current stall.
func (m *Monitor) measureStalls() (own stalls, stalled string) {
	for index, resource := range m.config.Resources {
		current, window := resource.GetStall(), m.windows[index]
		m.windows[index] = append(window[max(len(window)+1-windowTicks, 0):], current)
		recent := slices.Max(m.windows[index])
		stallGauge.WithLabelValues(resource.Name).Set(recent.Seconds())
		if own.Recent = max(own.Recent, recent); current > own.Current {
			own.Current, stalled = current, resource.Name
		}
	}
	m.stalls.Store(new(own))
	return own, stalled
}

// getPeerStall returns the median recent stall of random other nodes. One that does not answer
// counts as stalled.
func (m *Monitor) getPeerStall(ctx context.Context) time.Duration {
	network := m.config.Network
	peers := slices.DeleteFunc(slices.Clone(m.config.Directory.ListLiveNodes()), func(node model.NodeID) bool { return node == network.Self() })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), comparedPeerCount)]
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	answers := getStallsMethod.CallEach(ctx, network, peers, &empty{})
	if len(answers) <= len(peers)/2 {
		return maxFaultStall
	}
	slices.SortFunc(answers, func(a, b stalls) int { return cmp.Compare(a.Recent, b.Recent) })
	return answers[len(peers)/2].Recent
}

func (m *Monitor) setFault(fault string) {
	m.isFaulty = fault != ""
	m.config.Network.SetFault(fault)
	m.config.OnChange(!m.isFaulty)
	// The log may be on the disk that hangs.
	if m.isFaulty {
		faultGauge.Set(1)
		go slog.Error("node refuses requests", "fault", fault)
	} else {
		faultGauge.Set(0)
		go slog.Info("node makes progress again")
	}
}
