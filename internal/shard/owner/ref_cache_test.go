package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/worker/actorapi"
)

func TestOwner_neverAdvertisesTheRefsOfAFailedProposal(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	tip := n.pushCommit(target, object.ID{})
	call := newPushCall(target, tip, 0)
	requireCommand(t, l, catalog.Command{Resolve: &call.Attempt}) // This aborts the attempt.
	write := &push.QueuedWrite{Call: call, Mutation: actorapi.Mutation{Updates: call.Request.Updates, Pack: call.Request.Pack}}
	require.Error(t, l.asPush().CommitBatch(target.ID, []*push.QueuedWrite{write}, nil))
	require.Equal(t, tip, n.readTip(target))
}
