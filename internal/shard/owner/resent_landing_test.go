package owner

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// The branch has the commit before the original landing, which therefore has no ref event.
func TestPush_copyOfALandingWithoutAnEventKeepsARewind(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct{ losesHistory, hasOtherPusher bool }{
		"recorded":               {false, false},
		"recorded, other pusher": {false, true},
		"lost":                   {true, false},
		"lost, other pusher":     {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSingleOwner(t)
			admin := gitPusher{n, n.createTarget("a/b")}
			p, base := admin.withNewToken(), n.pushCommit(admin.target, object.ID{})
			pusher := p
			if test.hasOtherPusher {
				pusher = admin
			}
			commit := newPushCall(p.target, base, 0).Request
			push := pusher.beginCommand(true, commit.Updates...)
			push.Pack = commit.Pack
			require.Empty(t, pusher.sendPush(push))
			tip := n.readTip(p.target)
			request := p.beginCommand(true, model.RefUpdate{Name: "refs/land/main", New: tip})
			require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
			if test.losesHistory {
				n.push.Histories.InvalidateAll()
			}
			admin.requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: tip, New: base})
			result := p.sendPush(request)
			require.Equal(t, base.String(), n.readTip(p.target).String())
			require.Contains(t, result, protocol.PossibleCopyReason)
		})
	}
}

func TestPush_landingWithoutAnEventIsRecognizedByTheNextOwner(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	for index, test := range []struct{ isForwarded, hasConflict bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		for variant := range 4 {
			hasEarlierRewind, losesHistory := variant&1 != 0, variant&2 != 0
			name := fmt.Sprint("a/", index, "-", variant)
			admin := gitPusher{owner, owner.createTarget(name)}
			p, base := admin.withNewToken(), owner.pushCommit(admin.target, object.ID{})
			call := newPushCall(admin.target, base, 0)
			require.Empty(t, requireCall(owner, shardapi.Push, call).Result)
			tip := call.Request.Updates[0].New
			if hasEarlierRewind {
				admin.requireCommand(newTagUpdates("", 1, tip)...)
				admin.requireCommand(invertUpdates(newTagUpdates("", 1, tip))...)
			}
			source, pack := tip, call.Request.Pack // A collection can remove tip after the rewind.
			if test.hasConflict {
				commit := newPushCall(p.target, base, 0).Request
				source, pack = commit.Updates[0].New, commit.Pack
			}
			beginLanding := func() shardapi.PushRequest {
				request := p.beginCommand(test.isForwarded, model.RefUpdate{Name: "refs/land/main", New: source})
				request.Pack = pack
				return request
			}
			request := beginLanding()
			require.Equal(t, test.hasConflict, strings.Contains(p.sendPush(request), "conflict"), name)
			require.Equal(t, tip, owner.readTip(p.target), name)

			// Without a rewind, a deliberate repetition gets the same answer from the next owner.
			request = beginLanding()
			follower.takeLeadership(owner)
			owner, follower = follower, owner
			p.node = owner
			result := p.sendPush(request)
			require.NotContains(t, result, protocol.PossibleCopyReason, name)
			require.Equal(t, test.hasConflict, strings.Contains(result, "conflict"), name)

			follower.takeLeadership(owner)
			owner, follower = follower, owner
			admin.node, p.node = owner, owner
			if losesHistory {
				owner.push.Histories.InvalidateAll()
			}
			admin.requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: tip, New: base})
			for _, transmission := range []shardapi.PushRequest{request, resend(request)} {
				assert.Contains(t, p.sendPush(transmission), protocol.PossibleCopyReason, name)
			}
			if !assert.Equal(t, base, owner.readTip(p.target), name) {
				continue
			}

			// A deliberate repetition lands, even across another failover.
			request = beginLanding()
			follower.takeLeadership(owner)
			owner, follower = follower, owner
			p.node = owner
			result = p.sendPush(request)
			require.Equal(t, source, owner.readTip(p.target), "%s: %q", name, result)
		}
	}
}

