package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

func TestComputeClusterVersion_risesOnlyWithEveryMember(t *testing.T) {
	type reportMap = map[model.NodeID]*report
	for name, testCase := range map[string]struct {
		change   func(last *plan.Node, reports reportMap)
		expected model.ClusterVersion
	}{
		"all support 2":     {func(*plan.Node, reportMap) {}, 2},
		"one supports 1":    {func(last *plan.Node, reports reportMap) { reports[last.ID].CallerInfo.SupportedVersion = 0 }, 1},
		"one has no report": {func(last *plan.Node, reports reportMap) { last.Liveness = plan.Dead; delete(reports, last.ID) }, 1},
		"one is removed":    {func(last *plan.Node, reports reportMap) { last.Removed = true; delete(reports, last.ID) }, 2},
		"joiner supports 1": {func(_ *plan.Node, reports reportMap) { reports[model.NewNodeID("joiner")] = &report{} }, 1},
		"rise is not in log": {func(last *plan.Node, reports reportMap) {
			clear(reports)
			reports[last.ID] = &report{CallerInfo: callerInfo{ClusterVersion: 2}}
		}, 2},
	} {
		m, reports := createMap(3), reportMap{}
		for _, node := range m.Nodes {
			reports[node.ID] = &report{CallerInfo: callerInfo{Identity: node.Identity, SupportedVersion: 2}}
		}
		testCase.change(&m.Nodes[2], reports)
		require.Equal(t, testCase.expected, computeClusterVersion(m, reports), name)
	}
}

// A leader proposes entries of its own cluster version, which stop a member that supports only version 1.
func TestService_winsNoElectionBeforeItHasCheckedPeerReleases(t *testing.T) {
	t.Parallel()
	services, _ := startEmptyNodes(t, plan.ReplicationFactor, false)
	var nodes []plan.Node
	for _, s := range services {
		require.NoError(t, s.Close()) // Raft continues, and checkPeerReleases never succeeds.
		nodes = append(nodes, plan.NewNode(s.Identity))
	}
	for _, s := range services {
		_, err := s.handlePrepareMap(t.Context(), plan.NewMap("test", nodes, 0))
		require.NoError(t, err)
		require.NoError(t, s.activatePreparedMap("test"))
		require.True(t, s.Directory.MayRunBesideFirstRelease())
	}
	leadsAboveVersion1 := func(s *Service) bool {
		_, _, err := s.getLedGroup(model.SystemShard)
		return err == nil && s.Directory.GetClusterVersion() > model.ClusterVersion1
	}
	hasLeader := func() bool { return slices.ContainsFunc(services, leadsAboveVersion1) }
	require.Never(t, hasLeader, 3*time.Second, 10*time.Millisecond)
	require.NoError(t, services[0].checkPeerReleases(t.Context()))
	require.Eventually(t, hasLeader, time.Minute, 10*time.Millisecond)
}
