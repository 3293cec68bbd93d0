// Package health decides whether this node makes progress, and lets readers avoid a node that
// does not.
//
// A stall is the time for which a resource, such as the disk, has owed a sign of progress.
// A node is faulty if a stall is long by itself and also beside those of the nodes that would take
// over its work, so a symptom that most nodes share takes none out of service, however long it lasts.
// Time is counted in ticks: a pause of this process is not a stall. See journal/design/node-health.md.
package health

import (
	"context"
	"fmt"
	"log/slog"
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
	tickInterval = wait.IdlePeriod
	// A stall is a fault from minFaultStall if it is also peerStallFactor times the median of the peers.
	minFaultStall     = 8 * tickInterval
	peerStallFactor   = 4
	comparisonTimeout = 500 * time.Millisecond
	// comparisonTicks separate the comparisons during a stall that the peers share.
	comparisonTicks = 3
	// windowTicks is how long a stall is remembered for peers. A fault ends with its stall, so that
	// the node's groups regain their third voter at once. If the next fault begins within windowTicks,
	// it ends only after windowTicks without such a stall.
	windowTicks = 17
)

var (
	faultGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_node_faulty", Help: "1 while this node refuses requests because its disk, its workers or its new connections make no progress.",
	})
	stallGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_node_stall_seconds", Help: "Longest wait of the last 5 seconds for progress of the disk, a database, the workers or new connections.",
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
	// ListPeers returns the other nodes with which this one compares its stalls.
	ListPeers func() []model.NodeID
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
	// isRecurring is set if the present fault began within windowTicks of the end of the previous one.
	isRecurring bool
	// Before the tick recurrenceEndTick, a new fault is recurring.
	tick, nextComparisonTick, recurrenceEndTick int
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
	for wait.Sleep(ctx, wait.GetAlignedDelay(tickInterval)) {
		m.runTick(ctx)
	}
}

func (m *Monitor) runTick(ctx context.Context) {
	m.tick++
	own, stalled := m.measureStalls()
	switch {
	case m.isFaulty && own.Current < minFaultStall && (!m.isRecurring || own.Recent < minFaultStall):
		m.recurrenceEndTick = m.tick + windowTicks
		m.setFault("")
	case !m.isFaulty && own.Current >= minFaultStall && m.tick >= m.nextComparisonTick:
		m.nextComparisonTick = m.tick + comparisonTicks
		if m.canPeersTakeOver(ctx, own.Current) {
			m.isRecurring = m.tick < m.recurrenceEndTick
			m.setFault(fmt.Sprintf("node %s makes no progress on its %s", m.config.Directory.GetNodeName(m.config.Network.Self()), stalled))
		}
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

// canPeersTakeOver reports whether most peers answer, and have had no recent stall that is
// comparable to ownStall. A faulty peer does not answer.
func (m *Monitor) canPeersTakeOver(ctx context.Context, ownStall time.Duration) bool {
	peers := m.config.ListPeers()
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	answers := getStallsMethod.CallEach(ctx, m.config.Network, peers, &empty{})
	healthy := slices.DeleteFunc(answers, func(answer stalls) bool { return answer.Recent > ownStall/peerStallFactor })
	return len(healthy) > len(peers)/2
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
