package placement

import (
	"testing"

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

func TestCheckPeerVersion_refusesOnlyPeersOfThisClusterBelowTheMinimum(t *testing.T) {
	for name, testCase := range map[string]struct {
		peer          callerInfo
		expectedError string
	}{
		"first release":   {callerInfo{ClusterID: "own"}, "supports only cluster version 1"},
		"empty old node":  {callerInfo{ClusterVersion: 3, SupportedVersion: 4}, "supports only cluster version 4"},
		"before the rise": {callerInfo{ClusterID: "own", ClusterVersion: 4, SupportedVersion: 5}, "runs at cluster version 4"},
		"after the rise":  {callerInfo{ClusterID: "own", ClusterVersion: 5, SupportedVersion: 5}, ""},
		"empty node":      {callerInfo{ClusterVersion: 4, SupportedVersion: 5}, ""},
		"another cluster": {callerInfo{ClusterID: "other", ClusterVersion: 3, SupportedVersion: 3}, ""},
	} {
		if err := checkPeerVersion(&testCase.peer, "own"); testCase.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, name)
		}
	}
}
