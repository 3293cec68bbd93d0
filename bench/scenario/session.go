package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/bench/report"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// maxSetupClients limits the concurrency of unmeasured work, which an open loop's client count would overload.
const maxSetupClients = 128

// laterWarmup lets the nodes adapt to the rate of a further window.
const laterWarmup = 2 * time.Second

// Session is the main job: agents that each fork a baseline, clone it, push and fetch small
// commits, and delete it. A finished session is replaced by a new one.
type Session struct {
	Load
	Shape         workload.Shape
	BaselineCount int
	// Parents names existing baselines to use instead. Populate made the first with seed 1, the next with 2, and so on.
	Parents      []string
	SessionCount int
	// ZipfExponent skews traffic towards a few sessions; 0 is uniform. A session runs one
	// operation at a time, so a request that draws a busy session draws again.
	ZipfExponent     float64
	FullClonePercent int
	// BatchSetup pushes a session's earlier commits together during setup, instead of one by one.
	BatchSetup bool
	// SeparateOwner names a node whose repositories are reported apart from the others, or is empty.
	SeparateOwner string
	// LaterRates adds a window on the same sessions for each value of Load.Rate.
	LaterRates []float64
}

// sessionSlot holds successive sessions of the same popularity.
type sessionSlot struct {
	sync.Mutex
	agent
}

type sessionRun struct {
	*Session
	run       *Run
	baselines []*workload.Baseline
	parents   []string
	slots     []sessionSlot
	// cumulativeWeights is the distribution of traffic over slots.
	cumulativeWeights []float64
	startedCount      atomic.Uint64
}

// Execute implements Scenario.
func (s *Session) Execute(ctx context.Context, run *Run) error {
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		step := func(_ int, start time.Time) error { return sessions.runStep(run, start) }
		err := run.applyLoad(ctx, load, step)
		for _, load.Rate = range s.LaterRates {
			if err == nil {
				run.startNextReport(fmt.Sprintf("at --rate %g", load.Rate))
				load.Warmup = min(load.Warmup, laterWarmup)
				err = run.applyLoad(ctx, load, step)
			}
		}
		return err
	})
}

// runSessions calls measure between the setup and the final checks of the sessions.
func (s *Session) runSessions(ctx context.Context, run *Run, measure func(*sessionRun, Load) error) error {
	baselineCount := cmp.Or(len(s.Parents), s.BaselineCount)
	r := &sessionRun{
		Session: s, run: run, slots: make([]sessionSlot, s.SessionCount),
		baselines: make([]*workload.Baseline, baselineCount), parents: make([]string, baselineCount),
		cumulativeWeights: computeZipfWeights(s.SessionCount, s.ZipfExponent),
	}
	load, setupClients := s.Load, min(s.ClientCount, maxSetupClients)
	load.ClientCount = min(s.ClientCount, s.SessionCount)
	if err := runTasks(ctx, baselineCount, setupClients, r.createParent); err != nil {
		return err
	}
	setupStart := time.Now()
	if err := runTasks(ctx, s.SessionCount, setupClients, r.staggerSlot); err != nil {
		return err
	}
	run.Recorder.RecordPhase("setup", setupStart)
	if err := r.separateOwner(ctx, s.SeparateOwner); err != nil {
		return err
	}
	if err := measure(r, load); err != nil {
		return err
	}
	defer run.Recorder.RecordPhase("final check and deletion", time.Now())
	if err := runTasks(ctx, s.SessionCount, setupClients, r.closeSlot); err != nil || len(s.Parents) > 0 {
		return err
	}
	return runTasks(ctx, s.BaselineCount, 1, func(ctx context.Context, index int) error {
		return run.cleanUpRepository(ctx, r.parents[index])
	})
}

func (r *sessionRun) separateOwner(ctx context.Context, node string) (err error) {
	if node == "" {
		return nil
	}
	var names []string
	for index := range r.slots {
		if a := &r.slots[index].agent; sessionSteps[a.stepIndex] != stepFork {
			names = append(names, a.ref.repository.name)
		}
	}
	r.run.separated, err = r.run.findOwnedShards(ctx, node, names)
	return err
}