func TestPush_landingWithoutAnEventIsNotAnsweredWithoutItsRow(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	var failsRows atomic.Bool
	c.stepHook = func(_ kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		if command, err := catalog.DecodeCommand(entry); err == nil && len(command.PushRecords) > 0 && failsRows.Load() {
			return false, status.Errorf(status.OutcomeUnknown, "injected failure of a proposal")
		}
		return true, nil
	}
	n := c.startNode(1)
	l := n.waitForLeader(1)
	p, base := createRewoundRepository(n, "a/b")
	tip := n.pushCommit(p.target, base)
	for _, request := range []shardapi.PushRequest{p.newLanding(base), p.beginCommand(true, model.RefUpdate{Name: "refs/land/main", New: tip})} {
		request.Target = p.target
		failsRows.Store(true)
		_, err := l.asPush().CommitPush(t.Context(), &shardapi.PushCall{Attempt: newAttempt(), Request: request})
		require.Equal(t, status.Unavailable, status.GetCode(err))
		failsRows.Store(false)
		require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
	}
}

func TestPush_conflictIsReportedAgainAfterItsRecordFails(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	var failsRows, commitsRows atomic.Bool
	c.stepHook = func(_ kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		if command, err := catalog.DecodeCommand(entry); err == nil && len(command.PushRecords) > 0 && failsRows.Swap(false) {
			return commitsRows.Load(), status.Errorf(status.OutcomeUnknown, "injected failure of a proposal")
		}
		return true, nil
	}
	n := c.startNode(1)
	l := n.waitForLeader(1)
	p := gitPusher{n, n.createTarget("a/b")}
	base := n.pushCommit(p.target, object.ID{})
	tip := n.pushCommit(p.target, base)
	for _, isCommitted := range []bool{true, false} {
		p = p.withNewToken()
		commit := newPushCall(p.target, base, 0).Request
		call := &shardapi.PushCall{Attempt: newAttempt(), Request: p.beginCommand(true, model.RefUpdate{Name: "refs/land/main", New: commit.Updates[0].New})}
		call.Request.Target, call.Request.Pack = p.target, commit.Pack
		commitsRows.Store(isCommitted)
		failsRows.Store(true)
		_, err := l.asPush().CommitPush(t.Context(), call)
		require.Equal(t, status.Unavailable, status.GetCode(err))
		require.Contains(t, p.sendPush(call.Request), "conflict")
		require.Equal(t, tip, n.readTip(p.target))
	}
}

// The gateway repeats a call whose answer a failover has lost, unless its attempt has a result.
func TestPush_repeatedCallOfALandingAboveTheQuotaIsRefusedByTheNextOwner(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	p := gitPusher{owner, owner.createTarget("a/b")}
	base := owner.pushCommit(p.target, object.ID{})
	update := &catalog.Update{Repo: owner.getState(p.target).ID, Settings: model.RepoSettings{MaxBytes: new(int64(1))}}
	requireCommand(t, owner.waitForLeader(1), catalog.Command{Update: update})
	p = p.withNewToken()
	commit := newPushCall(p.target, base, 0).Request
	request := p.beginCommand(true, model.RefUpdate{Name: "refs/land/main", New: commit.Updates[0].New})
	request.Target, request.Pack = p.target, commit.Pack
	_, err := owner.waitForLeader(1).asPush().CommitPush(t.Context(), &shardapi.PushCall{Attempt: newAttempt(), Request: request})
	require.Equal(t, status.LimitExceeded, status.GetCode(err))

	follower.takeLeadership(owner)
	_, err = follower.waitForLeader(1).asPush().CommitPush(t.Context(), &shardapi.PushCall{Attempt: newAttempt(), Request: request})
	require.Equal(t, base, follower.readTip(p.target))
	require.Equal(t, status.LimitExceeded, status.GetCode(err))
}
