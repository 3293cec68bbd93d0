package placement

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const maxListedShards = 100

// statusCache lets concurrent requests share one observation of all nodes.
type statusCache struct {
	mutex     sync.Mutex
	startedAt time.Time
	cluster   *api.Cluster
}

// GetStatus returns the state of the cluster as its nodes report it after the call began.
// The placement leader collects it. Without a leader this node does.
func (s *Service) GetStatus(ctx context.Context) (*api.Cluster, error) {
	if s.getMap().Version == 0 {
		return nil, status.Errorf(status.Unavailable, "node %s has not joined a cluster; check its seeds or run gitfleet init", s.Identity.Name)
	}
	response, err := callLeader(ctx, s, model.SystemShard, getStatusMethod, &empty{})
	if err != nil {
		return s.collectStatus(ctx), nil
	}
	cluster := &api.Cluster{}
	return cluster, json.Unmarshal(response.JSON, cluster)
}

// ListRunningNodes returns the nodes that may be serving clients. Unlike Directory.ListLiveNodes, it
// includes those that are draining.
func (s *Service) ListRunningNodes() (nodes []model.NodeID) {
	for _, node := range s.getMap().Nodes {
		if node.Liveness == plan.Live && !node.Removed || node.ID == s.self {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func (s *Service) handleGetStatus(ctx context.Context, _ *empty) (*statusResponse, error) {
	if _, _, err := s.getLedGroup(model.SystemShard); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(s.collectStatus(ctx))
	return &statusResponse{encoded}, err
}

// collectStatus observes all nodes, at most once per active interval. The caller must not
// modify the result.
func (s *Service) collectStatus(ctx context.Context) *api.Cluster {
	arrivedAt, cache := time.Now(), &s.statusCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.startedAt.After(arrivedAt) {
		return cache.cluster
	}
	time.Sleep(getActiveInterval(len(s.getMap().liveNodes)) - time.Since(cache.startedAt))
	cache.startedAt = time.Now()
	view := s.getMap()
	members := view.ListMembers()
	observed := s.observeSections(ctx, view, members)
	observed.recheckLeaderless(func(nodes []model.NodeID) *observation { return s.observeSections(ctx, view, nodes) })
	observed.recheckCopyingVoters(func(nodes []model.NodeID) *observation {
		wait.Sleep(ctx, copyRecheckDelay)
		return s.observeSections(ctx, view, nodes)
	})
	observed.now = s.Directory.clock.GetEarliest()
	cache.cluster = summarizeCluster(view.Map, members, observed)
	cache.cluster.RecoveryID = s.GetRecoveryID()
	cache.cluster.Recovery.Balanced = cache.cluster.Recovery.Balanced && s.leader.balancedVersion.Load() == view.Version
	return cache.cluster
}

func summarizeCluster(m *plan.Map, members []model.NodeID, observed *observation) *api.Cluster {
	cluster := &api.Cluster{
		ID: m.ClusterID, MapVersion: m.Version, ClusterVersion: int(observed.clusterVersion.Normalize()), ShardCount: len(m.Shards) - 1,
		ReplicationFactor: min(plan.ReplicationFactor, len(members)),
		Recovery:          api.Recovery{MovingShards: m.CountMovingShards(), Balanced: true},
	}
	cluster.Recovery.ExpectedReplicas = cluster.ReplicationFactor * len(m.Shards)
	var leaderless, unknown, underReplicated []api.UnhealthyShard
	leaderCounts := map[string]int{}
	for i := range m.Shards {
		shard := summarizeShard(m, &m.Shards[i], observed.replicas[i])
		leaderCounts[shard.Leader]++
		cluster.Recovery.FullReplicas += min(len(shard.FullReplicas), cluster.ReplicationFactor)
		if m.Shards[i].ID == model.SystemShard {
			cluster.PlacementLeader = shard.Leader
		}
		if preferred := shard.Replicas[0]; shard.Leader != preferred && slices.Contains(shard.FullReplicas, preferred) {
			cluster.Recovery.Balanced = false
		}
		for _, holder := range m.Shards[i].ListHolders() {
			if !observed.responded[holder] {
				shard.UnreachableReplicas = append(shard.UnreachableReplicas, m.GetNode(holder).Name)
			}
		}
		shard.Unknown = shard.Leader == "" && observed.isShardUnknown(m, &m.Shards[i])
		switch {
		case shard.Unknown:
			unknown = append(unknown, shard)
		case shard.Leader == "":
			leaderless = append(leaderless, shard)
		case len(shard.FullReplicas) < cluster.ReplicationFactor || hasUnreachableVoter(observed.replicas[i]):
			underReplicated = append(underReplicated, shard)
		}
	}
	unhealthy := slices.Concat(leaderless, unknown, underReplicated)
	cluster.LeaderlessShards, cluster.UnknownShards, cluster.UnderReplicatedShards = len(leaderless), len(unknown), len(unhealthy)
	cluster.Recovery.Balanced = cluster.Recovery.Balanced && len(unhealthy) == 0
	cluster.UnhealthyShards = append([]api.UnhealthyShard{}, unhealthy[:min(len(unhealthy), maxListedShards)]...)
	cluster.Nodes = summarizeNodes(m, members, observed, leaderCounts)
	cluster.WaitingShards = describeWaitingShards(m, members, leaderless, observed)
	cluster.Keys = summarizeKeys(m, observed)
	return cluster
}

// hasUnreachableVoter reports whether a voter of a shard with a leader gave no state. During a move
// the other voters can be three full copies, but one that restarts still waits for that voter's report.
func hasUnreachableVoter(replicas []replicaState) bool {
	return slices.ContainsFunc(findLeader(replicas).Voters, func(voter model.NodeID) bool {
		return !slices.ContainsFunc(replicas, func(replica replicaState) bool { return replica.Node == voter })
	})
}

// summarizeShard lists no full replica for a leaderless shard, since none is known to be current.
func summarizeShard(m *plan.Map, shard *plan.Shard, replicas []replicaState) api.UnhealthyShard {
	summary := api.UnhealthyShard{Shard: uint32(shard.ID), FullReplicas: []string{}}
	for _, node := range shard.ListHolders() {
		summary.Replicas = append(summary.Replicas, m.GetNode(node).Name)
	}
	if leader := findLeader(replicas); leader != nil {
		summary.Leader = m.GetNode(leader.Node).Name
		for _, replica := range replicas {
			if replica.isFullCopy(leader) {
				summary.FullReplicas = append(summary.FullReplicas, m.GetNode(replica.Node).Name)
			}
		}
		for _, voter := range leader.Voters {
			if node := m.GetNode(voter); node != nil {
				summary.Voters = append(summary.Voters, node.Name)
			}
		}
		slices.Sort(summary.FullReplicas)
		slices.Sort(summary.Voters)
	}
	return summary
}

func summarizeNodes(m *plan.Map, members []model.NodeID, observed *observation, leaderCounts map[string]int) []api.Node {
	replicaCounts := m.CountReplicas()
	nodes := make([]api.Node, len(members))
	for i, id := range members {
		node := *m.GetNode(id)
		if node.Liveness == plan.Live && !observed.responded[id] {
			node.Liveness = plan.Down
		}
		nodes[i] = api.Node{
			ID: node.Name, URL: node.URL, Address: node.Address, Zone: node.Zone,
			State:       getNodeState(&node, replicaCounts[id] > 0),
			LeaderCount: leaderCounts[node.Name], ReplicaCount: replicaCounts[id],
			SupportedVersion: int(observed.supportedVersions[id]), Fault: observed.faults[id], SecretFileError: observed.keys[id].FileError,
			Capacity: observed.resources[id].describeCapacity(),
		}
		if node.DeferralEnd != 0 {
			nodes[i].Maintenance, nodes[i].RepairDeferredUntil = node.InMaintenance, new(time.UnixMilli(node.DeferralEnd).UTC())
		}
		if observed.isUnknown(m.GetNode(id)) {
			nodes[i].State = api.NodeUnknown
		}
	}
	// Ordering by length first puts n2 before n10.
	slices.SortFunc(nodes, func(a, b api.Node) int { return cmp.Or(len(a.ID)-len(b.ID), strings.Compare(a.ID, b.ID)) })
	return nodes
}

func getNodeState(node *plan.Node, hasReplicas bool) string {
	switch {
	case node.Liveness != plan.Live && node.IsLost():
		return api.NodeDead
	case node.Liveness != plan.Live:
		return api.NodeDown
	case !node.IsEvacuating():
		return api.NodeLive
	case hasReplicas:
		return api.NodeDraining
	default:
		return api.NodeDrained
	}
}
