package placement

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// fixedCapacity knows of at most one slow node, whose successor is the last replica.
type fixedCapacity struct{ slowNode atomic.Uint64 }

func (*fixedCapacity) Run(context.Context) {}

func (*fixedCapacity) IsWithdrawn() bool { return false }

func (c *fixedCapacity) AcceptsLeadership(node model.NodeID, _ model.ShardID) bool {
	return uint64(node) != c.slowNode.Load()
}

func (*fixedCapacity) SelectSuccessor(_ model.ShardID, replicas []model.NodeID) model.NodeID {
	return replicas[len(replicas)-1]
}

func TestService_movesLeadershipOffSlowNodeAndBack(t *testing.T) {
	t.Parallel()
	for _, id := range []model.ShardID{model.SystemShard, 1} {
		t.Run(fmt.Sprint("shard ", id), func(t *testing.T) {
			t.Parallel()
			moveLeadershipOffSlowNodeAndBack(t, id)
		})
	}
}

func moveLeadershipOffSlowNodeAndBack(t *testing.T, id model.ShardID) {
	services := startShards(t, 1)
	shard := &services[0].getMap().Shards[id]
	slices.SortFunc(services, func(a, b *Service) int {
		return slices.Index(shard.Replicas, a.self) - slices.Index(shard.Replicas, b.self)
	})
	preferred, second, last := services[0], services[1], services[2]
	setSlowNode := func(s *Service, node model.NodeID) { s.capacity.(*fixedCapacity).slowNode.Store(uint64(node)) }
	waitUntilLeads := func(s *Service, retry func()) {
		t.Helper()
		require.Eventually(t, func() bool { retry(); return isServingLeader(s.Host.GetGroup(id)) }, 2*time.Minute, 5*time.Millisecond)
	}
	waitUntilLeads(preferred, func() {})

	setSlowNode(preferred, preferred.self)
	waitUntilLeads(last, func() { preferred.releaseLeaderships(t.Context()); second.releaseLeaderships(t.Context()) })
	require.Eventually(t, func() bool {
		request := last.newReplicaRequest(id)
		request.WillLead, request.IsOptional = true, true
		_, optionalErr := preferred.handlePrepareReplica(t.Context(), request)
		request.IsOptional = false
		_, requiredErr := preferred.handlePrepareReplica(t.Context(), request)
		require.Error(t, optionalErr, "a leader that has not heard of the slow node")
		return requiredErr == nil
	}, time.Minute, 5*time.Millisecond)

	require.False(t, last.isTransferPostponed(shard, preferred.self))
	setSlowNode(last, preferred.self)
	require.True(t, last.isTransferPostponed(shard, preferred.self))
	require.True(t, last.isTransferPostponed(shard, second.self), "the shard would move twice")

	setSlowNode(preferred, 0)
	setSlowNode(last, 0)
	waitUntilLeads(preferred, func() {})
}
