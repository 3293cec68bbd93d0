package scenario

import (
	"cmp"
	"context"
	"time"

	"gitfleet/bench/workload"
)

// Populate leaves a generated baseline and forks of it on the cluster. Its memory use does not
// depend on ForkCount.
type Populate struct {
	// Name is the baseline's name. If it is empty, one is generated.
	Name        string
	Shape       workload.Shape
	ForkCount   int
	ClientCount int
	// Push gives each fork one commit of its own.
	Push bool
}

// Execute implements Scenario.
func (s *Populate) Execute(ctx context.Context, run *Run) error {
	baseline := workload.NewBaseline(run.Seed, s.Shape)
	parent, err := run.createBaseline(ctx, cmp.Or(s.Name, run.formatName("baseline")), baseline)
	if err != nil {
		return err
	}
	if err := run.waitForStart(ctx); err != nil {
		return err
	}
	addFork := func(ctx context.Context, index int) error {
		fork, err := run.forkWithRetries(ctx, parent.name, run.formatName("fork-%d", index))
		if err != nil || !s.Push {
			return err
		}
		ref := ownedRef{repository: fork, name: mainRef, acknowledged: baseline.GetTip()}
		change := baseline.NewBranch(workload.DeriveSeed(run.Seed, uint64(index))).PrepareChange(1)
		return retryStep(ctx, func() error { return run.pushPack(&ref, change.New, change.Pack, time.Now()) })
	}
	return run.measureWindow(func() error { return runTasks(ctx, s.ForkCount, s.ClientCount, addFork) })
}
