package scenario

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/internal/support/wait"
)

// Rebalance prints the progress of a cluster that gains or loses nodes at the start of the run.
type Rebalance struct {
	LiveNodeCount     int
	Timeout, Interval time.Duration

	output io.Writer
}

// SetOutput implements SelfReporting.
func (s *Rebalance) SetOutput(output io.Writer) { s.output = output }

// Execute implements Scenario.
func (s *Rebalance) Execute(ctx context.Context, run *Run) error {
	if err := run.waitForStart(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	for start := time.Now(); ; {
		var status api.Cluster
		request := run.beginAttempt("cluster status", "", time.Now())
		err := request.recordResult(callJSON(request.getAPIWithoutKey(), http.MethodGet, "/v1/cluster", nil, &status))
		fmt.Fprintf(s.output, "%4.0f s: ", request.Start.Sub(start).Seconds())
		if err != nil {
			fmt.Fprintln(s.output, err)
		} else if liveCount := s.printStatus(&status, request.Latency); liveCount >= s.LiveNodeCount && status.Recovery.Balanced {
			fmt.Fprintln(s.output, "balanced")
			return nil
		}
		if !wait.Sleep(ctx, s.Interval) {
			return fmt.Errorf("the cluster did not have %d live nodes and a balance within %v", s.LiveNodeCount, s.Timeout)
		}
	}
}

func (s *Rebalance) printStatus(status *api.Cluster, latency time.Duration) (liveCount int) {
	var leaderCounts, replicaCounts []int
	for _, node := range status.Nodes {
		if node.State == api.NodeLive {
			leaderCounts, replicaCounts = append(leaderCounts, node.LeaderCount), append(replicaCounts, node.ReplicaCount)
		}
	}
	fmt.Fprintf(s.output, "%d of %d nodes live; leaderships %s; replicas %s; shards: %d moving, %d under-replicated, %d leaderless, %d unknown; answered in %v\n",
		len(leaderCounts), len(status.Nodes), formatSpread(leaderCounts), formatSpread(replicaCounts), status.Recovery.MovingShards,
		status.UnderReplicatedShards, status.LeaderlessShards, status.UnknownShards, latency.Round(time.Millisecond))
	return len(leaderCounts)
}

// formatSpread returns the minimum, median and maximum of counts.
func formatSpread(counts []int) string {
	if len(counts) == 0 {
		return "none"
	}
	slices.Sort(counts)
	return fmt.Sprintf("%d/%d/%d", counts[0], counts[len(counts)/2], counts[len(counts)-1])
}
