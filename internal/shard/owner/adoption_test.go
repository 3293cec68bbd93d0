package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// With the later refs and its earlier default branch, a clone would succeed without files.
func TestOwner_listsNoLaterRefsForAStateBeforeTheFirstPush(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l, creation := n.waitForLeader(1), newCreateCall("a/b")
	creation.Request.Adoptions = model.AdoptsBranch | model.AdoptsFormat
	requireCall(n, shardapi.Create, creation)
	target := shardapi.Target{Name: "a/b"}
	emptyState := n.getState(target)
	push := newPushCall(target, object.ID{}, 0)
	push.Request.Updates[0].Name = "refs/heads/master"
	requireCall(n, shardapi.Push, push)
	require.Equal(t, "master", n.getState(target).DefaultBranch)

	refs, err := l.asRead().ListRefs(t.Context(), emptyState)
	require.NoError(t, err)
	require.Empty(t, refs.Refs)
}
