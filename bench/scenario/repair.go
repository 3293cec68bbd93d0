package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/report"
	"gitfleet/bench/workload"
	"gitfleet/internal/support/wait"
)

const (
	// One of changedForkInterval forks gets a push while the node is away.
	changedForkInterval = 100
	// repairParentCount spreads the pins of the forks over shards.
	repairParentCount  = 16
	statusPollInterval = 500 * time.Millisecond
	readyPollInterval  = 20 * time.Millisecond
)

// Repair fills a local cluster with written forks, and runs sessions at half of their saturation while its last node
// restarts with a cold page cache, is lost until its replicas are repaired, and returns with its disk.
type Repair struct {
	Session
	ForkCount int
	// Timeout bounds each wait for a state of the cluster.
	Timeout time.Duration
	output  io.Writer
}

// SetOutput implements SelfReporting.
func (s *Repair) SetOutput(output io.Writer) { s.output = output }

type repairRun struct {
	*Repair
	run      *Run
	sessions *sessionRun
	load     Load
	baseline *workload.Baseline
	// changedRefs has the refs of the forks that get a second push.
	changedRefs []ownedRef
	// survivors is the deployment without victim.
	survivors  *deployment.Deployment
	victim     *deployment.Node
	stopVictim func()
}

// Execute implements Scenario.
func (s *Repair) Execute(ctx context.Context, run *Run) error {
	nodes := run.Deployment.Nodes
	if len(nodes) < 4 {
		return fmt.Errorf("the cluster has %d nodes, expected at least 4", len(nodes))
	}
	r := &repairRun{
		Repair: s, run: run, victim: nodes[len(nodes)-1], stopVictim: func() {},
		survivors: &deployment.Deployment{AdminToken: run.Deployment.AdminToken, Nodes: nodes[:len(nodes)-1]},
	}
	defer func() { r.stopVictim() }()
	if err := r.createForks(ctx); err != nil {
		return err
	}
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		r.sessions, r.load = sessions, load
		for _, measure := range []func(context.Context) error{r.measureSteadyState, r.measureRestart, r.measureRepair, r.measureReturn} {
			if err := measure(ctx); err != nil {
				return err
			}
		}
		return runTasks(ctx, len(r.changedRefs), maxSetupClients, func(ctx context.Context, index int) error {
			return run.checkListedRefs(ctx, r.changedRefs[index].repository, r.changedRefs[index].checkRefs)
		})
	})
}

func (r *repairRun) createForks(ctx context.Context) error {
	start := time.Now()
	r.baseline, r.changedRefs = workload.NewBaseline(r.run.Seed, r.Shape), make([]ownedRef, (r.ForkCount+changedForkInterval-1)/changedForkInterval)
	formatParentName := func(index int) string { return r.run.formatName("parent-%d", index%repairParentCount) }
	err := runTasks(ctx, repairParentCount, repairParentCount, func(ctx context.Context, index int) error {
		_, err := r.run.createBaseline(ctx, formatParentName(index), r.baseline)
		return err
	})
	if err != nil {
		return err
	}
	err = runTasks(ctx, r.ForkCount, r.ClientCount, func(ctx context.Context, index int) error {
		fork, err := r.run.forkWithRetries(ctx, formatParentName(index), r.run.formatName("fork-%d", index))
		if err != nil {
			return err
		}
		if index%changedForkInterval == 0 {
			r.changedRefs[index/changedForkInterval] = ownedRef{repository: fork, name: "refs/heads/changed"}
		}
		return r.pushNewCommit(ctx, &ownedRef{repository: fork, name: mainRef, acknowledged: r.baseline.GetTip()}, index)
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(r.output, "%d forks in %.0f s\n", r.ForkCount, time.Since(start).Seconds())
	return r.waitForCluster(ctx, func(cluster *api.Cluster) bool {
		databaseCount := 0
		for _, node := range r.run.Deployment.Nodes {
			databaseCount += len(node.ListDatabasePaths())
		}
		return databaseCount >= cluster.ReplicationFactor*r.ForkCount
	})
}

func (r *repairRun) pushNewCommit(ctx context.Context, ref *ownedRef, number int) error {
	change := r.baseline.NewBranch(workload.DeriveSeed(^r.run.Seed, uint64(number))).PrepareChange(1)
	return retryStep(ctx, func() error { return r.run.pushPack(ref, change.New, change.Pack, time.Now()) })
}

// measurePhase runs the sessions for as long as task, prints their results and returns the duration of task.
func (r *repairRun) measurePhase(ctx context.Context, label string, task func(context.Context) error) (duration time.Duration, err error) {
	r.run.startNextReport(label)
	err = r.run.applyLoadDuring(ctx, r.load, func(_ int, start time.Time) error { return r.sessions.runStep(r.run, start) }, func(ctx context.Context) error {
		defer func(start time.Time) { duration = time.Since(start) }(time.Now())
		return task(ctx)
	})
	result := r.run.Recorder.GetReport()
	fmt.Fprintf(r.output, "%-11s %5.1f s, %5.0f operations/s, p50 %5.1f ms, p99 %6.1f ms, %d refused, %d failed, %.1f cores\n", label, duration.Seconds(),
		result.GetThroughput(), result.Total.Latency.GetQuantile(0.5).Seconds()*1e3, result.Total.Latency.GetQuantile(0.99).Seconds()*1e3,
		result.Total.Outcomes[report.Refused], result.Total.Outcomes[report.Failed], result.SumServerCores())
	if len(result.Errors) > 0 {
		first := result.Errors[0]
		fmt.Fprintf(r.output, "  first error: %s via %s at %.1f s: %s\n", first.Operation, first.Node, first.Start.Sub(result.Start).Seconds(), first.Error)
	}
	return duration, err
}

// measureSteadyState finds the saturation of the surviving gateways, which receive the requests of every later phase.
func (r *repairRun) measureSteadyState(ctx context.Context) error {
	sleep := func(ctx context.Context) error { return sleepUntil(ctx, time.Now().Add(r.load.Warmup+r.Duration)) }
	r.run.Deployment = r.survivors
	if _, err := r.measurePhase(ctx, "saturation", sleep); err != nil {
		return err
	}
	r.load.Rate, r.load.Warmup = r.run.Recorder.GetReport().GetThroughput()/2, 0
	r.load.ClientCount = min(coldClientFactor*r.load.ClientCount, r.SessionCount)
	_, err := r.measurePhase(ctx, "half load", sleep)
	return err
}

func (r *repairRun) waitForCluster(ctx context.Context, isReached func(*api.Cluster) bool) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		var cluster api.Cluster
		err := r.run.getJSON("/v1/cluster", &cluster)
		if err == nil && isReached(&cluster) {
			return nil
		}
		if !wait.Sleep(ctx, statusPollInterval) {
			return errors.Join(fmt.Errorf("%d shards are under-replicated and %d are moving", cluster.UnderReplicatedShards, cluster.Recovery.MovingShards), err, ctx.Err())
		}
	}
}

