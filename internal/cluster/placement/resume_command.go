package placement

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

// The stale-disk rule lets no timeout replace the report of a missing node, so its shards wait for an operator.
// This file tells the operator which command ends that.

const (
	// waitingCheckInterval exceeds an election and a demotion.
	waitingCheckInterval = 16 * wait.IdlePeriod
	// checksPerWarning separates the repetitions of one warning.
	checksPerWarning = 12
)

// describeWaitingShards returns nil unless some of leaderless cannot elect a leader without a node that does not run.
func describeWaitingShards(m *plan.Map, members []model.NodeID, leaderless []api.UnhealthyShard, observed *observation) *api.WaitingShards {
	isMissing := func(node model.NodeID) bool { return !observed.responded[node] && observed.faults[node] == "" }
	waiting, awaited := &api.WaitingShards{}, map[model.NodeID]bool{}
	for _, summary := range leaderless {
		shard, voterCount := &m.Shards[summary.Shard], 0
		for _, replica := range observed.replicas[shard.ID] {
			if !replica.IsRecovering && !replica.IsNonVoter {
				voterCount++
			}
		}
		if holders := shard.ListHolders(); 2*voterCount <= len(shard.Replicas) && slices.ContainsFunc(holders, isMissing) {
			waiting.ShardCount++
			for _, holder := range holders {
				awaited[holder] = true
			}
		}
	}
	if waiting.ShardCount == 0 {
		return nil
	}
	// Both commands wait for the answer of every member that they do not name.
	for _, member := range members {
		if node := m.GetNode(member); isMissing(member) && (awaited[member] || !node.Removed) {
			waiting.MissingNodes = append(waiting.MissingNodes, node.Name)
		}
	}
	slices.Sort(waiting.MissingNodes)
	// The operator supplies COUNT. A number from this node's map would always pass checkSurvivorCount.
	waiting.ResumeCommand = "gitfleet force-recover --lost " + strings.Join(waiting.MissingNodes, ",") + " --survivors COUNT --accept-data-loss"
	if len(waiting.MissingNodes) == 1 && !observed.hasShardWithOneDisk(m, leaderless) {
		waiting.ResumeCommand = "gitfleet remove " + waiting.MissingNodes[0] + " --accept-data-loss"
	}
	return waiting
}

// hasShardWithOneDisk reports whether one of shards has lost a disk besides that of a missing node, which a removal does not cover.
func (o *observation) hasShardWithOneDisk(m *plan.Map, shards []api.UnhealthyShard) bool {
	return slices.ContainsFunc(shards, func(summary api.UnhealthyShard) bool {
		replicas := o.replicas[summary.Shard]
		return len(replicas) < 2 || slices.ContainsFunc(replicas, func(replica replicaState) bool {
			return !replica.HasData && !slices.Contains(m.Shards[replica.Shard].Joining, replica.Node)
		})
	})
}

// suspectsWaitingShards reports whether this node should collect the status, which calls every node. In a cluster
// of several sections, only the replicas of the system shard do.
func (s *Service) suspectsWaitingShards() bool {
	view := s.getMap()
	if s.countSections(view) > 1 && !view.Shards[model.SystemShard].HasHolder(s.self) {
		return false
	}
	if _, term, err := s.getLedGroup(model.SystemShard); err == nil {
		for _, received := range s.leader.listReports(term, getReportTimeout(view.Map)) {
			if len(received.WaitingShards) > 0 {
				return true
			}
		}
	}
	return s.hasLeaderlessReplicas.Load()
}

// runWaitingShardChecks publishes the command for waiting shards in the log and as a metric.
func (s *Service) runWaitingShardChecks(ctx context.Context) {
	published, suspicionCount := api.WaitingShards{}, 0
	for {
		waitingShardsGauge.Reset()
		waitingShardsGauge.WithLabelValues(strings.Join(published.MissingNodes, ","), published.ResumeCommand).Set(float64(published.ShardCount))
		if !wait.Sleep(ctx, wait.GetAlignedDelay(waitingCheckInterval)) {
			return
		}
		if suspicionCount++; !s.suspectsWaitingShards() {
			published, suspicionCount = api.WaitingShards{}, 0
		} else if suspicionCount > 1 {
			published = s.checkWaitingShards(ctx, published.ResumeCommand, suspicionCount%checksPerWarning == 0)
		}
	}
}

func (s *Service) checkWaitingShards(ctx context.Context, loggedCommand string, repeatsWarning bool) api.WaitingShards {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cluster, err := s.GetStatus(ctx)
	if err != nil || cluster.WaitingShards == nil {
		return api.WaitingShards{}
	}
	waiting := *cluster.WaitingShards
	if repeatsWarning || waiting.ResumeCommand != loggedCommand {
		slog.Error("shards wait for missing nodes; start them, or run resume_command if their disks are lost",
			"shard_count", waiting.ShardCount, "missing_nodes", strings.Join(waiting.MissingNodes, ","), "resume_command", waiting.ResumeCommand)
	}
	return waiting
}
