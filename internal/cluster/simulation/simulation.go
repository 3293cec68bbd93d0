// Package simulation runs a cluster in one goroutine on virtual time and checks its promises.
//
// The replication core, the catalog, the planner and the membership step function are the
// production code. The network, the disks, the clients and the glue between those parts are
// simulated. A seed determines the cluster, its timing, its workload and its faults, so every
// failure can be replayed.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const (
	dataShardCount = 2
	// faultDuration is the part of a history with faults and clients.
	faultDuration = 20 * time.Second
	// convergenceTimeout is the time that the cluster then has to become healthy.
	convergenceTimeout = 60 * time.Second
)

// Bug is a defect planted in the simulated parts, to show that the checks detect its effect.
type Bug string

// The bugs.
const (
	AcknowledgeBeforeSync   Bug = "acknowledge_before_sync"
	ReadWithoutReadIndex    Bug = "read_without_read_index"
	DropExpectedSeq         Bug = "drop_expected_seq"
	TrustStaleDisk          Bug = "trust_stale_disk"
	ReleasePinEarly         Bug = "release_pin_early"
	TrustExpectedTermReport Bug = "trust_expected_term_report"
	ExemptSilentVoter       Bug = "exempt_silent_voter"
	ExemptRemovedVoter      Bug = "exempt_removed_voter"
	StopBeforeDemotion      Bug = "stop_before_demotion"
	NeverRelay              Bug = "never_relay"
	TrustBaseOfEqualLength  Bug = "trust_base_of_equal_length"
	// StartDeadlinesFromOwnClock needs Options.StepsClock.
	StartDeadlinesFromOwnClock Bug = "start_deadlines_from_own_clock"
)

// Options selects a history.
type Options struct {
	Seed uint64
	Bug  Bug
	// StepsClock adds steps of one wall clock, and requests that start deadlines.
	StepsClock bool
	// ForcesRecovery ends the faults with the loss of two machines and a forced recovery.
	ForcesRecovery bool
	// Trace, if not nil, receives a line for each fault and change of role.
	Trace io.Writer
}

// Counters counts the occurrences in a history by name.
type Counters map[string]int

// violation is the panic value of a failed check.
type violation string

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type simulation struct {
	Options
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount uint64
	counters   Counters

	nodes     []*node
	nodesByID map[model.NodeID]*node
	// placement is the newest map. It is not replicated here; nodes see it with a delay.
	placement *plan.Map
	// isReconciling is cleared by scripted tests that change the membership themselves.
	isReconciling bool

	network  network
	faults   faultState
	checker  checker
	workload workload
}

func newSimulation(options Options) *simulation {
	s := &simulation{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), counters: Counters{},
		nodesByID: map[model.NodeID]*node{}, isReconciling: true, checker: newChecker()}
	s.configureNetwork()
	return s
}

// Run simulates one history and returns its first violation, if any.
func Run(options Options) (counters Counters, err error) {
	s := newSimulation(options)
	defer func() {
		if cause := recover(); cause != nil {
			if _, isViolation := cause.(violation); !isViolation {
				cause = fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
			}
			counters, err = s.counters, fmt.Errorf("seed %d at %v: %s", s.Seed, s.now, cause)
		}
	}()
	s.startCluster(drawElement(s, 3, 4, 4, 5, 6), drawElement(s, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond))
	s.startFaults()
	s.startWorkload()
	if s.StepsClock {
		s.startClockSteps()
	}
	s.runFor(faultDuration)
	s.endFaults()
	s.checkFinalState()
	s.waitForSleep()
	s.counters["events"] = int(s.eventCount)
	return s.counters, nil
}

// endFaults heals the cluster. Most histories first leave one fault in force, and require service.
func (s *simulation) endFaults() {
	switch ending := s.random.IntN(6); {
	case s.ForcesRecovery:
		s.checkForcedRecovery()
	case ending < 2:
		s.checkRemovalAfterLoss()
	case ending < 4:
		s.checkRestartsAfterLoss()
	case ending == 4:
		s.checkBrokenLink()
	default:
		s.stopFaults()
	}
	s.waitForConvergence()
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, run})
}

// repeatDuringFaults calls run at random times until the faults stop.
func (s *simulation) repeatDuringFaults(meanInterval time.Duration, run func()) {
	s.schedule(s.drawDelay(meanInterval), func() {
		if s.faults.isEnabled {
			run()
			s.repeatDuringFaults(meanInterval, run)
		}
	})
}

func (s *simulation) runFor(duration time.Duration) {
	deadline := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= deadline {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.run()
	}
	s.now = deadline
}

// drawDelay returns an exponentially distributed duration.
func (s *simulation) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// drawFault returns true with the given probability while faults are enabled.
func (s *simulation) drawFault(probability float64) bool {
	return s.faults.isEnabled && s.random.Float64() < probability
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

// recordEvent counts an occurrence and traces it with its details.
func (s *simulation) recordEvent(name string, details ...any) {
	if s.counters[name]++; s.Trace != nil {
		fmt.Fprintf(s.Trace, "%10.4f %s %s", s.now.Seconds(), name, fmt.Sprintln(details...))
	}
}

func reportViolation(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

// callback implements core.Proposal and core.Read.
type callback[T any] func(T, error)

func (c callback[T]) Complete(value T, err error) { c(value, err) }
