package owner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// beginCommand requests an advertisement and follows its redirect as git does. It returns the push of updates that follows.
func (p gitPusher) beginCommand(isForwarded bool, updates ...model.RefUpdate) shardapi.PushRequest {
	call := &shardapi.AdvertiseCall{Target: p.target, ForPush: true, Client: shardapi.PushClient{IsForwarded: isForwarded}}
	advertisement := requireCall(p.node, shardapi.Advertise, call).Advertisement
	request := shardapi.PushRequest{Updates: updates, MayBeResent: isForwarded}
	if advertisement.NeedsStamp {
		request.Stamp = advertisement.Stamp
	}
	if !isForwarded {
		request.ConnectionStamp = advertisement.Stamp
	}
	return request
}

// resend returns request as it arrives on a new connection.
func resend(request shardapi.PushRequest) shardapi.PushRequest {
	request.ConnectionStamp, request.MayBeResent = model.PushStamp{}, true
	return request
}

func (p gitPusher) requireCommand(updates ...model.RefUpdate) {
	p.node.t.Helper()
	require.Empty(p.node.t, p.sendPush(p.beginCommand(false, updates...)))
}

func (p gitPusher) requireCopy(request shardapi.PushRequest) {
	p.node.t.Helper()
	seq := p.node.getState(p.target).Seq
	for _, transmission := range []shardapi.PushRequest{request, resend(request)} {
		require.Contains(p.node.t, p.sendPush(transmission), protocol.PossibleCopyReason)
	}
	// A compaction also advances the sequence number, but updates no ref.
	repository := requireCall(p.node, shardapi.Get, &p.target)
	state := p.node.waitForLeader(repository.State.ID.Shard()).asPush().NewDedupState(p.node.t.Context(), repository, p.target.TokenID)
	for seq < state.Seq {
		events, lastSeq, err := state.ReadEvents(seq, state.Seq)
		require.NoError(p.node.t, err)
		for _, event := range events {
			require.Empty(p.node.t, event.Updates)
		}
		seq = lastSeq
	}
}

func (p gitPusher) withNewToken() gitPusher {
	p.target.TokenID = model.NewTokenID(1)
	return p
}

// largeUpdateCount is half of what a cached history holds.
const largeUpdateCount = 12_288

// createRewoundRepository returns a pusher and the tip of a repository that has had a rewind.
func createRewoundRepository(n *testNode, name string) (gitPusher, object.ID) {
	p := gitPusher{n, n.createTarget(name)}
	tip := n.pushCommit(p.target, object.ID{})
	updates := newTagUpdates("earlier", 1, tip)
	p.requireCommand(updates...)
	p.requireCommand(invertUpdates(updates)...)
	return p.withNewToken(), tip
}

func invertUpdates(updates []model.RefUpdate) (inverted []model.RefUpdate) {
	for _, update := range updates {
		inverted = append(inverted, model.RefUpdate{Name: update.Name, Old: update.New, New: update.Old})
	}
	return inverted
}

// Each client has its own token, and resends only before its next command.
func TestPush_randomCommandsAreDecidedOnceAcrossFailovers(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		target := owner.createTarget(fmt.Sprint("a/", seed))
		first := owner.pushCommit(target, object.ID{})
		values, refs := []object.ID{{}, first, owner.pushCommit(target, first)}, map[string]object.ID{}
		var clients [3]struct {
			token             model.TokenID
			request           shardapi.PushRequest
			isSent, isApplied bool
		}
		for index := range clients {
			clients[index].token, clients[index].isSent = model.NewTokenID(1), true
		}
		for stepIndex := range 150 {
			if random.IntN(25) == 0 {
				follower.takeLeadership(owner)
				owner, follower = follower, owner
			}
			client := &clients[random.IntN(len(clients))]
			target.TokenID = client.token
			p := gitPusher{owner, target}
			switch {
			case !client.isSent && random.IntN(8) > 0:
				client.isSent = true
				client.isApplied = !slices.ContainsFunc(client.request.Updates, func(update model.RefUpdate) bool { return refs[update.Name] != update.Old })
				result := p.sendPush(client.request)
				require.NotContains(t, result, protocol.PossibleCopyReason, "seed %d, step %d", seed, stepIndex)
				require.Equal(t, client.isApplied, result == "", "seed %d, step %d", seed, stepIndex)
				for _, update := range client.request.Updates {
					if client.isApplied {
						refs[update.Name] = update.New
					}
				}
			case client.isApplied && random.IntN(3) > 0:
				p.requireCopy(client.request)
			default:
				var updates []model.RefUpdate
				for _, ref := range random.Perm(2)[:1+random.IntN(2)] {
					name := fmt.Sprint("refs/tags/", ref)
					value := values[(slices.Index(values, refs[name])+1+random.IntN(2))%len(values)]
					updates = append(updates, model.RefUpdate{Name: name, Old: refs[name], New: value})
				}
				client.request, client.isSent, client.isApplied = p.beginCommand(random.IntN(2) == 0, updates...), false, false
				client.request.Atomic = true
			}
		}
	}
}

