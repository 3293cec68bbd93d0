package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"gitfleet/bench/workload"
	"gitfleet/internal/model"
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
	// Owner, unless it is empty, is the node that owns the forks.
	Owner string
}

// Execute implements Scenario.
func (s *Populate) Execute(ctx context.Context, run *Run) error {
	baseline := workload.NewBaseline(run.Seed, s.Shape)
	parent, err := run.createBaseline(ctx, cmp.Or(s.Name, run.formatName("baseline")), baseline)
	if err != nil {
		return err
	}
	owned, err := s.probeShards(ctx, run, parent.name)
	if err != nil {
		return err
	}
	if err := run.waitForStart(ctx); err != nil {
		return err
	}
	addFork := func(ctx context.Context, index int) error {
		fork, err := run.forkWithRetries(ctx, parent.name, formatForkName(run, index, owned))
		if err != nil || !s.Push {
			return err
		}
		ref := ownedRef{repository: fork, name: mainRef, acknowledged: baseline.GetTip()}
		change := baseline.NewBranch(workload.DeriveSeed(run.Seed, uint64(index))).PrepareChange(1)
		return retryStep(ctx, func() error { return run.pushPack(&ref, change.New, change.Pack, time.Now()) })
	}
	return run.measureWindow(func() error { return runTasks(ctx, s.ForkCount, s.ClientCount, addFork) })
}

// probeShards creates a fork of parent in each shard, because the API names the owners of existing repositories only.
func (s *Populate) probeShards(ctx context.Context, run *Run, parent string) (ownedShards, error) {
	if s.Owner == "" {
		return ownedShards{}, nil
	}
	shardCount, err := run.getShardCount()
	if err != nil {
		return ownedShards{}, err
	}
	namesByShard := map[model.ShardID]string{}
	for index := 0; len(namesByShard) < shardCount; index++ {
		name := run.formatName("probe-%d", index)
		namesByShard[model.FindShard(name, shardCount)] = name
	}
	names := slices.Collect(maps.Values(namesByShard))
	err = runTasks(ctx, len(names), s.ClientCount, func(ctx context.Context, index int) error {
		_, err := run.forkWithRetries(ctx, parent, names[index])
		return err
	})
	if err != nil {
		return ownedShards{}, err
	}
	owned, err := run.findOwnedShards(ctx, s.Owner, names)
	if err == nil && !slices.Contains(owned.isOwned, true) {
		err = fmt.Errorf("node %q owns no shard", s.Owner)
	}
	return owned, err
}

// formatForkName returns a name in one of the owned shards, or in any shard if owned is the zero value.
func formatForkName(run *Run, index int, owned ownedShards) string {
	name := run.formatName("fork-%d", index)
	for attempt := 0; owned.node != "" && !owned.hasRepository(name); attempt++ {
		name = run.formatName("fork-%d-%d", index, attempt)
	}
	return name
}
