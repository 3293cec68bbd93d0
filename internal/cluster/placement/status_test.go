package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
)

func TestSummarizeCluster_countsOnlyFullCopies(t *testing.T) {
	m := createMap(3)
	for name, testCase := range map[string]struct {
		change                                      func(replicas []replicaState)
		expectedLeaderless, expectedUnderReplicated int
	}{
		"healthy":              {func([]replicaState) {}, 0, 0},
		"unreachable follower": {func(r []replicaState) { clear(r[2:]) }, 0, 1},
		"lagging follower":     {func(r []replicaState) { r[0].CaughtUp = r[0].CaughtUp[:1] }, 0, 1},
		"recovering follower":  {func(r []replicaState) { r[1].IsRecovering = true }, 0, 1},
		"missing extent":       {func(r []replicaState) { r[0].HasAllExtents = false }, 0, 1},
		"unapplied extent": {func(r []replicaState) {
			r[0].ExtentChangeIndex, r[0].AppliedIndex, r[1].AppliedIndex, r[2].AppliedIndex = 8, 9, 8, 7
		}, 0, 1},
		"learner":               {func(r []replicaState) { r[0].Voters = r[0].Voters[:2] }, 0, 1},
		"unreachable 4th voter": {func(r []replicaState) { r[0].Voters = append([]model.NodeID{99}, r[0].Voters...) }, 0, 1},
		"unreachable leader":    {func(r []replicaState) { clear(r[:1]) }, 1, 1},
		"leader without quorum": {func(r []replicaState) { clear(r[1:]) }, 1, 1},
		"deposed leader":        {func(r []replicaState) { r[0].Term-- }, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			observed := &observation{hasFailed: map[model.NodeID]bool{}}
			for _, node := range m.Nodes {
				observed.hasFailed[node.ID] = true
			}
			for _, shard := range m.Shards {
				var replicas []replicaState
				for _, node := range shard.Replicas {
					replicas = append(replicas, replicaState{Shard: shard.ID, Node: node, Term: 5, HasAllExtents: true})
				}
				replicas[0].IsLeader, replicas[0].Voters, replicas[0].CaughtUp = true, shard.Replicas, shard.Replicas[1:]
				observed.replicas = append(observed.replicas, replicas)
			}
			testCase.change(observed.replicas[1])
			cluster := summarizeCluster(m, m.Shards[0].Replicas, observed)
			require.Equal(t, testCase.expectedLeaderless, cluster.LeaderlessShards)
			require.Equal(t, testCase.expectedUnderReplicated, cluster.UnderReplicatedShards)
			require.Len(t, cluster.UnhealthyShards, testCase.expectedUnderReplicated)
			require.Equal(t, testCase.expectedUnderReplicated == 0, cluster.Recovery.Balanced)
		})
	}
}

func TestSummarizeCluster_needsEvidenceForDownAndLeaderless(t *testing.T) {
	m := createMap(3)
	nodes := []model.NodeID{model.NewNodeID("n0"), model.NewNodeID("n1"), model.NewNodeID("n2")}
	describe := func(reachable, unreachable []model.NodeID) nodeAnswer {
		return nodeAnswer{Description: &description{CallerInfo: callerInfo{ClusterID: m.ClusterID}, Reachable: reachable, Unreachable: unreachable}}
	}
	cutOff, stopped := describe(nil, nodes[1:]), nodeAnswer{IsStopped: true}
	for name, testCase := range map[string]struct {
		answers            []nodeAnswer
		expectedStates     []string
		expectedLeaderless int
	}{
		"observer is cut off":   {[]nodeAnswer{cutOff, {}, {}}, []string{api.NodeLive, api.NodeUnknown, api.NodeUnknown}, 0},
		"one stopped":           {[]nodeAnswer{cutOff, stopped, {}}, []string{api.NodeLive, api.NodeDown, api.NodeUnknown}, 0},
		"stopped and faulty":    {[]nodeAnswer{cutOff, stopped, {Fault: "disk"}}, []string{api.NodeLive, api.NodeDown, api.NodeDown}, 2},
		"only minority unknown": {[]nodeAnswer{{}, stopped, stopped}, []string{api.NodeUnknown, api.NodeDown, api.NodeDown}, 2},
		"peers hear it":         {[]nodeAnswer{describe(nodes[1:], nil), describe(nodes[2:], nil), {}}, []string{api.NodeLive, api.NodeLive, api.NodeUnknown}, 0},
		"peers do not hear it":  {[]nodeAnswer{describe(nodes[1:2], nodes[2:]), describe(nodes[:1], nodes[2:]), {}}, []string{api.NodeLive, api.NodeLive, api.NodeDown}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			for index, node := range nodes {
				testCase.answers[index].Node = node
			}
			cluster := summarizeCluster(m, nodes, newObservation(m, testCase.answers))
			for index, node := range cluster.Nodes {
				require.Equal(t, testCase.expectedStates[index], node.State, node.ID)
			}
			require.Equal(t, testCase.expectedLeaderless, cluster.LeaderlessShards)
			require.Equal(t, len(m.Shards)-testCase.expectedLeaderless, cluster.UnknownShards)
			require.Equal(t, len(m.Shards), cluster.UnderReplicatedShards)
		})
	}
}

func TestObservation_RecheckLeaderless_keepsOnlyShardsThatAreLeaderlessTwice(t *testing.T) {
	led := []replicaState{{Node: 1, IsLeader: true, Voters: []model.NodeID{1}}}
	leaderless := []replicaState{{Node: 1}}
	observed := &observation{responded: map[model.NodeID]bool{1: true}, replicas: [][]replicaState{led, leaderless, leaderless}}
	observed.recheckLeaderless(func(nodes []model.NodeID) *observation {
		require.Equal(t, []model.NodeID{1}, nodes)
		return &observation{replicas: [][]replicaState{leaderless, led, leaderless}}
	})
	require.Equal(t, [][]replicaState{led, led, leaderless}, observed.replicas)
}