func TestPush_copyIsRecognizedBeyondTheCachedHistory(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	for index, counts := range []struct{ pushed, before, after int }{{1, largeUpdateCount, largeUpdateCount}, {3000, 1, 1}} {
		for _, isForwarded := range []bool{false, true} {
			p, tip := createRewoundRepository(owner, fmt.Sprint("a/", index, "-", isForwarded))
			other := p.withNewToken()
			request := p.beginCommand(isForwarded, newTagUpdates("", counts.pushed, tip)...)
			request.Atomic = true
			require.Empty(t, p.sendPush(request))
			other.requireCommand(newTagUpdates("before", counts.before, tip)...)
			other.requireCommand(invertUpdates(request.Updates)...)
			other.requireCommand(newTagUpdates("after", counts.after, tip)...)
			p.requireCopy(request)
			follower.takeLeadership(owner)
			owner, follower, p.node = follower, owner, follower
			p.requireCopy(request)
			p.requireCommand(request.Updates...)
		}
	}
}

func TestPush_copyDoesNotUseALaterAdvertisementOfItsToken(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for _, isForwarded := range []bool{false, true} {
		p, tip := createRewoundRepository(n, fmt.Sprint("a/", isForwarded))
		request := p.beginCommand(isForwarded, newTagUpdates("", 1, tip)...)
		require.Empty(t, p.sendPush(request))
		p.requireCommand(invertUpdates(request.Updates)...)
		p.requireCommand(newTagUpdates("other", 1, tip)...)
		repetition := p.beginCommand(isForwarded, request.Updates...)
		p.requireCopy(request)
		require.Empty(t, p.sendPush(repetition))
	}
}

func TestPush_copyDoesNotReachTheNextRepositoryOfItsName(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p := gitPusher{owner, shardapi.Target{Name: owner.createTarget("a/b").Name}}
	original := newPushCall(p.target, object.ID{}, 0).Request
	request := p.beginCommand(true, original.Updates...)
	request.Pack = original.Pack
	require.Empty(t, p.sendPush(request))
	requireCommand(t, owner.waitForLeader(1), catalog.Command{Delete: &owner.getState(p.target).ID})
	owner.createTarget(p.target.Name)
	p.requireCopy(request)
	follower.takeLeadership(owner)
	p.node = follower
	p.requireCopy(request)

	repetition := p.beginCommand(false, original.Updates...)
	repetition.Pack = original.Pack
	owner.takeLeadership(follower)
	p.node = owner
	require.Empty(t, p.sendPush(repetition))
}

// newLanding returns a push that lands a new child of parent on main, and makes updates.
func (p gitPusher) newLanding(parent object.ID, updates ...model.RefUpdate) shardapi.PushRequest {
	commit := newPushCall(p.target, parent, 0).Request
	request := p.beginCommand(true, append(updates, model.RefUpdate{Name: "refs/land/main", New: commit.Updates[0].New})...)
	request.Pack = commit.Pack
	return request
}

func TestPush_copyOfAnAtomicLandingIsNeitherAppliedNorRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	tags := newTagUpdates("", 1, tip)
	request := p.newLanding(tip, tags...)
	request.Atomic = true
	p.sendPush(request)
	require.Equal(t, request.Updates[1].New, n.readTip(p.target))
	p.requireCopy(request)
	p.withNewToken().requireCommand(invertUpdates(tags)...)
	p.requireCopy(request)
}

func TestPush_copyOfALandingWhosePackFailsIsNotRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.newLanding(tip)
	invalid := request
	invalid.Pack = request.Pack[:len(request.Pack)-1] // The truncation stands for the collection of a delta base.
	p.sendPush(request)
	p.requireCopy(invalid)
}

