package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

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
			observed := &observation{responded: map[model.NodeID]bool{}}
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
