package owner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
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

func newBatch(requests ...shardapi.PushRequest) (batch []*queuedWrite) {
	for _, request := range requests {
		call := &shardapi.PushCall{Attempt: newAttempt(), Request: request}
		batch = append(batch, &queuedWrite{call: call, mutation: actorapi.Mutation{Updates: request.Updates, Pack: request.Pack}})
	}
	return batch
}

// Each batch has a push, its reversal by another client, and a copy of the push.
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
		require.NoError(t, n.waitForLeader(1).commitBatch(target.ID, batch))
		require.Empty(t, batch[0].response.Result)
		require.Empty(t, batch[1].response.Result)
		require.Contains(t, string(batch[2].response.Result), protocol.PossibleCopyReason)
		require.Equal(t, base, n.readTip(target))
	}
}

func TestPush_isNotAppliedIfTheSearchForItsOriginalFails(t *testing.T) {
	t.Parallel()
	write := &queuedWrite{call: newPushCall(shardapi.Target{}, object.ID{}, 0)}
	write.call.Request.FollowsAdvertisement = true
	withoutEvents := &model.RepoState{ID: model.NewRepoID(1), Seq: 2}
	require.Empty(t, startSingleOwner(t).waitForLeader(1).dropCopies(withoutEvents, []*queuedWrite{write}))
	require.Error(t, write.err)
}

func TestPush_copyOfAnyAtomicPushIsRecognizedAfterAFetchByItsToken(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for _, updateCount := range []int{1, maxHistoryLength + 1} {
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

func (p gitPusher) requestAdvertisement() (allowsMarker bool) {
	return requireCall(p.node, shardapi.Advertise, &shardapi.AdvertiseCall{Target: p.target, ForPush: true}).Advertisement.AllowsMarker
}

func (p gitPusher) sendPush(request shardapi.PushRequest) (result string) {
	request.Target, request.FollowsAdvertisement = p.target, !protocol.IsLanding(request.Updates[0])
	return string(requireCall(p.node, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}).Result)
}

func (p gitPusher) pushUpdates(updates ...model.RefUpdate) {
	require.Empty(p.node.t, p.sendPush(shardapi.PushRequest{Updates: updates, HasMarker: p.requestAdvertisement()}))
}

func newTagUpdates(prefix string, count int, id object.ID) (updates []model.RefUpdate) {
	for index := range count {
		updates = append(updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", prefix, index), New: id})
	}
	return updates
}

func TestPush_copyWithMarkerIsNeverAppliedAgain(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	// The counts are those of unrelated updates before and after the rewind.
	for index, counts := range [][2]int{{1, 1}, {maxHistoryLength, 1}, {1, maxHistoryLength}} {
		for _, isLanding := range []bool{false, true} {
			p := gitPusher{n, n.createTarget(fmt.Sprint("a/", index, "-", isLanding))}
			base := n.pushCommit(p.target, object.ID{})
			request := newPushCall(p.target, base, 0).Request
			update := request.Updates[0]
			if isLanding {
				request.Updates = []model.RefUpdate{{Name: "refs/land/main", New: update.New}}
			}
			request.HasMarker = p.requestAdvertisement()
			require.True(t, request.HasMarker)
			p.sendPush(request)
			p.pushUpdates(newTagUpdates("before", counts[0], base)...)
			p.pushUpdates(model.RefUpdate{Name: update.Name, Old: update.New, New: base})
			p.pushUpdates(newTagUpdates("after", counts[1], base)...)
			p.pushUpdates(model.RefUpdate{Name: "refs/tags/after0", Old: base})
			require.False(t, p.requestAdvertisement())
			require.Contains(t, p.sendPush(request), protocol.PossibleCopyReason, "%v, %t", counts, isLanding)
			require.Equal(t, base, n.readTip(p.target))
		}
	}
}

func TestPush_withMarkerSucceedsAcrossARewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	p.pushUpdates(newTagUpdates("", maxHistoryLength, base)...)
	request := newPushCall(p.target, base, 0).Request
	request.HasMarker = p.requestAdvertisement()
	p.pushUpdates(model.RefUpdate{Name: "refs/tags/0", Old: base})
	require.Empty(t, p.sendPush(request))
	require.False(t, p.requestAdvertisement())
}

func TestPush_forwardedRepetitionNeedsAnUnusedAdvertisement(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	request := newPushCall(p.target, base, 0).Request
	request.IsForwarded = true
	p.requestAdvertisement() // No push follows this one.
	p.requestAdvertisement()
	require.Empty(t, p.sendPush(request))
	p.pushUpdates(model.RefUpdate{Name: request.Updates[0].Name, Old: request.Updates[0].New, New: base})
	p.pushUpdates(newTagUpdates("", 1, base)...)
	require.Contains(t, p.sendPush(request), protocol.PossibleCopyReason)
	p.requestAdvertisement()
	require.Empty(t, p.sendPush(request))
}

func TestPush_copyWithMarkerIsNotAppliedInTheBatchOfTheFirstRewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	original := newPushCall(p.target, base, 0).Request
	original.FollowsAdvertisement, original.HasMarker = true, p.requestAdvertisement()
	require.Empty(t, p.sendPush(original))
	p.pushUpdates(newTagUpdates("", maxHistoryLength, base)...)
	update := original.Updates[0]
	batch := newBatch(shardapi.PushRequest{Target: p.target, Updates: []model.RefUpdate{{Name: update.Name, Old: update.New, New: base}}}, original)
	require.NoError(t, n.waitForLeader(1).commitBatch(p.target.ID, batch))
	require.Equal(t, base, n.readTip(p.target))
	require.Contains(t, string(batch[1].response.Result), protocol.PossibleCopyReason)
}

func TestPush_copyWhosePackNoLongerUnpacksIsNotReportedAsRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	original := newPushCall(p.target, n.pushCommit(p.target, object.ID{}), 0).Request
	original.HasMarker = p.requestAdvertisement()
	// The truncation stands for the collection of a delta base. The actor reads a pack only for an update that is not stale.
	invalid := original
	invalid.Pack = original.Pack[:len(original.Pack)-1]
	invalid.Updates = append(newTagUpdates("", 1, original.Updates[0].New), original.Updates...)
	require.NotContains(t, p.sendPush(invalid), protocol.PossibleCopyReason)
	require.Empty(t, p.sendPush(original))
	require.Contains(t, p.sendPush(invalid), protocol.PossibleCopyReason)
}

// A former owner has advertised the marker. Its successor would not record a rewind before it learns of the version too.
func TestPush_withMarkerWaitsUntilItsOwnerRecordsRewinds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.isAtVersion2.Store(true)
	n := c.startNode(1)
	n.waitForLeader(1)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	require.False(t, p.requestAdvertisement())
	call := newPushCall(p.target, base, 0)
	call.Request.HasMarker, call.Request.FollowsAdvertisement = true, true
	_, err := n.waitForLeader(1).commitPush(t.Context(), call)
	require.Equal(t, status.Unavailable, status.GetCode(err))
	require.Equal(t, base, n.readTip(p.target))

	c.isAtVersion2.Store(false)
	require.Empty(t, p.sendPush(call.Request))
}
