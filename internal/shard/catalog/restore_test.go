package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestRestore_keepsExtentsAndVersionUntilWindowEnds(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	extents := []model.Extent{{ID: model.ExtentID{1}}}
	pins := &AddPins{Parent: id, Forks: []model.RepoID{{2}}}
	applyNext(t, c, Command{Commit: &Commit{Repo: id, Effect: Effect{Change: model.Change{AddedExtents: extents}}}})
	applyNext(t, c, Command{Pin: pins})
	applyNext(t, c, Command{Time: 1000, RestoreWindow: 500, Delete: &id})
	applyNext(t, c, Command{Unpin: &PinKey{Parent: id, Fork: model.RepoID{2}}})
	applyNext(t, c, Command{Time: 1499, RestoreWindow: 500, Expire: true})
	require.Equal(t, extents, listExtents(c))
	require.True(t, c.RetainsVersion(id, 1))
	require.Equal(t, status.NotFound, status.GetCode(applyNext(t, c, Command{Pin: pins}).Err))
	require.Equal(t, status.NotFound, status.GetCode(applyNext(t, c, Command{Commit: &Commit{Repo: id, ExpectedSeq: 1}}).Err))

	restore := Command{Restore: &Restore{Name: "a/parent"}}
	require.NoError(t, applyNext(t, c, restore).Err)
	applyNext(t, c, Command{Time: 2000, Expire: true})
	require.Error(t, applyNext(t, c, Command{EndRestoreWindow: &id}).Err)
	require.NotNil(t, c.FindRepository("a/parent"))

	applyNext(t, c, Command{Time: 2000, RestoreWindow: 500, Delete: &id})
	applyNext(t, c, Command{Time: 2500, RestoreWindow: 500, Expire: true})
	require.Empty(t, listExtents(c))
	require.True(t, IsReleased(c.GetRepository(id)))
	require.Equal(t, status.NotFound, status.GetCode(applyNext(t, c, restore).Err))
}

func TestRestore_neverReturnsAnEarlierHolderAfterTheWindowOfALaterOne(t *testing.T) {
	for _, laterWindow := range []int64{MinimalRestoreWindow, 10, 3000} {
		c := New(MemoryStore{}, 0, nullObserver{})
		var lastID model.RepoID
		for index, window := range []int64{5000, laterWindow, laterWindow} {
			lastID = model.RepoID{3 - byte(index)}
			applyNext(t, c, Command{Version: model.ClusterVersion6, Create: &model.Repository{State: model.RepoState{ID: lastID}, Name: "a/b"}})
			applyNext(t, c, Command{Version: model.ClusterVersion6, Time: 1000 * int64(index), RestoreWindow: window, Delete: &lastID})
		}
		for _, now := range []int64{2500, 4999, 5000, 5001, 5002, 5002} {
			applyNext(t, c, Command{Version: model.ClusterVersion6, Time: now, Expire: true})
			if restorable := c.FindRestorable("a/b"); restorable != nil {
				require.Equal(t, lastID, restorable.State.ID, "at %d, with the window %d", now, laterWindow)
			}
			require.Equal(t, now < 5000, c.GetRepository(model.RepoID{3}).Phase == model.Restorable, "the first window is whole")
		}
		require.Nil(t, c.FindRestorable("a/b"))
	}
}

func TestDerive_isRefusedAfterRevocationOfIssuer(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	issuer := model.TokenID{1}
	require.NoError(t, applyNext(t, c, Command{Derive: &TokenIssuance{Issuer: issuer, Derived: model.TokenID{2}}}).Err)
	applyNext(t, c, Command{Revoke: &Revocation{Token: issuer}})
	require.Equal(t, status.Unauthenticated, status.GetCode(applyNext(t, c, Command{Derive: &TokenIssuance{Issuer: issuer, Derived: model.TokenID{3}}}).Err))
	require.Equal(t, []model.TokenID{{2}}, c.ListDerivedTokens(issuer, model.TokenID{}, 10))
}
