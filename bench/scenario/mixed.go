package scenario

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"gitfleet/bench/large/dataset"
	"gitfleet/bench/report"
	"gitfleet/bench/verify"
)

// mixedOperations are the rows of the summary, with their p99 limits. 0 means that there is none.
var mixedOperations = []struct {
	name  string
	limit time.Duration
}{
	{"alone: push", 0},
	{"fork", 100 * time.Millisecond},
	{"push", 50 * time.Millisecond},
	{"fetch", 50 * time.Millisecond},
	{"clone depth-1", 0},
	{"burst: fork", 100 * time.Millisecond},
	{"burst: push", 50 * time.Millisecond},
	{"burst: clone depth-1", 0},
	{"race: push won", 0},
	{"race: wait for a win", 0},
}

// Mixed is the peak of a fleet. Sessions run in an open loop at half of their saturation. After the
// warm-up, a burst of forks and clones, a race on one branch and a large push start together. The
// measured window ends with the last clone or the large push, whichever is later.
type Mixed struct {
	// Session.Duration is the length of the closed loop that finds the saturation, unless Session.Rate is set.
	Session
	Datasets dataset.Cache
	// The forks of Burst start evenly over BurstDuration. Burst.ClientCount bounds the concurrent clones.
	Burst         Burst
	BurstDuration time.Duration
	WriterCount   int

	output io.Writer
}

// SetOutput implements SelfReporting.
func (s *Mixed) SetOutput(output io.Writer) { s.output = output }

type mixedRun struct {
	*Mixed
	run   *Run
	burst *burstRun
	race  *branchRace
	// largeSource is the local repository of the large push.
	largeSource                                    string
	burstElapsed, largePushAlone, largePushElapsed time.Duration
}

// Execute implements Scenario.
func (s *Mixed) Execute(ctx context.Context, run *Run) error {
	r := &mixedRun{Mixed: s, run: run}
	if err := r.createRepositories(ctx); err != nil {
		return err
	}
	err := s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		if load.Rate == 0 {
			closedLoop := Load{Warmup: load.Warmup, Duration: load.Duration, ClientCount: min(2*saturatingClientCount, load.ClientCount)}
			if err := run.applyLoad(ctx, closedLoop, func(_ int, start time.Time) error { return sessions.runStep(run, start) }); err != nil {
				return err
			}
			load.Rate = run.Recorder.GetReport().GetThroughput() / 2
		}
		run.startNextReport(fmt.Sprintf("with sessions at %.0f operations/s", load.Rate))
		if err := r.measurePeak(ctx, sessions, load); err != nil {
			return err
		}
		r.printSummary(run.Recorder.GetReport())
		return r.race.checkWinners(ctx)
	})
	if err != nil {
		return err
	}
	return r.deleteRepositories(ctx)
}

func (r *mixedRun) createRepositories(ctx context.Context) error {
	history, err := r.Datasets.Prepare("history")
	if err != nil {
		return err
	}
	if r.largeSource, err = r.Datasets.Prepare("blob"); err != nil {
		return err
	}
	if r.largePushAlone, err = r.run.pushMirror(ctx, r.largeSource, r.run.formatName(largeNameFormat, 0)); err != nil {
		return err
	}
	burst := r.Burst
	burst.Parent, burst.CloneKind = r.run.formatName("history"), verify.ShallowClone
	r.burst = &burstRun{Burst: &burst}
	_, err = r.run.pushMirror(ctx, history, burst.Parent)
	return err
}

// measurePeak records the sessions of the warm-up in rows of their own.
func (r *mixedRun) measurePeak(ctx context.Context, sessions *sessionRun, load Load) (err error) {
	r.burst.run = r.run.withLabel("burst")
	if err := r.burst.prepareParent(ctx); err != nil {
		return err
	}
	if r.race, err = newBranchRace(ctx, r.run.withLabel("race"), r.Shape, r.WriterCount); err != nil {
		return err
	}
	r.burst.run.isAuxiliary, r.race.run.isAuxiliary = true, true
	r.run.clones.AllocateBuffers(r.Burst.ClientCount)
	var phase atomic.Pointer[Run]
	phase.Store(r.run.withLabel("alone"))
	load.Warmup = 0
	step := func(_ int, start time.Time) error { return sessions.runStep(phase.Load(), start) }
	return r.run.applyLoadDuring(ctx, load, step, func(ctx context.Context) error {
		if err := sleepUntil(ctx, time.Now().Add(r.Warmup)); err != nil {
			return err
		}
		phase.Store(r.run)
		return r.runHeavyWork(ctx)
	})
}

