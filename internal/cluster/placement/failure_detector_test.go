package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const (
	testGracePeriod   = 30 * time.Second
	testReportTimeout = 4 * time.Second
)

func createMap(nodeCount int) *plan.Map {
	var nodes []plan.Node
	for index := range nodeCount {
		name := fmt.Sprintf("n%d", index)
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: name, Address: name + ":1", StartedAt: 10}))
	}
	return plan.NewMap("test", nodes, 1)
}

func createReports(nodes []plan.Node) map[model.NodeID]*report {
	reports := map[model.NodeID]*report{}
	for _, node := range nodes {
		reports[node.ID] = &report{CallerInfo: callerInfo{Identity: node.Identity}}
	}
	return reports
}

// runDetector returns the map after detector has seen reports, elapsed after its start.
func runDetector(detector *failureDetector, m *plan.Map, reports map[model.NodeID]*report, elapsed time.Duration) *plan.Map {
	return m.Apply(m.NewUpdate(detector.listChangedNodes(m, reports, detector.startedAt.Add(elapsed), testReportTimeout), nil))
}

func TestFailureDetector_silentNodeDiesAfterGracePeriod(t *testing.T) {
	m, detector := createMap(3), newFailureDetector(1, time.Now(), testGracePeriod)
	for _, step := range []struct {
		elapsed   time.Duration
		reporters []plan.Node
		expected  plan.Liveness
	}{
		{3 * time.Second, m.Nodes[1:], plan.Live},
		{4 * time.Second, m.Nodes[1:], plan.Down},
		{20 * time.Second, m.Nodes, plan.Live},
		{30 * time.Second, m.Nodes[1:], plan.Down},
		{59 * time.Second, m.Nodes[1:], plan.Down},
		{60 * time.Second, m.Nodes[1:], plan.Dead},
		{61 * time.Second, m.Nodes, plan.Live},
	} {
		m = runDetector(detector, m, createReports(step.reporters), step.elapsed)
		require.Equal(t, step.expected, m.Nodes[0].Liveness, "after %s", step.elapsed)
	}
}

func TestFailureDetector_faultyNodeWithoutPeersStaysDead(t *testing.T) {
	m, detector := createMap(3), newFailureDetector(1, time.Now(), testGracePeriod)
	reports := createReports(m.Nodes)
	for index, step := range []struct {
		isFaulty bool
		expected plan.Liveness
	}{{true, plan.Down}, {true, plan.Dead}, {true, plan.Dead}, {false, plan.Live}} {
		reports[m.Nodes[0].ID].IsFaulty = step.isFaulty
		m = runDetector(detector, m, reports, time.Duration(index)*testGracePeriod)
		require.Equal(t, step.expected, m.Nodes[0].Liveness, "step %d", index)
	}
}

func TestFailureDetector_majorityOfPeersDecides(t *testing.T) {
	m := createMap(4)
	reports, isolated := createReports(m.Nodes), m.Nodes[0].ID
	for reporter, received := range reports {
		for peer := range reports {
			if (reporter == isolated) != (peer == isolated) {
				received.Unreachable = append(received.Unreachable, peer)
			} else if peer != reporter {
				received.Reachable = append(received.Reachable, peer)
			}
		}
	}
	for _, node := range runDetector(newFailureDetector(1, time.Now(), testGracePeriod), m, reports, 0).Nodes {
		require.Equal(t, node.ID == isolated, node.Liveness == plan.Down, "node %s", node.Name)
	}
}

func TestFailureDetector_removedNodeRejoinsOnlyAfterRestart(t *testing.T) {
	m, detector := createMap(4), newFailureDetector(1, time.Now(), testGracePeriod)
	removed := m.Nodes[0]
	removed.Draining, removed.Removed = true, true
	m = runDetector(detector, m.Apply(m.NewUpdate([]plan.Node{removed}, nil)), createReports(m.Nodes), 0)
	require.True(t, m.Nodes[0].Removed)

	removed.StartedAt++
	m = runDetector(detector, m, createReports([]plan.Node{removed}), 0)
	require.True(t, m.Nodes[0].IsEligible())
}
