package owner

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

// busyPushCount pushes in the write queue make a repository busy, and as many further ones get a batch pack.
const busyPushCount = 64

func newBranchCalls(target shardapi.Target, prefix string, parent object.ID, extraObjectCount int) (calls []*shardapi.PushCall) {
	for index := range busyPushCount {
		call := newPushCall(target, parent, extraObjectCount)
		call.Request.Updates[0].Name, call.Request.Updates[0].Old = fmt.Sprint("refs/heads/", prefix, index), object.ID{}
		calls = append(calls, call)
	}
	return calls
}

// callPushesWithBatchPack queues direct, and behind them the batch pack of batched. It runs beforeDecision,
// unless that is nil, and then returns the outcomes of batched.
func (n *testNode) callPushesWithBatchPack(id model.RepoID, direct, batched []*shardapi.PushCall, beforeDecision func()) []pushOutcome {
	s := n.waitForLeader(id.Shard()).asPush().State
	waitForQueueLength := func(length int) {
		waitUntil(n.t, func() bool {
			s.Writes.Mutex.Lock()
			defer s.Writes.Mutex.Unlock()
			return len(s.Writes.Waiting[id]) == length
		})
	}
	outcomes, blocker := make([]pushOutcome, len(batched)), new(push.QueuedWrite)
	var pushes sync.WaitGroup
	_, err := s.Writes.Submit(id, blocker, func(_ model.RepoID, batch []*push.QueuedWrite) {
		if batch[0] != blocker {
			s.RunBatch(id, batch)
			return
		}
		for _, call := range direct {
			pushes.Go(func() { n.callPush(call) })
		}
		waitForQueueLength(len(direct))
		for index, call := range batched {
			pushes.Go(func() { outcomes[index] = n.callPush(call) })
		}
		if waitForQueueLength(len(direct) + 1); beforeDecision != nil {
			beforeDecision()
		}
	})
	require.NoError(n.t, err)
	pushes.Wait()
	return outcomes
}

// hasCommit asks the actor, so it also finds a commit that no ref reaches.
func (n *testNode) hasCommit(target shardapi.Target, commit object.ID) bool {
	state := n.getState(target)
	response, err := kernel.CallActor(n.t.Context(), n.waitForLeader(state.ID.Shard()).Leader, state.ID, actorapi.SearchObjects, &actorapi.SearchRequest{Repo: *state, IDs: []object.ID{commit}})
	require.NoError(n.t, err)
	return response.IsFound
}

func TestPush_toABusyRepositoryIsStoredInABatchPack(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	base := n.pushCommit(target, object.ID{})
	batched := newBranchCalls(target, "batched", base, 0)
	batched[7].Request.Updates[0].Old = base
	outcomes := n.callPushesWithBatchPack(n.getState(target).ID, newBranchCalls(target, "direct", base, 0), batched, nil)
	for index, outcome := range outcomes {
		var expected pushOutcome
		if index == 7 {
			expected.result.Rejections = []string{protocol.StaleReason}
		}
		require.Equal(t, expected, outcome)
		require.Equal(t, index != 7, n.hasCommit(target, batched[index].Request.Updates[0].New))
	}
}

func TestPush_thatLosesARaceAfterItsValidationFailsAloneAndStoresNothing(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	base := n.pushCommit(target, object.ID{})
	direct, batched := newBranchCalls(target, "direct", base, 0), newBranchCalls(target, "batched", base, 0)
	batched[7].Request.Updates[0].Name = direct[0].Request.Updates[0].Name
	for index, outcome := range n.callPushesWithBatchPack(n.getState(target).ID, direct, batched, nil) {
		require.Empty(t, outcome.code)
		require.Equal(t, index == 7, len(outcome.result.Rejections) > 0)
		require.Equal(t, index != 7, n.hasCommit(target, batched[index].Request.Updates[0].New))
	}
}

func TestPush_isNotCommittedWithABatchPackWhoseSecondHolderHasLeft(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	n, voterWithoutCopy, learner := c.startNode(1), c.startNodeWithoutMethods(2), c.startNode(3)
	l := n.takeLeadership(voterWithoutCopy)
	require.NoError(t, learner.host.Join(1))
	require.NoError(t, l.Group.AddLearner(t.Context(), 3))
	target := n.createTarget("a/b")
	base := n.pushCommit(target, object.ID{})
	id := n.getState(target).ID
	const fileObjectCount = 200 // The batch pack is a file.
	outcomes := n.callPushesWithBatchPack(id, newBranchCalls(target, "direct", base, 0), newBranchCalls(target, "batched", base, fileObjectCount), func() {
		require.NoError(t, l.Group.RemoveReplica(t.Context(), 3))
	})
	require.Equal(t, make([]pushOutcome, busyPushCount), outcomes, "the pushes travel in the log instead")
	require.Empty(t, queryCatalog(t, l, func(c *catalog.Catalog) []model.Extent { return c.ListVisibleExtents(id, 10) }))
}
