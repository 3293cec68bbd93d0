package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestImport_neverTakesAUsedNameAndIsFreedOnceAbandoned(t *testing.T) {
	const versionCount = 2*maxUnpinsPerExpiry + 1
	c, holder := newCatalogWithRepository(t)
	id := model.ImportID{Key: [16]byte{1}, Nonce: 1, Repo: model.RepoID{9}}
	applyImport := func(command Import) error {
		command.ID = id
		return applyNext(t, c, Command{Time: 1, Import: &command}).Err
	}
	record := &model.Repository{State: model.RepoState{ID: id.Repo}, Name: "a/parent", Phase: model.Importing}
	require.NoError(t, applyImport(Import{ReleasesKey: true, Begins: true, Create: record}))
	for seq := uint64(1); seq <= versionCount; seq++ {
		version := model.LayerID{Repo: id.Repo, Seq: seq}
		step := Import{
			ExpectedSeq: seq - 1, Pins: []model.VersionMapping{{Source: version, Restored: version}},
			Effect: &Effect{Change: model.Change{AddedExtents: []model.Extent{{ID: model.ExtentID{byte(seq)}}}}},
		}
		require.NoError(t, applyImport(step))
		require.ErrorIs(t, applyImport(step), ErrStale)
	}
	require.Equal(t, status.NameExists, status.GetCode(applyImport(Import{Finishes: true, Publish: record})))
	applyNext(t, c, Command{Time: importLifetime, Expire: true})
	require.Len(t, c.ListExtents(ExtentKey{}, 2*versionCount), versionCount)

	for range 3 {
		require.False(t, IsReleased(c.GetRepository(id.Repo)))
		applyNext(t, c, Command{Time: importLifetime + 1, Expire: true})
		require.Equal(t, status.Conflict, status.GetCode(applyImport(Import{Finishes: true})))
	}
	require.True(t, IsReleased(c.GetRepository(id.Repo)))
	require.Empty(t, listExtents(c))
	require.Zero(t, c.GetNextExpiry())
	require.Equal(t, holder, c.FindRepository("a/parent").State.ID)
}
