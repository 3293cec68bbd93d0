package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

func TestListNewEpochCommits_needsClusterVersion4(t *testing.T) {
	commits := []plan.EpochCommit{{Shard: 1, Term: model.RecoveryEpoch(1).GetFirstTerm()}}
	reports := map[model.NodeID]*report{1: {EpochCommits: commits}}
	require.Empty(t, listNewEpochCommits(&plan.Map{ClusterVersion: model.ClusterVersion3}, reports))
	require.Equal(t, commits, listNewEpochCommits(&plan.Map{ClusterVersion: model.ClusterVersion4}, reports))
}
