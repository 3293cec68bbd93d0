package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

// omitSystemShard removes the growth to five voters, which does not wait for the end of a wave.
func omitSystemShard(shards []plan.Shard) []plan.Shard {
	return slices.DeleteFunc(shards, func(shard plan.Shard) bool { return shard.ID == model.SystemShard })
}

func TestJoinWave_postponesBalancingButNotRepair(t *testing.T) {
	var nodes []plan.Node
	for index := range 13 {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: fmt.Sprint("n", index)}))
	}
	current := plan.NewMap("test", nodes[:3], 64)
	current = current.Apply(current.NewUpdate(nodes[3:], nil))
	now := time.Now()
	require.False(t, isJoinWaveRunning(plan.NewMap("test", nodes[:3], 64), now, now), "no node is empty")
	require.True(t, isJoinWaveRunning(current, now, now.Add(9*joinPausePerNode)))
	require.False(t, isJoinWaveRunning(current, now, now.Add(10*joinPausePerNode)))
	require.Empty(t, omitSystemShard(plan.PlanUrgentMoves(current, 8, nil)))
	require.NotEmpty(t, omitSystemShard(plan.PlanMoves(current, 8, nil)))

	nodes[0].Liveness = plan.Dead
	current = current.Apply(current.NewUpdate(nodes[:1], nil))
	require.NotEmpty(t, omitSystemShard(plan.PlanUrgentMoves(current, 8, nil)))
}

func TestFoldReports_newLeaderPostponesBalancingForTheNodesThatJoinedEarlier(t *testing.T) {
	var nodes []plan.Node
	for index := range 100 {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: fmt.Sprint("n", index)}))
	}
	current := plan.NewMap("test", nodes[:3], 64)
	current = current.Apply(current.NewUpdate(nodes[3:], nil))
	service := &Service{Config: Config{Directory: &Directory{}, GracePeriod: time.Hour, MaxMovesPerNode: 8}, leaderSignal: wait.NewSignal()}
	_, err := service.foldReports(current, 2)
	require.NoError(t, err)
	update, err := service.planMoves(current, 2)
	require.NoError(t, err)
	require.Empty(t, omitSystemShard(update.Shards))

	service.leader.lastJoinTime = time.Now().Add(-maxJoinPause)
	update, err = service.planMoves(current, 2)
	require.NoError(t, err)
	require.NotEmpty(t, omitSystemShard(update.Shards))
}
