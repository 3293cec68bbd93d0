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
	"gitfleet/internal/support/status"
)

// beginCommand requests an advertisement as git does, and returns the push of updates that follows it.
func (p gitPusher) beginCommand(isForwarded bool, updates ...model.RefUpdate) shardapi.PushRequest {
	call := &shardapi.AdvertiseCall{Target: p.target, ForPush: true, Client: shardapi.PushClient{IsForwarded: isForwarded, EchoesTag: true}}
	advertisement := requireCall(p.node, shardapi.Advertise, call).Advertisement
	return shardapi.PushRequest{Updates: updates, HasMarker: advertisement.AllowsMarker, Tag: advertisement.Tag, IsForwarded: isForwarded}
}

func (p gitPusher) requireCommand(updates ...model.RefUpdate) {
	p.node.t.Helper()
	require.Empty(p.node.t, p.sendPush(p.beginCommand(false, updates...)))
}

func (p gitPusher) requireCopy(request shardapi.PushRequest) {
	p.node.t.Helper()
	seq := p.node.getState(p.target).Seq
	require.Contains(p.node.t, p.sendPush(request), protocol.PossibleCopyReason)
	require.Equal(p.node.t, seq, p.node.getState(p.target).Seq)
}

func (p gitPusher) withNewToken() gitPusher {
	p.target.TokenID = model.NewTokenID(1)
	return p
}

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

// Each client has its own token, and resends only before its next command. Every outcome is then decidable.
func TestPush_randomCommandsAreDecidedOnceAcrossFailovers(t *testing.T) {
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
				if seed%2 == 0 {
					client.request.Tag = model.NoTag
				}
			}
		}
	}
}

func TestPush_copyIsRecognizedBeyondTheCachedHistory(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	for index, counts := range []struct{ pushed, before, after int }{{1, maxHistoryLength, 1}, {1, 1, maxHistoryLength}, {3000, 1, 1}} {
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

// If the last command had sent these updates, the owner would have received the same requests.
func TestPush_copyIsNotAppliedWhileAnUntaggedCommandOfItsTokenIsPending(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	request := shardapi.PushRequest{Updates: newTagUpdates("", 1, tip), IsForwarded: true}
	p.requestAdvertisement()
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
	p.requestAdvertisement()
	result := p.sendPush(request)
	knownbug.ExpectFailure(t, "a proxy's copy of a push is applied if clients share a token", func(t require.TestingT) {
		require.Contains(t, result, protocol.PossibleCopyReason)
	})
}

// In both histories the owner receives the same advertisement calls and the same pushes, so it cannot apply only the repetition.
func TestPush_copyAndRepetitionAreIdenticalAfterTwoInversionsOfTheTag(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	var original shardapi.PushRequest
	for index, prefix := range []string{"lock", "other"} {
		request := p.beginCommand(true, newTagUpdates(prefix, 1, tip)...)
		require.Empty(t, p.sendPush(request))
		p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
		if index == 0 {
			original = request
		}
	}
	repetition := p.beginCommand(true, original.Updates...)
	require.Equal(t, original, repetition)
	require.Empty(t, p.sendPush(repetition))
}

// The owner would have received the same requests from an early dry run, a late command that pushes other, and a copy of original.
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
	require.Equal(t, original, repetition)
	require.Equal(t, repetition.Tag, other.Tag)
	require.Empty(t, p.sendPush(other))
	result := p.sendPush(repetition)
	knownbug.ExpectFailure(t, "a repeated update gets an unknown outcome if its token pushes another ref meanwhile", func(t require.TestingT) {
		require.Empty(t, result)
	})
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
	l.shard.runBatch(id, batch)
	require.NoError(t, batch[0].err)
	require.Contains(t, string(batch[0].response.Result), protocol.PossibleCopyReason)
	for _, write := range batch[1:] {
		require.Equal(t, status.LimitExceeded, status.GetCode(write.err))
	}
}

func TestPush_partlyRejectedIsReportedAfterTheDeletionOfItsRepository(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.beginCommand(false, append(newTagUpdates("", 1, tip), model.RefUpdate{Name: "refs/heads/main", New: tip})...)
	request.Target, request.FollowsAdvertisement = p.target, true
	l, id, batch := n.waitForLeader(1), n.getState(p.target).ID, newBatch(request)
	l.shard.runBatch(id, batch)
	requireCommand(t, l, catalog.Command{Delete: &id})
	response, err := l.finishPush(t.Context(), batch[0], batch[0].response, batch[0].err)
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

// The acknowledgment of its log entry can arrive on the connection of the call.
func TestAdvertise_doesNotBlockItsConnectionDuringAProposal(t *testing.T) {
	t.Parallel()
	c, ctx := newTestCluster(t, []model.NodeID{1}), &inlineContext{Context: t.Context()}
	var hadEnded atomic.Bool
	c.stepHook = func(_ stepKind, entry []byte) (runsStep bool, fault error) {
		if command, err := catalog.DecodeCommand(entry); err == nil && len(command.PushSteps) > 0 {
			hadEnded.Store(ctx.hasEnded.Load())
		}
		return true, nil
	}
	n := c.startNode(1)
	l := n.waitForLeader(1)
	call := &shardapi.AdvertiseCall{Target: n.createTarget("a/b"), ForPush: true, Client: shardapi.PushClient{IsForwarded: true}}
	require.NoError(t, l.recordPushAdvertisement(ctx, n.getState(call.Target).ID, call, new(shardapi.AdvertiseResponse)))
	require.True(t, hadEnded.Load())
}

// A deposed owner ends its failed call after the log has delivered the next owner's attempt.
func TestPusherCache_cancelPush_keepsAnAppliedPush(t *testing.T) {
	cache, updates := newPusherCache(1<<20), []model.RefUpdate{{Name: "refs/land/main"}}
	failed := &pushOrigin{step: model.PushStep{Repo: model.NewRepoID(1), UpdatesHash: hashUpdates(updates)}}
	cache.updateRecord(&failed.step, func(record *pusherRecord) { record.putPush(&failed.step).undecidedCount++ })
	cache.applyStep(&failed.step)
	cache.cancelPush(failed, false)
	resent := &pushOrigin{step: failed.step}
	cache.updateRecord(&failed.step, func(record *pusherRecord) { resent.readRecord(record, &shardapi.PushRequest{Updates: updates}) })
	require.True(t, resent.hasPrevious)
}

func TestPush_tagChangesIfTheCachedHistoryLacksTheLastPush(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	request, other := p.beginCommand(true, newTagUpdates("", 1, tip)...), p.withNewToken()
	require.Empty(t, p.sendPush(request))
	other.requireCommand(invertUpdates(request.Updates)...)
	for _, prefix := range []string{"first", "second"} {
		other.requireCommand(newTagUpdates(prefix, maxHistoryLength, tip)...)
		p.beginCommand(true)
		p.requireCopy(request)
	}
}

func TestPush_copyOfALargeAtomicPushIsRecognizedWithoutItsRecord(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := shardapi.PushRequest{Updates: newTagUpdates("", maxHistoryLength+1, tip), Atomic: true}
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates[:1])...)
	n.resends.pushers.records.Purge()
	p.requireCopy(request)
}