func computeZipfWeights(count int, exponent float64) []float64 {
	cumulative, total := make([]float64, count), 0.0
	for index := range cumulative {
		total += math.Pow(float64(index+1), -exponent)
		cumulative[index] = total
	}
	return cumulative
}

func (r *sessionRun) createParent(ctx context.Context, index int) error {
	if len(r.Parents) > 0 {
		r.baselines[index], r.parents[index] = workload.NewBaseline(uint64(index+1), r.Shape), r.Parents[index]
		return nil
	}
	r.baselines[index] = workload.NewBaseline(workload.DeriveSeed(^r.run.Seed, uint64(index)), r.Shape)
	r.parents[index] = r.run.formatName("baseline-%d", index)
	_, err := r.run.createBaseline(ctx, r.parents[index], r.baselines[index])
	return err
}

// spreadEvenly maps consecutive numbers to [0, limit), so that every run of them covers the range evenly.
func spreadEvenly(number uint64, limit int) int {
	_, fraction := math.Modf(float64(number) * math.Phi)
	return int(fraction * float64(limit))
}

func (r *sessionRun) newAgent() agent {
	number := r.startedCount.Add(1)
	index := number % uint64(len(r.baselines))
	tip := r.baselines[index].GetTip()
	a := agent{
		parent: r.parents[index], cloneKind: verify.FullClone,
		branch: r.baselines[index].NewBranch(workload.DeriveSeed(r.run.Seed, number)),
		ref:    ownedRef{repository: repository{name: r.run.formatName("session-%d", number)}, name: mainRef, acknowledged: tip},
	}
	if spreadEvenly(number, 100) >= r.FullClonePercent {
		a.cloneKind, a.ref.shallows = verify.ShallowClone, []object.ID{tip}
	}
	return a
}

// staggerSlot starts a session part-way through, by running only the earlier writes. With
// starting steps spread evenly, a window of any length has the mix of a whole session.
func (r *sessionRun) staggerSlot(ctx context.Context, index int) (err error) {
	a := &r.slots[index].agent
	*a = r.newAgent()
	stepIndex := spreadEvenly(uint64(index), len(sessionSteps))
	if !slices.Contains(sessionSteps[:stepIndex], stepClone) {
		return nil
	}
	a.stepIndex = stepIndex
	pushCount, batchSize := countSteps(sessionSteps[:stepIndex], stepPush), 1
	if r.BatchSetup {
		batchSize = pushCount
	}
	a.ref.repository, err = r.run.forkWithRetries(ctx, a.parent, a.ref.repository.name)
	for err == nil && a.branch.CountCommits() < pushCount {
		err = retryStep(ctx, func() error { return a.pushCommits(r.run, batchSize, time.Now()) })
	}
	return err
}

func countSteps(steps []step, kind step) (count int) {
	for _, current := range steps {
		if current == kind {
			count++
		}
	}
	return count
}

// lockSlot draws an idle slot. One exists, because there are no more clients than slots.
func (r *sessionRun) lockSlot() *sessionSlot {
	const maxDraws = 16
	for draw, index := 0, 0; ; draw++ {
		if draw < maxDraws {
			index, _ = slices.BinarySearch(r.cumulativeWeights, rand.Float64()*r.cumulativeWeights[len(r.slots)-1])
		} else {
			index = (index + 1) % len(r.slots)
		}
		if r.slots[index].TryLock() {
			return &r.slots[index]
		}
	}
}

func (r *sessionRun) runStep(run *Run, start time.Time) error {
	slot := r.lockSlot()
	defer slot.Unlock()
	err := slot.runStep(run, start)
	// After a wrong answer the repository's state is unknown. It is left on the server for inspection.
	if slot.isFinished() || classifyError(err) == report.Wrong {
		slot.agent = r.newAgent()
	}
	return err
}

// closeSlot checks that an unfinished session's last acknowledged push survived, and deletes its fork.
func (r *sessionRun) closeSlot(ctx context.Context, index int) error {
	a := &r.slots[index].agent
	next := sessionSteps[a.stepIndex]
	if next == stepFork {
		return nil
	}
	if next != stepDelete && !a.ref.isUncertain {
		if err := r.run.checkListedRefs(ctx, a.ref.repository, a.ref.checkRefs); err != nil {
			return err
		}
	}
	return r.run.cleanUpRepository(ctx, a.ref.repository.name)
}
