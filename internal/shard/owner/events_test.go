package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// openEventStream returns the second call for a feed of a new repository.
func (n *testNode) openEventStream(name string) *shardapi.EventsCall {
	target := n.createTarget(name)
	target.ID = n.getState(target).ID
	requireCall(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target, StreamID: 1, SkipsWait: true})
	return &shardapi.EventsCall{Target: target, StreamID: 1}
}

func TestReadEvents_returnsTheRemainingEventsOfADeletedRepository(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	call := n.openEventStream("a/b")
	tip := n.pushCommit(call.Target, object.ID{})
	requireCommand(t, n.waitForLeader(1), catalog.Command{Delete: &call.Target.ID, RestoreWindow: time.Hour.Milliseconds()})
	for _, refused := range []shardapi.Target{
		{Name: "a/b"}, {Name: "other/b", ID: call.Target.ID}, {Name: "a/b", ID: call.Target.ID, TokenRepo: model.NewRepoID(1)},
	} {
		require.Equal(t, status.NotFound, getCallCode(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: refused}), "%+v", refused)
	}
	n.createTarget("a/b")
	response := requireCall(n, shardapi.ReadEvents, call)
	require.Equal(t, tip, response.Events[0].Updates[0].New)
	call.AfterSeq = response.LastSeq
	require.Equal(t, status.NotFound, getCallCode(n, shardapi.ReadEvents, call))
}

func TestPurge_waitsUntilOpenFeedsHaveTheEventsOrTimeOut(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	l := n.waitForLeader(1)
	stalled, reading := n.openEventStream("a/stalled"), n.openEventStream("a/reading")
	n.pushCommit(reading.Target, object.ID{})
	require.True(t, l.asFeed().State.Streams.HasUnsentEvents(n.getState(reading.Target)))
	requireCall(n, shardapi.ReadEvents, reading)
	require.False(t, l.asFeed().State.Streams.HasUnsentEvents(n.getState(reading.Target)))

	n.pushCommit(stalled.Target, object.ID{})
	start := time.Now()
	requireCall(n, shardapi.Delete, &shardapi.ChangeCall{Target: stalled.Target, Attempt: newAttempt(), Purges: true})
	require.GreaterOrEqual(t, time.Since(start), feed.StreamDrainTimeout)
	require.Equal(t, status.NotFound, getCallCode(n, shardapi.Get, &stalled.Target))
}

func TestStartFeed_returnsTheOldestEventsWithTheirCursor(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	event := &catalog.OutboxEvent{Origin: catalog.Origin{Index: 1}, Event: model.FeedEvent{Repo: model.NewRepoID(1), Name: "a/b"}}
	requireCommand(t, n.waitForLeader(1), catalog.Command{AppendEvents: []*catalog.OutboxEvent{event}})
	page := requireCall(n, shardapi.ReadFeed, &shardapi.FeedCall{Namespace: "a", Start: shardapi.StartAtOldest})
	require.Equal(t, []uint64{1}, page.Positions)
	require.Zero(t, page.Next)
}

func TestReadEvents_returnsTheRemainingEventsOfAPurgedRepository(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	// Each function purges the repository of call, and returns the node that then owns its shard.
	for name, purgeRepository := range map[string]func(owner, follower *testNode, call *shardapi.EventsCall) *testNode{
		"the reader stalls": func(owner, _ *testNode, call *shardapi.EventsCall) *testNode {
			requireCall(owner, shardapi.Delete, &shardapi.ChangeCall{Target: call.Target, Attempt: newAttempt(), Purges: true})
			return owner
		},
		"the owner has changed": func(owner, follower *testNode, call *shardapi.EventsCall) *testNode {
			follower.takeLeadership(owner)
			requireCall(follower, shardapi.Delete, &shardapi.ChangeCall{Target: call.Target, Attempt: newAttempt(), Purges: true})
			return follower
		},
		"the deletion commits directly after the push": func(owner, _ *testNode, call *shardapi.EventsCall) *testNode {
			requireCommand(owner.t, owner.waitForLeader(1), catalog.Command{Delete: &call.Target.ID})
			return owner
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owner, follower := startTwoReplicas(t)
			call := owner.openEventStream("a/b")
			tip := owner.pushCommit(call.Target, object.ID{})
			owner = purgeRepository(owner, follower, call)
			response := requireCall(owner, shardapi.ReadEvents, call)
			require.Len(t, response.Events, 1)
			require.Equal(t, tip, response.Events[0].Updates[0].New)
			call.AfterSeq = response.LastSeq
			require.Equal(t, status.NotFound, getCallCode(owner, shardapi.ReadEvents, call))
		})
	}
}
