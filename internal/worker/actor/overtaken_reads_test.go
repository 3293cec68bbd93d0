package actor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// overtakeState returns a state of r and its tip, after pushes that displace its version from the actor.
func overtakeState(r *testRepository) (overtaken model.RepoState, tip object.ID) {
	r.state.OwnerTerm = 7
	tip = r.pushCommit(mainBranch)
	overtaken = r.state
	for range len(actor{}.committed) + 1 {
		r.pushCommit(mainBranch)
	}
	r.openView()
	return overtaken, tip
}

func listMainBranch(r *testRepository, state model.RepoState) object.ID {
	return callHost(r.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: state}).Refs[0].ID
}

func TestListRefs_overtakenReadUsesTheNewestStateOfItsTerm(t *testing.T) {
	r := newTestNode(t).createRepository()
	overtaken, _ := overtakeState(r)
	require.Equal(t, collectRefs(r.openView())[mainBranch], listMainBranch(r, overtaken))
}

// After a forced recovery, the owner of a later term reads a state that precedes the actor's dropped versions.
func TestListRefs_usesNoStateOfAnotherTerm(t *testing.T) {
	r := newTestNode(t).createRepository()
	state, tip := overtakeState(r)
	for _, term := range []uint64{0, 8} {
		state.OwnerTerm = term
		require.Equal(t, tip, listMainBranch(r, state), "term %d", term)
	}
}

func TestAdvanceOvertakenState_includesALaterCollection(t *testing.T) {
	r := newTestNode(t).createRepository()
	overtaken, _ := overtakeState(r)
	r.state.Collected = model.CollectedVersions{Start: 1, End: r.state.Seq}
	r.pushCommit(mainBranch)
	r.openView()
	require.NoError(t, r.node.host.RunCall(t.Context(), func(ctx context.Context) error {
		r.node.host.AdvanceOvertakenState(ctx, &overtaken)
		return nil
	}))
	require.Equal(t, r.state, overtaken)
}
