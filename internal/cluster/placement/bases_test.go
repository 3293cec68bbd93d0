package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

func TestDirectory_KeepsBase_needsTheFormerNodeTheEpochAndALimitedAge(t *testing.T) {
	d := &Directory{self: 1}
	d.view.Store(&mapView{Map: &plan.Map{Shards: []plan.Shard{{Former: 2}, {Former: 1}}}})
	require.False(t, d.KeepsBase(0, 0))
	require.False(t, d.KeepsBase(2, 0))
	require.False(t, d.KeepsBase(1, 1))
	require.True(t, d.KeepsBase(1, 0))
	d.baseTimes.Store(model.ShardID(1), time.Now().Add(-maxBaseAge))
	require.False(t, d.KeepsBase(1, 0))
}

func TestService_IsMoveWaiting_ignoresTheOldReplicaOfAReturningNode(t *testing.T) {
	s, leaderless := &Service{self: 1}, multiraft.Status{IsVoter: true}
	require.True(t, s.isMoveWaiting(&plan.Shard{Replicas: []model.NodeID{1, 2, 3}, Joining: []model.NodeID{3}}, leaderless))
	require.False(t, s.isMoveWaiting(&plan.Shard{Replicas: []model.NodeID{1, 2, 3}, Joining: []model.NodeID{1}}, leaderless))
	require.False(t, s.isMoveWaiting(&plan.Shard{Replicas: []model.NodeID{2, 3, 4}, Joining: []model.NodeID{4}}, leaderless))
}