func TestPush_newLandingSucceedsAfterARewindOfItsToken(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p, tip := createRewoundRepository(owner, "a/b")
	var landings []shardapi.PushRequest
	for range 24 {
		landings = append(landings, p.newLanding(tip))
	}
	for index, landing := range landings {
		if index == len(landings)-1 {
			landing = p.newLanding(tip)
			follower.takeLeadership(owner)
			p.node = follower
		}
		p.sendPush(landing)
		require.Equal(t, landing.Updates[0].New, p.node.readTip(p.target), index)
		p.requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: landing.Updates[0].New, New: tip})
	}
}

// A proxy's copy has overtaken the original, which arrives once the ref has its old id again.
func TestPush_isNotAppliedAfterItsCopyWasRejected(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	request, other := p.beginCommand(true, newTagUpdates("", 1, tip)...), p.withNewToken()
	other.requireCommand(request.Updates...)
	require.Contains(t, p.sendPush(request), protocol.StaleReason)
	other.requireCommand(invertUpdates(request.Updates)...)
	p.requireCopy(request)
	require.Empty(t, p.sendPush(p.beginCommand(true, request.Updates...)))
}

func TestPush_repetitionIsAppliedAfterThePushOfAnEarlierCommandOfItsToken(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	other := p.beginCommand(true, newTagUpdates("other", 1, tip)...)
	var original shardapi.PushRequest
	for index, prefix := range []string{"lock", "second-lock"} {
		request := p.beginCommand(true, newTagUpdates(prefix, 1, tip)...)
		require.Empty(t, p.sendPush(request))
		p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
		if index == 0 {
			original = request
		}
	}
	repetition := p.beginCommand(true, original.Updates...)
	require.Empty(t, p.sendPush(other))
	p.requireCopy(original)
	require.Empty(t, p.sendPush(repetition))
}

// The owner would have received the same requests from a dry run, a push, and the copy of that push.
func TestPush_loserOfAnIdenticalUpdateWithTheSameTokenIsRejected(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	loser := p.beginCommand(false, newTagUpdates("", 1, tip)...)
	p.requireCommand(loser.Updates...)
	result := p.sendPush(loser)
	require.NotEmpty(t, result)
	knownbug.ExpectFailure(t, "the loser of identical updates with one token gets an unknown outcome", func(t require.TestingT) {
		require.Contains(t, result, protocol.StaleReason)
	})
}

func TestPush_copyKeepsItsAnswerIfItsBatchExceedsTheQuota(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	call := newPushCall(target, object.ID{}, 0)
	call.Request.Idempotency = &model.Idempotency{Key: [16]byte{1}}
	require.Empty(t, requireCall(n, shardapi.Push, call).Result)
	l, id := n.waitForLeader(1), n.getState(target).ID
	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: id, Settings: model.RepoSettings{MaxBytes: new(int64(1))}}})
	excessive := newPushCall(target, call.Request.Updates[0].New, 0).Request
	excessive.Idempotency = &model.Idempotency{Key: [16]byte{2}}
	batch := newBatch(call.Request, excessive, excessive)
	l.runWrites(id, batch)
	require.NoError(t, batch[0].Err)
	require.Contains(t, string(batch[0].Response.Result), protocol.PossibleCopyReason)
	for _, write := range batch[1:] {
		require.Equal(t, status.LimitExceeded, status.GetCode(write.Err))
	}
}

func TestPush_partlyRejectedIsReportedAfterTheDeletionOfItsRepository(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.beginCommand(false, append(newTagUpdates("", 1, tip), model.RefUpdate{Name: "refs/heads/main", New: tip})...)
	request.Target, request.FollowsAdvertisement = p.target, true
	l, id, batch := n.waitForLeader(1), n.getState(p.target).ID, newBatch(request)
	l.asPush().State.RunBatch(id, batch)
	requireCommand(t, l, catalog.Command{Delete: &id})
	response, err := l.asPush().FinishPush(t.Context(), batch[0], batch[0].Response, batch[0].Err)
	require.NoError(t, err)
	require.Contains(t, string(response.Result), protocol.StaleReason)
}