func (r *mixedRun) runHeavyWork(ctx context.Context) error {
	racing, endRace := context.WithCancel(ctx)
	var writers errgroup.Group
	for index := range r.WriterCount {
		writers.Go(func() error {
			runClosedLoop(racing, time.Now().Add(unboundedDuration), func(start time.Time) error { return r.race.runStep(index, start) })
			return nil
		})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runBurst(ctx) })
	group.Go(func() (err error) {
		if err := lowerThreadPriority(); err != nil {
			return err
		}
		r.largePushElapsed, err = r.run.pushMirror(ctx, r.largeSource, r.run.formatName(largeNameFormat, 1))
		return err
	})
	err := group.Wait()
	endRace()
	_ = writers.Wait() // The report has their errors.
	return err
}

// runBurst is an open loop: a fork does not wait for earlier forks or clones.
func (r *mixedRun) runBurst(ctx context.Context) error {
	start, period := time.Now(), r.BurstDuration/time.Duration(r.Burst.ForkCount)
	defer func() { r.burstElapsed = time.Since(start) }()
	cloneClients := semaphore.NewWeighted(int64(r.Burst.ClientCount))
	return r.burst.pushDuring(ctx, func(ctx context.Context) error {
		return startPeriodically(ctx, r.Burst.ForkCount, period, func(ctx context.Context, index int) error {
			request, err := r.burst.createFork(ctx, index, start.Add(time.Duration(index)*period))
			if err != nil {
				return err
			}
			cloneStart := time.Now()
			if err := cloneClients.Acquire(ctx, 1); err != nil {
				return err
			}
			defer cloneClients.Release(1)
			return retryStep(ctx, func() error { return r.burst.run.cloneRepository(request, cloneStart) })
		})
	})
}

func (r *mixedRun) deleteRepositories(ctx context.Context) error {
	names := []string{r.burst.Parent, r.race.target.name, r.run.formatName(largeNameFormat, 0), r.run.formatName(largeNameFormat, 1)}
	for index := range r.Burst.ForkCount {
		names = append(names, r.run.formatName("fork-%d", index))
	}
	return runTasks(ctx, len(names), maxSetupClients, func(ctx context.Context, index int) error { return r.run.cleanUpRepository(ctx, names[index]) })
}

func (r *mixedRun) printSummary(result *report.Report) {
	fmt.Fprintf(r.output, "%s on %s\n", result.Scenario, result.Target)
	table := tabwriter.NewWriter(r.output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "operation\tcompleted\tp50 ms\tp99 ms\tmax ms\tlimit\n")
	for _, operation := range mixedOperations {
		series := result.Operations[operation.name]
		if series == nil {
			continue
		}
		fmt.Fprintf(table, "%s\t%d", operation.name, series.Outcomes[report.Completed])
		for _, fraction := range []float64{0.5, 0.99, 1} {
			fmt.Fprintf(table, "\t%.1f", series.Latency.GetQuantile(fraction).Seconds()*1e3)
		}
		switch {
		case operation.limit == 0:
			fmt.Fprint(table, "\t\n")
		case series.Latency.GetQuantile(0.99) > operation.limit:
			fmt.Fprintf(table, "\t%d, missed\n", operation.limit.Milliseconds())
		default:
			fmt.Fprintf(table, "\t%d\n", operation.limit.Milliseconds())
		}
	}
	table.Flush()
	if len(result.Errors) > 0 {
		fmt.Fprintf(r.output, "first error: %s: %.200s\n", result.Errors[0].Operation, result.Errors[0].Error)
	}
	fmt.Fprintf(r.output, "%d refused, %d failed; last clone after %.1f s; large push %.1f s, alone %.1f s; server CPU %.1f cores\n",
		result.RunOutcomes[report.Refused], result.RunOutcomes[report.Failed], r.burstElapsed.Seconds(),
		r.largePushElapsed.Seconds(), r.largePushAlone.Seconds(), result.SumServerCores())
}
