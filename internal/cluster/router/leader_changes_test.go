package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

func TestRouter_ApplyLeaderChanges_keepsTheLeaderOfTheLatestTerm(t *testing.T) {
	router := startGatewayRouter(t)
	applyChange := func(source, leader model.NodeID, term uint64) {
		router.applyLeaderChanges(source, &model.LeaderChanges{Cursor: 100 + term, Changes: []model.LeaderChange{{Shard: 1, Leader: leader, Term: term}}})
	}
	getFirstNode := func(duringCall func()) (first model.NodeID) {
		require.NoError(t, router.tryLeader(t.Context(), func(int) model.ShardID { return 1 }, func(_ model.ShardID, node model.NodeID) error {
			first = node
			duringCall()
			return nil
		}))
		return first
	}
	require.EqualValues(t, 1, getFirstNode(func() { applyChange(2, 2, 6) }))
	require.EqualValues(t, 2, getFirstNode(func() { applyChange(1, 1, 5) }), "a late response of the former leader")
	require.EqualValues(t, 2, getFirstNode(func() {}), "an earlier term")
	require.Equal(t, []uint64{105, 106, shardapi.InitialLeaderCursor}, []uint64{router.getLeaderCursor(1), router.getLeaderCursor(2), router.getLeaderCursor(3)})
}
