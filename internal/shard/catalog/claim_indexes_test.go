package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestCatalog_GetClaimIndex_outlastsThePinTheRecordAndARestart(t *testing.T) {
	c, key := New(MemoryStore{}, 0, nullObserver{}), PinKey{Parent: model.NewRepoID(1), Fork: model.RepoID{2}}
	unknown := PinKey{Parent: GetUnknownAncestorID(1), Fork: key.Fork}
	applyNext(t, c, Command{Create: &model.Repository{State: model.RepoState{ID: key.Parent}, Name: "a/parent"}})
	applyNext(t, c, newCreateCommand(key.Fork[0], "a/fork", model.Live))
	applyNext(t, c, Command{Pin: &AddPins{Parent: key.Parent, Forks: []model.RepoID{{3}}}})
	applyNext(t, c, Command{Unpin: &PinKey{Parent: key.Parent, Fork: model.RepoID{3}}})
	require.Zero(t, c.GetClaimIndex(key.Parent), "a new fork is no claim")

	claimedAt := applyNext(t, c, Command{RebuildPins: []PinClaim{{Key: key}}}).Index
	markedAt := applyNext(t, c, Command{RecordPins: []PinClaim{{Key: unknown}}}).Index
	for _, command := range []Command{{Unpin: &key}, {Delete: &key.Parent}, {Purge: &key.Parent}} {
		applyNext(t, c, command)
	}
	require.Nil(t, c.GetRepository(key.Parent))
	require.Equal(t, claimedAt, c.GetClaimIndex(key.Parent))
	require.Equal(t, markedAt, c.GetClaimIndex(unknown.Parent))
	restarted := New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
	require.GreaterOrEqual(t, restarted.GetClaimIndex(key.Parent), claimedAt)
}