// Before cluster version 4, every failover loses the advertisement.
func TestPushOrigin_readRecord_requiresAllEventsOnlyIfItsAdvertisementWasLogged(t *testing.T) {
	for isLogged, expectedSeq := range map[bool]uint64{false: 9, true: 0} {
		origin := &pushOrigin{isLogged: isLogged, requiredSeq: 9}
		origin.readRecord(&pusherRecord{repository: epochRepository{repo: model.NewRepoID(1)}}, &shardapi.PushRequest{IsForwarded: true})
		require.Equal(t, expectedSeq, origin.requiredSeq)
	}
}

// An event does not name the source commit of a landing, and the record lacks the token's earlier update of main.
func TestPush_newLandingSucceedsIfItsBranchIsRewoundMeanwhile(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	tip := n.pushCommit(p.target, base)
	request := p.newLanding(base)
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: tip, New: base})
	result := p.sendPush(request)
	knownbug.ExpectFailure(t, "a landing gets an unknown outcome if its branch is rewound meanwhile", func(t require.TestingT) {
		require.NotContains(t, result, protocol.PossibleCopyReason)
	})
}

// The proxy adds no forwarding header, so the catalog has no row for the landing. The purge stands for a restart.
func TestPush_unmarkedCopyOfALandingIsNotAppliedAfterARestartAndARewind(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request := p.newLanding(tip)
	request.IsForwarded = false
	require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
	n.resends.pushers.records.Purge()
	p.beginCommand(false)
	p.withNewToken().requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: request.Updates[0].New, New: tip})
	p.requireCopy(request)
}

// A rejection of the second push would be false if it were the copy of the first.
func TestPush_loserAndCopyAreIdenticalWithOneToken(t *testing.T) {
	t.Parallel()
	p, tip := createRewoundRepository(startSingleOwner(t), "a/b")
	winner := p.beginCommand(false, newTagUpdates("", 1, tip)...)
	loser := p.beginCommand(false, winner.Updates...)
	require.Equal(t, winner, loser)
	require.Empty(t, p.sendPush(winner))
	p.requireCopy(winner)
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

// The purge stands for a restart after a checkpoint, which replays no earlier log entry.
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
			n.resends.pushers.records.Purge()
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
	n.resends.pushers.records.Purge()
	repetition := p.beginCommand(true, request.Updates...)
	p.requireCopy(request)
	require.Empty(t, p.sendPush(repetition))
}

// The copy consumes the advertisement of another command of its token, and no event names the source of a landing.
func TestPush_copyOfALandingIsNeitherRejectedNorAppliedAfterARestart(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for _, name := range []string{"collected", "rewound"} {
		p, tip := createRewoundRepository(n, "a/"+name)
		request := p.newLanding(tip)
		p.sendPush(request)
		n.resends.pushers.records.Purge()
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
		n.resends.pushers.records.Purge()
		require.Empty(t, p.sendPush(request))
	}
}

func TestPush_copyDoesNotUseTheAdvertisementOfARejectedPushAfterAFailover(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p, tip := createRewoundRepository(owner, "a/b")
	request := shardapi.PushRequest{Updates: newTagUpdates("", 1, tip), IsForwarded: true}
	p.requestAdvertisement()
	require.Empty(t, p.sendPush(request))
	p.withNewToken().requireCommand(invertUpdates(request.Updates)...)
	p.requestAdvertisement()
	stale := shardapi.PushRequest{Updates: []model.RefUpdate{{Name: "refs/heads/main", New: tip}}, IsForwarded: true}
	require.Contains(t, p.sendPush(stale), protocol.StaleReason)
	follower.takeLeadership(owner)
	p.node = follower
	p.requireCopy(request)
}