func TestPush_repeatedFailureOfALandingIsRejectedAgain(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	tip := n.pushCommit(p.target, object.ID{})
	unrelated := p.newLanding(object.ID{})
	for _, isForwarded := range []bool{true, false, true} {
		request := p.beginCommand(isForwarded, unrelated.Updates...)
		request.Pack = unrelated.Pack
		require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
		require.Equal(t, tip, n.readTip(p.target))
		tip = n.pushCommit(p.target, tip)
	}
}

func TestPush_thirdCopyOfALandingIsNotAppliedAfterARewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.newLanding(tip)
	for range 2 {
		require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
	}
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: request.Updates[0].New, New: tip})
	p.requireCopy(request)
}

// inlineContext records the call of transport.EndInline.
type inlineContext struct {
	context.Context
	hasEnded atomic.Bool
}

func (c *inlineContext) Done() <-chan struct{} {
	c.hasEnded.Store(true)
	return c.Context.Done()
}

func TestPush_copyIsNotAppliedAfterADryRunIfTheCachedHistoryLacksItsOriginal(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	request, other := p.beginCommand(true, newTagUpdates("", 1, tip)...), p.withNewToken()
	require.Empty(t, p.sendPush(request))
	other.requireCommand(invertUpdates(request.Updates)...)
	for _, prefix := range []string{"first", "second"} {
		other.requireCommand(newTagUpdates(prefix, largeUpdateCount, tip)...)
		p.beginCommand(true)
		p.requireCopy(request)
	}
}

func TestPush_copyOfALargeAtomicPushIsRecognized(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := shardapi.PushRequest{Updates: newTagUpdates("", largeUpdateCount+1, tip), Atomic: true}
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates[:1])...)
	n.push.Histories.InvalidateAll()
	p.requireCopy(request)
}

// No event or record shows that the token's earlier update of main was no landing of release 06eae7c.
func TestPush_firstForwardedLandingSucceedsIfItsBranchIsRewoundMeanwhile(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	tip := n.pushCommit(p.target, base)
	request := p.newLanding(base)
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: tip, New: base})
	result := p.sendPush(request)
	knownbug.ExpectFailure(t, "behind a proxy, the first landing of a token gets an unknown outcome if its branch is rewound meanwhile", func(t require.TestingT) {
		require.NotContains(t, result, protocol.PossibleCopyReason)
	})
}

// The proxy adds no forwarding header. The invalidation stands for a restart.
func TestPush_unmarkedCopyOfALandingIsNotAppliedAfterARestartAndARewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.newLanding(tip)
	request.MayBeResent = false
	require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
	n.push.Histories.InvalidateAll()
	p.beginCommand(false)
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: request.Updates[0].New, New: tip})
	p.requireCopy(request)
}

func TestPush_copyOfARepeatedLandingSucceeds(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	first := p.newLanding(tip)
	p.sendPush(first)
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: first.Updates[0].New, New: tip})
	repetition := p.beginCommand(true, first.Updates...)
	repetition.Pack = first.Pack
	for range 2 {
		require.NotContains(t, p.sendPush(repetition), protocol.PossibleCopyReason)
		require.Equal(t, first.Updates[0].New, p.node.readTip(p.target))
	}
}

// The invalidation stands for a restart.
func TestPush_copyDoesNotReachTheNextRepositoryAfterARestart(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, shardapi.Target{Name: n.createTarget("a/b").Name}}
	original := newPushCall(p.target, object.ID{}, 0).Request
	request := p.beginCommand(true, original.Updates...)
	request.Pack = original.Pack
	require.Empty(t, p.sendPush(request))
	for range 2 {
		requireCommand(t, n.waitForLeader(1), catalog.Command{Delete: &n.getState(p.target).ID})
		n.createTarget(p.target.Name)
		for range 2 {
			n.push.Histories.InvalidateAll()
			p.requireCopy(request)
			p.beginCommand(true)
			p.requireCopy(request)
		}
	}
	repetition := p.beginCommand(true, original.Updates...)
	repetition.Pack = original.Pack
	require.Empty(t, p.sendPush(repetition))
}

func TestPush_copyDoesNotUseALaterAdvertisementAfterARestart(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.beginCommand(true, newTagUpdates("", 1, tip)...)
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
	n.push.Histories.InvalidateAll()
	repetition := p.beginCommand(true, request.Updates...)
	p.requireCopy(request)
	require.Empty(t, p.sendPush(repetition))
}

