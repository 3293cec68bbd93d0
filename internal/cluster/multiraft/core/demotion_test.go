package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestDemotion_sendsLivenessQueriesFromClusterVersion4(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.ClusterVersion3, model.ClusterVersion4} {
		g, leader, silent, third := startThreeVoters(t)
		g.clusterVersion, leader.failsDials = version, true
		g.blockLinks(leader, silent)
		g.runTicks(2 * idleTicks)
		require.Equal(t, version == model.ClusterVersion4, leader.node.getPeer(silent.id).livenessReporter == third.id, "version %d", version)
	}
}
