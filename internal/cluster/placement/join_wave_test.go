package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
)

func TestJoinWave_postponesBalancingButNotRepair(t *testing.T) {
	var nodes []plan.Node
	for index := range 13 {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: fmt.Sprint("n", index)}))
	}
	current := plan.NewMap("test", nodes[:3], 64)
	current = current.Apply(current.NewUpdate(nodes[3:], nil))
	var wave joinWave
	now := time.Now()
	require.False(t, wave.isRunning(now))
	for _, node := range nodes[3:] {
		now = now.Add(joinPausePerNode / 2)
		wave.addNode(node.ID, now)
	}
	require.True(t, wave.isRunning(now.Add(9*joinPausePerNode)))
	require.False(t, wave.isRunning(now.Add(10*joinPausePerNode)))
	require.Empty(t, plan.PlanMoves(wave.limitNodes(current), 8, nil))
	require.NotEmpty(t, plan.PlanMoves(current, 8, nil))

	nodes[0].Liveness = plan.Dead
	current = current.Apply(current.NewUpdate(nodes[:1], nil))
	require.NotEmpty(t, plan.PlanMoves(wave.limitNodes(current), 8, nil))
}