func (r *repairRun) hasVictimState(cluster *api.Cluster, state string) bool {
	return slices.ContainsFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == r.victim.ID && node.State == state })
}

func isReplicated(cluster *api.Cluster) bool { return cluster.UnderReplicatedShards == 0 }

// killVictim returns when every shard has a leader again.
func (r *repairRun) killVictim(ctx context.Context) error {
	if err := r.victim.Kill(); err != nil {
		return err
	}
	return r.waitForCluster(ctx, func(cluster *api.Cluster) bool {
		return !r.hasVictimState(cluster, api.NodeLive) && cluster.LeaderlessShards+cluster.UnknownShards == 0
	})
}

// startVictim returns when the node is ready.
func (r *repairRun) startVictim(ctx context.Context) error {
	stop, err := r.victim.Restart(r.survivors.Nodes[0].PID)
	if err != nil {
		return err
	}
	r.stopVictim = stop
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		if _, err := (gitclient.API{Endpoint: r.victim.Endpoint}).Call(http.MethodGet, "/readyz", nil); err == nil || !wait.Sleep(ctx, readyPollInterval) {
			return err
		}
	}
}

func (r *repairRun) waitUntilBalanced(ctx context.Context) error {
	return r.waitForCluster(ctx, func(cluster *api.Cluster) bool {
		return r.hasVictimState(cluster, api.NodeLive) && cluster.Recovery.Balanced
	})
}

func (r *repairRun) measureRestart(ctx context.Context) error {
	if err := r.killVictim(ctx); err != nil {
		return err
	}
	if err := r.victim.EvictPageCache(); err != nil {
		return err
	}
	if _, err := r.measurePhase(ctx, "until ready", r.startVictim); err != nil {
		return err
	}
	_, err := r.measurePhase(ctx, "verify", r.waitUntilBalanced)
	return err
}

func (r *repairRun) measureRepair(ctx context.Context) error {
	if err := r.killVictim(ctx); err != nil {
		return err
	}
	replicaCount := len(r.victim.ListDatabasePaths())
	// The survivors checkpoint these pushes during a grace period of the default length.
	err := runTasks(ctx, len(r.changedRefs), maxSetupClients, func(ctx context.Context, index int) error {
		return r.pushNewCommit(ctx, &r.changedRefs[index], r.ForkCount+index)
	})
	if err != nil {
		return err
	}
	if err := r.waitForCluster(ctx, func(cluster *api.Cluster) bool { return r.hasVictimState(cluster, api.NodeDead) }); err != nil {
		return err
	}
	duration, err := r.measurePhase(ctx, "repair", func(ctx context.Context) error { return r.waitForCluster(ctx, isReplicated) })
	if err == nil {
		fmt.Fprintf(r.output, "repaired %d replicas at %.0f replicas/s\n", replicaCount, float64(replicaCount)/duration.Seconds())
	}
	return err
}

func (r *repairRun) measureReturn(ctx context.Context) error {
	previousFiles := r.victim.ListDatabaseFiles()
	_, err := r.measurePhase(ctx, "return", func(ctx context.Context) error {
		if err := r.startVictim(ctx); err != nil {
			return err
		}
		return r.waitUntilBalanced(ctx)
	})
	if err == nil && r.survivors.HasDiscardedDatabases() {
		_, err = r.measurePhase(ctx, "removal", func(ctx context.Context) error {
			return r.waitForCluster(ctx, func(*api.Cluster) bool { return !r.survivors.HasDiscardedDatabases() })
		})
	}
	files, writtenCount := r.victim.ListDatabaseFiles(), 0
	for file := range files {
		if !previousFiles[file] {
			writtenCount++
		}
	}
	fmt.Fprintf(r.output, "the node has %d replicas, and wrote %.1f%% of them after its return\n", len(files), 100*float64(writtenCount)/float64(len(files)))
	return err
}
