package scenario

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/bench/large/dataset"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
)

const (
	largeNameFormat = "large-%d"
	// lowestPriority is the nice value of the git clients.
	lowestPriority = 19
)

// LargePushes measures how simultaneous large pushes delay sessions on other repositories.
// Each round is Session.Duration of sessions alone, and then lasts until the pushes have ended.
type LargePushes struct {
	Session
	Datasets              dataset.Cache
	DatasetName           string
	PushCount, RoundCount int
}

// Execute implements Scenario.
func (s *LargePushes) Execute(ctx context.Context, run *Run) error {
	source, err := s.Datasets.Prepare(s.DatasetName)
	if err != nil {
		return err
	}
	err = s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		var phase atomic.Pointer[Run]
		phase.Store(run.withLabel("alone"))
		step := func(_ int, start time.Time) error { return sessions.runStep(phase.Load(), start) }
		return run.applyLoadDuring(ctx, load, step, func(ctx context.Context) error { return s.runRounds(ctx, run, source, &phase) })
	})
	if err != nil {
		return err
	}
	return runTasks(ctx, s.RoundCount*s.PushCount, 1, func(ctx context.Context, index int) error {
		return run.cleanUpRepository(ctx, run.formatName(largeNameFormat, index))
	})
}

func (s *LargePushes) runRounds(ctx context.Context, run *Run, source string, phase *atomic.Pointer[Run]) error {
	_ = sleepUntil(ctx, time.Now().Add(s.Warmup)) // The first round reports a cancellation.
	return runTasks(ctx, s.RoundCount, 1, func(ctx context.Context, round int) error {
		if err := sleepUntil(ctx, time.Now().Add(s.Duration)); err != nil {
			return err
		}
		defer phase.Store(phase.Swap(run.withLabel("with large pushes")))
		return runTasks(ctx, s.PushCount, s.PushCount, func(ctx context.Context, index int) error {
			if err := lowerThreadPriority(); err != nil {
				return err
			}
			_, err := run.pushMirror(ctx, source, run.formatName(largeNameFormat, round*s.PushCount+index))
			return err
		})
	})
}

// lowerThreadPriority keeps the processes that this goroutine starts from delaying the load
// generator, with which they share CPUs. The thread ends with the goroutine.
func lowerThreadPriority() error {
	runtime.LockOSThread()
	return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowestPriority)
}

// pushMirror creates a repository, pushes source to it with git, and compares the refs. It returns the time of the push.
func (r *Run) pushMirror(ctx context.Context, source, name string) (time.Duration, error) {
	if _, err := r.createRepository(ctx, name); err != nil {
		return 0, err
	}
	expected, err := stockgit.Run(source, nil, "ls-remote", "--refs", ".")
	if err != nil {
		return 0, err
	}
	a := r.beginAttempt("large push", name, time.Now())
	a.IsAuxiliary = true
	if err := a.runGit(source, nil, "push", "--quiet", "--mirror", placeholderURL); err != nil {
		return 0, a.recordResult(err)
	}
	a.stopTimer()
	actual, err := a.readGitOutput(source, nil, "ls-remote", "--refs", placeholderURL)
	if err == nil && actual != expected {
		err = verify.Errorf("the refs of %s differ from the pushed ones", name)
	}
	return a.Latency, a.recordResult(err)
}
