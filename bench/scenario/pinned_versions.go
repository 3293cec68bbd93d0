package scenario

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

const (
	pinnedStepCount   = 4
	pinnedSampleCount = 200
	pinnedClientCount = 32
	// neighborPushPeriod separates the pushes to another repository of the parent's shard.
	neighborPushPeriod = 20 * time.Millisecond
)

// PinnedVersions repeats "push a commit, fork" on one parent, and then lets all forks expire together.
// It reports the server's CPU time per fork, and the latency of another repository in the parent's shard.
type PinnedVersions struct {
	ForkCount int
	// CheckpointWait is as in PackSizes.
	CheckpointWait time.Duration

	output io.Writer
}

// SetOutput implements SelfReporting.
func (s *PinnedVersions) SetOutput(output io.Writer) { s.output = output }

// pushedBranch is a repository's only branch.
type pushedBranch struct {
	ownedRef
	branch *workload.Branch
}

func (r *Run) createPushedBranch(ctx context.Context, name string) (*pushedBranch, error) {
	baseline := workload.NewBaseline(r.Seed, sideBranchShape)
	created, err := r.createBaseline(ctx, name, baseline)
	return &pushedBranch{ownedRef{repository: created, name: mainRef, acknowledged: baseline.GetTip()}, baseline.NewBranch(r.Seed)}, err
}

func (b *pushedBranch) pushCommit(ctx context.Context, run *Run) error {
	return retryStep(ctx, func() error {
		_, err := run.pushCommits(&b.ownedRef, b.branch, 1, time.Now())
		return err
	})
}

// Execute implements Scenario.
func (s *PinnedVersions) Execute(ctx context.Context, run *Run) error {
	var cluster api.Cluster
	if err := run.getJSON("/v1/cluster", &cluster); err != nil {
		return err
	}
	parentName, neighborName := run.formatName("parent"), ""
	for index := 0; index == 0 || model.FindShard(neighborName, cluster.ShardCount) != model.FindShard(parentName, cluster.ShardCount); index++ {
		neighborName = run.formatName("neighbor-%d", index)
	}
	parent, err := run.createPushedBranch(ctx, parentName)
	if err != nil {
		return err
	}
	neighbor, err := run.createPushedBranch(ctx, neighborName)
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "step\tcount\tseconds\tserver CPU ms\tneighbor's push p99 ms\tslowest\n")
	measureStep := func(name string, count int, step func() error) {
		if err == nil {
			err = measureWithNeighbor(ctx, run, neighbor, table, name, count, step)
		}
	}
	var forks []repository
	var tips []object.ID
	for range pinnedStepCount {
		count := s.ForkCount / pinnedStepCount
		measureStep(fmt.Sprint("push and fork, from ", len(forks)), count, func() error {
			return runTasks(ctx, count, 1, func(ctx context.Context, _ int) error {
				if err := parent.pushCommit(ctx, run); err != nil {
					return err
				}
				fork, err := run.forkWithRetries(ctx, parentName, run.formatName("fork-%d", len(forks)))
				forks, tips = append(forks, fork), append(tips, parent.acknowledged)
				return err
			})
		})
	}
	if err == nil {
		err = sleepUntil(ctx, time.Now().Add(s.CheckpointWait))
	}
	measureStep("first use of an old fork", pinnedSampleCount, func() error {
		return runTasks(ctx, pinnedSampleCount, 1, func(ctx context.Context, sample int) error {
			index := sample * len(forks) / pinnedSampleCount
			return run.checkListedRefs(ctx, forks[index], func(refs gitclient.Refs) error { return checkRef(refs, mainRef, tips[index]) })
		})
	})
	expiry := time.Now().Add(5*time.Second + time.Duration(len(forks))*time.Millisecond/2)
	if err == nil {
		err = setExpiry(ctx, run, forks, expiry)
	}
	measureStep("expiry", len(forks), func() error { return waitForCollections(ctx, run, len(forks)) })
	return err
}

// measureWithNeighbor prints a row for step. Its CPU time includes the neighbor's pushes.
func measureWithNeighbor(ctx context.Context, run *Run, neighbor *pushedBranch, table io.Writer, name string, count int, step func() error) error {
	running, endStep := context.WithCancel(ctx)
	var latencies []float64
	var group errgroup.Group
	meter, start := run.Deployment.NewCPUMeter(), time.Now()
	group.Go(func() error {
		defer endStep()
		return step()
	})
	group.Go(func() (err error) {
		for isRunning := true; isRunning && err == nil; isRunning = sleepUntil(running, time.Now().Add(neighborPushPeriod)) == nil {
			start := time.Now()
			err = neighbor.pushCommit(ctx, run)
			latencies = append(latencies, time.Since(start).Seconds()*1e3)
		}
		return err
	})
	err := group.Wait()
	slices.Sort(latencies)
	fmt.Fprintf(table, "%s\t%d\t%.1f\t%.2f\t%.1f\t%.1f\n", name, count, time.Since(start).Seconds(), meter.Sum().Seconds()*1e3/float64(count),
		latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	return err
}

// setExpiry returns just before forks expire, all within the second after expiry.
func setExpiry(ctx context.Context, run *Run, forks []repository, expiry time.Time) error {
	err := runTasks(ctx, len(forks), pinnedClientCount, func(ctx context.Context, index int) error {
		return retryStep(ctx, func() error {
			a := run.beginAttempt("set TTL", forks[index].name, time.Now())
			a.IsAuxiliary = true
			client := a.getAPI()
			client.IdempotencyKey = "" // A retry has another TTL.
			_, err := client.Call(http.MethodPatch, "/v1/repos/"+a.Repository, map[string]int{"ttl_seconds": max(int(time.Until(expiry).Seconds()), 0) + 1})
			return a.recordResult(err)
		})
	})
	if err != nil {
		return err
	}
	return sleepUntil(ctx, expiry)
}

// waitForCollections returns once the cluster has collected count repositories since it started.
func waitForCollections(ctx context.Context, run *Run, count int) (err error) {
	for total := 0.0; total < float64(count) && err == nil; err = sleepUntil(ctx, time.Now().Add(expiryPollInterval/4)) {
		total = 0
		for _, node := range run.Deployment.Nodes {
			total += run.Deployment.SumMetrics(node, `gitfleet_shard_collections_total{result="ok"}`)
		}
	}
	return err
}