func TestPush_copyOfALandingIsNeitherRejectedNorAppliedAfterARestart(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for _, name := range []string{"collected", "rewound"} {
		p, tip := createRewoundRepository(n, "a/"+name)
		request := p.newLanding(tip)
		p.sendPush(request)
		n.push.Histories.InvalidateAll()
		p.beginCommand(true)
		if name == "collected" {
			request.Pack = request.Pack[:len(request.Pack)-1]
		} else {
			p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: request.Updates[0].New, New: tip})
		}
		assert.Contains(t, p.sendPush(request), protocol.PossibleCopyReason, name)
	}
}

func TestPush_newForwardedPushSucceedsAcrossARestart(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	for _, prefix := range []string{"first", "second"} {
		request := p.beginCommand(true, newTagUpdates(prefix, 1, tip)...)
		n.push.Histories.InvalidateAll()
		require.Empty(t, p.sendPush(request))
	}
}

func TestPush_copyDoesNotUseTheAdvertisementOfARejectedPushAfterAFailover(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p, tip := createRewoundRepository(owner, "a/b")
	request := p.beginCommand(true, newTagUpdates("", 1, tip)...)
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
	stale := p.beginCommand(true, model.RefUpdate{Name: "refs/heads/main", New: tip})
	require.Contains(t, p.sendPush(stale), protocol.StaleReason)
	follower.takeLeadership(owner)
	p.node = follower
	p.requireCopy(request)
}

// The acknowledgments that the actor's load needs can arrive on the connection of the call.
func TestAdvertise_doesNotBlockItsConnectionWhileItLoadsTheHistory(t *testing.T) {
	t.Parallel()
	n, ctx := startSingleOwner(t), &inlineContext{Context: t.Context()}
	p, _ := createRewoundRepository(n, "a/b")
	call := &shardapi.AdvertiseCall{Target: p.target, ForPush: true}
	require.NoError(t, n.waitForLeader(1).asPush().StampAdvertisement(ctx, n.getState(p.target).ID, call, new(shardapi.AdvertiseResponse)))
	require.True(t, ctx.hasEnded.Load())
}

func TestAdvertise_needsAStampOnlyForATokenThatCanRepeatAPush(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	other, l := p.withNewToken(), n.waitForLeader(1)
	needsStamp := func(p gitPusher) bool { return !p.beginCommand(false).Stamp.IsZero() }
	lock := newTagUpdates("lock", 1, tip)
	p.requireCommand(lock...)
	require.False(t, needsStamp(p))
	other.requireCommand(invertUpdates(lock)...)
	getIndex := func() uint64 { return queryCatalog(t, l, (*catalog.Catalog).GetAppliedIndex) }
	require.True(t, needsStamp(p))
	require.False(t, needsStamp(other))
	p.requireCommand(lock...)
	require.False(t, needsStamp(p))
	require.True(t, needsStamp(other))

	index := getIndex()
	for range 20 {
		p.beginCommand(true)
	}
	require.Less(t, getIndex(), index+10, "an advertisement has no log entry, but housekeeping may have some")
}

// The quota is raised between the rejection of a copy and the arrival of its original.
func TestPush_isNotAppliedAfterItsCopyExceededTheQuota(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p := gitPusher{owner, owner.createTarget("a/b")}.withNewToken()
	setQuota := func(maxBytes int64) {
		update := &catalog.Update{Repo: p.node.getState(p.target).ID, Settings: model.RepoSettings{MaxBytes: &maxBytes}}
		requireCommand(t, p.node.waitForLeader(1), catalog.Command{Update: update})
	}
	setQuota(1)
	commit := newPushCall(p.target, object.ID{}, 0).Request
	original := p.beginCommand(false, commit.Updates...)
	original.Target, original.Pack, original.FollowsAdvertisement = p.target, commit.Pack, true
	_, err := owner.waitForLeader(1).asPush().CommitPush(t.Context(), &shardapi.PushCall{Attempt: newAttempt(), Request: resend(original)})
	require.Equal(t, status.LimitExceeded, status.GetCode(err))
	follower.takeLeadership(owner)
	p.node = follower
	setQuota(1 << 20)
	repetition := p.beginCommand(false, commit.Updates...)
	repetition.Pack = commit.Pack
	p.requireCopy(original)
	require.Empty(t, p.sendPush(repetition))
}
