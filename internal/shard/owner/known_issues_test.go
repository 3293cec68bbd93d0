package owner

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker/actorapi"
)

// The ten minutes for which a feed keeps surplus events count from the upper bound.
func TestPush_knownIssueDatesItsEventByTheEarlierOfTwoClocks(t *testing.T) {
	t.Parallel()
	n, _ := startWithClockErrors(t, map[model.NodeID]time.Duration{2: -clockError})
	minTime := time.Now().Add(-time.Minute).UnixMilli()
	target := n.createTarget("a/b")
	n.pushCommit(target, object.ID{})
	events := requireCall(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target}).Events
	require.Len(t, events, 1)
	require.GreaterOrEqual(t, events[0].Time+events[0].TimeError, minTime)
	knownbug.ExpectFailure(t, "one of two clocks dates events early", func(t require.TestingT) {
		require.GreaterOrEqual(t, events[0].Time, minTime)
	})
}

func TestPush_knownIssueAppliesACopyOfARejectedPushAfterADay(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request, other := p.beginCommand(true, newTagUpdates("", 1, tip)...), p.withNewToken()
	other.requireCommand(request.Updates...)
	require.Contains(t, p.sendPush(request), protocol.StaleReason)
	other.requireCommand(invertUpdates(request.Updates)...)
	p.requireCopy(request)
	requireCommand(t, n.waitForLeader(1), catalog.Command{Expire: true, Time: time.Now().Add(72 * time.Hour).UnixMilli()})
	n.push.Histories.InvalidateAll()
	result := p.sendPush(request)
	knownbug.ExpectFailure(t, "the copy of a rejected push is applied after its record has expired", func(t require.TestingT) { require.NotEmpty(t, result) })
}

// A restore before cluster version 4 stored no model.TargetList.RestoredAt, and the restored repository has no earlier events.
// So nothing shows which objects of its ancestors a ref had named shortly before the backup.
func TestSetInheritedRetention_knownIssueExpiresLayersAfterARestoreBeforeVersion4(t *testing.T) {
	t.Parallel()
	l, now := startRoutedCluster(t).waitForLeader(1), time.Now()
	restored := addRecord(t, l, model.Repository{CreatedAt: now.UnixMilli(), Origin: new(model.VersionMapping)})
	expired := addRecord(t, l, model.Repository{})
	fork := &model.Repository{State: model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{{Repo: model.NewRepoID(1)}, {Repo: expired}, {Repo: restored}}}}}
	request := &actorapi.StageRequest{ClusterVersion: model.ClusterVersion4}
	waitUntil(t, func() bool {
		l.asGC().SetInheritedRetention(t.Context(), request, fork, ancestorStates{expired: {CreatedAt: 1}}, now.Add(-time.Hour).UnixMilli())
		return !request.FormerTargets[2].IsUnknown // A call has failed otherwise.
	})
	knownbug.ExpectFailure(t, "a restore before cluster version 4 does not renew the retention of inherited objects", func(t require.TestingT) {
		require.Zero(t, request.ExpiredLayerCount)
	})
}

func TestCollection_knownIssueFailsIfAPushMakesGarbageReachableDuringEachAttempt(t *testing.T) {
	t.Parallel()
	const attemptCount = 3
	var pushGarbage atomic.Pointer[func()]
	c := newTestCluster(t, []model.NodeID{1})
	c.retention = time.Hour
	c.stepHook = func(kind kernel.StepKind, _ []byte) (runsStep bool, fault error) {
		// This callback makes one worker call in each attempt, after the version to collect is chosen, and blocks no push.
		if kind == kernel.WorkerStep && bytes.Contains(debug.Stack(), []byte(".attemptCollection.func")) {
			if push := pushGarbage.Swap(nil); push != nil { // The worker call of that push has the same stack.
				(*push)()
				pushGarbage.Store(push)
			}
		}
		return true, nil
	}
	n := c.startNode(1)
	n.waitForLeader(1)
	target, garbage := n.createTarget("a/b"), make(chan object.ID, attemptCount+1)
	tip := n.pushCommit(target, object.ID{})
	for range cap(garbage) {
		rewind := newPushCall(target, object.ID{}, 0)
		rewind.Request.Updates[0].Old = tip
		require.Empty(t, requireCall(n, shardapi.Push, rewind).Result)
		garbage <- tip
		tip = rewind.Request.Updates[0].New
	}
	pushGarbage.Store(new(func() {
		if len(garbage) > 1 {
			commit := <-garbage
			request := shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{{Name: "refs/heads/garbage-" + commit.String(), New: commit}}}
			if response, err := callNode(n, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}); assert.NoError(t, err) {
				assert.Empty(t, response.Result)
			}
		}
	}))
	call := &shardapi.CollectCall{Target: target, IsImmediate: true}
	_, err := callNode(n, shardapi.CollectGarbage, call)
	knownbug.ExpectFailure(t, "a prune gets 503 if pushes keep making its objects reachable", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "reachable again")
	require.Positive(t, requireCall(n, shardapi.CollectGarbage, call).RemovedObjectCount, "a prune without concurrent pushes")
}
