package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestGroup_acceptsAMembershipChangeDirectlyAfterThePreviousOne(t *testing.T) {
	prerequisite.SkipIfShort(t)
	leader, _ := startTestCluster(t, 1).waitForLeader(testShard)
	for range 5000 {
		require.NoError(t, leader.AddLearner(t.Context(), 2))
		require.NoError(t, leader.RemoveReplica(t.Context(), 2))
	}
}
