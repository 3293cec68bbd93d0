package owner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

func TestPush_copyIsNeitherAppliedAgainNorReportedAsRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for name, idempotency := range map[string]*model.Idempotency{"a/git": nil, "a/rest": {Key: [16]byte{1}}} {
		target := n.createTarget(name)
		target.TokenID = model.NewTokenID(1)
		base := n.pushCommit(target, object.ID{})
		requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target, ForPush: true})
		request := newPushCall(target, base, 0).Request
		request.FollowsAdvertisement, request.Idempotency = idempotency == nil, idempotency
		sendPush := func(request shardapi.PushRequest) string {
			return string(requireCall(n, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}).Result)
		}
		require.Empty(t, sendPush(request))
		require.Contains(t, sendPush(request), protocol.PossibleCopyReason)

		other, update := shardapi.Target{Name: name}, request.Updates[0]
		require.Empty(t, sendPush(shardapi.PushRequest{Target: other, Updates: []model.RefUpdate{{Name: update.Name, Old: update.New, New: base}}}))
		requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: other, ForPush: true})
		require.Contains(t, sendPush(request), protocol.PossibleCopyReason)
		require.Equal(t, base, n.readTip(target))
	}
}

func newBatch(requests ...shardapi.PushRequest) (batch []*push.QueuedWrite) {
	for _, request := range requests {
		call := &shardapi.PushCall{Attempt: newAttempt(), Request: request}
		batch = append(batch, &push.QueuedWrite{Call: call, Mutation: actorapi.Mutation{Updates: request.Updates, Pack: request.Pack, Pusher: &model.Pusher{Token: request.Target.TokenID}}})
	}
	return batch
}

// runWrites decides writes in the batches that the queue would form.
func (l leader) runWrites(id model.RepoID, writes []*push.QueuedWrite) {
	for len(writes) > 0 {
		count := push.CountBatchWrites(writes)
		l.asPush().State.RunBatch(id, writes[:count])
		writes = writes[count:]
	}
}

// Each queue has a push, its reversal by another client, and a copy of the push.
func TestPush_copyInTheBatchOfItsOriginalIsNotApplied(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for name, idempotency := range map[string]*model.Idempotency{"a/git": nil, "a/rest": {Key: [16]byte{1}}} {
		target := n.createTarget(name)
		base := n.pushCommit(target, object.ID{})
		original := newPushCall(target, base, 0).Request
		original.FollowsAdvertisement, original.Idempotency = idempotency == nil, idempotency
		update := original.Updates[0]
		reversal := shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{{Name: update.Name, Old: update.New, New: base}}}
		batch := newBatch(original, reversal, original)
		n.waitForLeader(1).runWrites(target.ID, batch)
		require.Empty(t, batch[0].Response.Result)
		require.Empty(t, batch[1].Response.Result)
		require.Contains(t, string(batch[2].Response.Result), protocol.PossibleCopyReason)
		require.Equal(t, base, n.readTip(target))
	}
}

func TestPush_isNotAppliedIfTheSearchForItsOriginalFails(t *testing.T) {
	t.Parallel()
	write := &push.QueuedWrite{Call: newPushCall(shardapi.Target{}, object.ID{}, 0)}
	write.Call.Request.FollowsAdvertisement = true
	withoutEvents := &model.Repository{State: model.RepoState{ID: model.NewRepoID(1), Seq: 2, FirstRewindSeq: 1}}
	require.Empty(t, startSingleOwner(t).waitForLeader(1).asPush().DropCopies(withoutEvents, []*push.QueuedWrite{write}))
	require.Error(t, write.Err)
}

func TestPush_copyOfAnyAtomicPushIsRecognizedAfterAFetchByItsToken(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	for _, updateCount := range []int{1, largeUpdateCount + 1} {
		target := n.createTarget(fmt.Sprint("a/", updateCount))
		tip := n.pushCommit(target, object.ID{})
		request := shardapi.PushRequest{Target: target, Atomic: true, FollowsAdvertisement: true}
		for index := range updateCount {
			request.Updates = append(request.Updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", index), New: tip})
		}
		sendPush := func(request shardapi.PushRequest) string {
			return string(requireCall(n, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}).Result)
		}
		require.Empty(t, sendPush(request))
		require.Empty(t, sendPush(shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{{Name: request.Updates[0].Name, Old: tip}}}))
		requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target})
		require.Contains(t, sendPush(request), protocol.PossibleCopyReason)
	}
}

// gitPusher sends the calls of a Git client with one token.
type gitPusher struct {
	node   *testNode
	target shardapi.Target
}

func (p gitPusher) sendPush(request shardapi.PushRequest) (result string) {
	request.Target, request.FollowsAdvertisement = p.target, true
	return string(requireCall(p.node, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}).Result)
}

func newTagUpdates(prefix string, count int, id object.ID) (updates []model.RefUpdate) {
	for index := range count {
		updates = append(updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", prefix, index), New: id})
	}
	return updates
}

func TestPush_copyWhosePackNoLongerUnpacksIsNotReportedAsRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	original := newPushCall(p.target, n.pushCommit(p.target, object.ID{}), 0).Request
	// The truncation stands for the collection of a delta base. The actor reads a pack only for an update that is not stale.
	invalid := original
	invalid.Pack = original.Pack[:len(original.Pack)-1]
	invalid.Updates = append(newTagUpdates("", 1, original.Updates[0].New), original.Updates...)
	require.NotContains(t, p.sendPush(invalid), protocol.PossibleCopyReason)
	require.Empty(t, p.sendPush(original))
	require.Contains(t, p.sendPush(invalid), protocol.PossibleCopyReason)
}

func TestPush_copyIsNotAppliedAfterManyUpdatesAndTheFirstRewind(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	for _, isLanding := range []bool{false, true} {
		p := gitPusher{n, n.createTarget(fmt.Sprint("a/", isLanding))}
		base := n.pushCommit(p.target, object.ID{})
		commit := newPushCall(p.target, base, 0).Request
		update := commit.Updates[0]
		if isLanding {
			commit.Updates = []model.RefUpdate{{Name: "refs/land/main", New: update.New}}
		}
		request := p.beginCommand(false, commit.Updates...)
		request.Pack = commit.Pack
		p.sendPush(request)
		p.requireCommand(newTagUpdates("before", largeUpdateCount, base)...)
		p.requireCommand(invertUpdates([]model.RefUpdate{update})...)
		p.requireCommand(newTagUpdates("after", largeUpdateCount, base)...)
		p.requireCopy(request)
	}
}

func TestPush_newPushSucceedsAcrossTheFirstRewind(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	p.requireCommand(newTagUpdates("", 2*largeUpdateCount+1, base)...)
	request := p.beginCommand(true, newTagUpdates("new", 1, base)...)
	p.requireCommand(model.RefUpdate{Name: "refs/tags/0", Old: base})
	require.Empty(t, p.sendPush(request))
}

func TestPush_copyIsNotAppliedInTheBatchOfTheFirstRewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	original := newPushCall(p.target, base, 0).Request
	original.FollowsAdvertisement = true
	require.Empty(t, p.sendPush(original))
	writes := newBatch(shardapi.PushRequest{Target: p.target, Updates: invertUpdates(original.Updates)}, original)
	n.waitForLeader(1).runWrites(p.target.ID, writes)
	require.Equal(t, base, n.readTip(p.target))
	require.Contains(t, string(writes[1].Response.Result), protocol.PossibleCopyReason)
}
