package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestPlanMoves_knownIssueRepairsNothingOntoADrainedNode(t *testing.T) {
	m := NewMap("test", createNodes(0, 4, 0), 8)
	drained, dead := m.Nodes[0], m.Nodes[1]
	drained.Draining, dead.Liveness = true, Dead
	m, _ = runPlanner(t, updateNodes(m, drained))
	require.Zero(t, m.CountReplicas()[drained.ID])
	m, _ = runPlanner(t, updateNodes(m, dead))
	knownbug.ExpectFailure(t, "shards keep two copies beside three running nodes, of which one is drained", func(t require.TestingT) {
		require.Zero(t, m.CountReplicas()[dead.ID])
	})
}
