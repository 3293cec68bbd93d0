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

func TestDerive_isRefusedAfterRevocationOfIssuer(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	issuer := model.TokenID{1}
	require.NoError(t, applyNext(t, c, Command{Derive: &TokenIssuance{Issuer: issuer, Derived: model.TokenID{2}}}).Err)
	applyNext(t, c, Command{Revoke: &Revocation{Token: issuer}})
	require.Equal(t, status.Unauthenticated, status.GetCode(applyNext(t, c, Command{Derive: &TokenIssuance{Issuer: issuer, Derived: model.TokenID{3}}}).Err))
	require.Equal(t, []model.TokenID{{2}}, c.ListDerivedTokens(issuer, model.TokenID{}, 10))
}
