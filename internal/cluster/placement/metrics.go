package placement

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

var (
	mapVersionGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_map_version", Help: "Version of the cached placement map.",
	})
	nodesGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_placement_nodes", Help: "Nodes in the cached placement map, by state.",
	}, []string{"state"})
	deferredNodesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_deferred_nodes", Help: "Nodes that keep their replicas beyond the grace period, for maintenance or a lost zone.",
	})
	movingShardsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_moving_shards", Help: "Shards with a replica being added or removed.",
	})
	degradedShardsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_degraded_shards", Help: "Shards with a replica on a down or dead node that is not in maintenance.",
	})
	underReplicatedShardsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_under_replicated_shards", Help: "under_replicated_shards of the status, on the placement leader. It is up to 30 s old.",
	})
	leaderlessReplicasGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_leaderless_replicas", Help: "Local replicas that follow no leader, excluding those being added or removed.",
	})
	waitingShardsGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_placement_waiting_shards", Help: "Shards that stay leaderless until the missing nodes start, or an operator runs the command.",
	}, []string{"missing_nodes", "resume_command"})
	lastReportGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_placement_last_report_timestamp_seconds", Help: "When the placement leader last answered this node.",
	})
	reportCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_placement_reports_total", Help: "Reports received as placement leader.",
	})
	stepCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_placement_steps_total", Help: "Completed changes of local groups, by action.",
	}, []string{"action"})
)

func recordMapMetrics(m *plan.Map) {
	mapVersionGauge.Set(float64(m.Version))
	movingShardsGauge.Set(float64(m.CountMovingShards()))
	counts := map[string]float64{api.NodeLive: 0, api.NodeDraining: 0, api.NodeDown: 0, api.NodeDead: 0}
	isFailed, deferredCount := map[model.NodeID]bool{}, 0
	for i := range m.Nodes {
		node := &m.Nodes[i]
		if node.Liveness != plan.Live && !node.InMaintenance {
			isFailed[node.ID] = true
		}
		if node.IsRepairDeferred() {
			deferredCount++
		}
		if !node.Removed {
			counts[getNodeState(node, true)]++
		}
	}
	deferredNodesGauge.Set(float64(deferredCount))
	for state, count := range counts {
		nodesGauge.WithLabelValues(state).Set(count)
	}
	degradedCount := 0
	for i := range m.Shards {
		if slices.ContainsFunc(m.Shards[i].ListHolders(), func(node model.NodeID) bool { return isFailed[node] }) {
			degradedCount++
		}
	}
	degradedShardsGauge.Set(float64(degradedCount))
}

func (s *Service) recordReplicaMetrics() {
	leaderlessCount := 0
	for shard := range s.iterateUnsettledLocalShards {
		if hasLeader, _ := s.getRole(shard.ID); !hasLeader && !s.isReplicaMoving(shard) {
			leaderlessCount++
		}
	}
	s.hasLeaderlessReplicas.Store(leaderlessCount > 0)
	leaderlessReplicasGauge.Set(float64(leaderlessCount))
}
