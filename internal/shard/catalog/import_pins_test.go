package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestImport_pinsTwoVersionsThatHaveOneSeq(t *testing.T) {
	c, _ := newCatalogWithRepository(t)
	id := model.ImportID{Key: [16]byte{1}, Nonce: 1, Repo: model.RepoID{9}}
	applyImport := func(command Import) {
		command.ID = id
		require.NoError(t, applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 1, Import: &command}).Err)
	}
	applyImport(Import{ReleasesKey: true, Begins: true, Create: &model.Repository{State: model.RepoState{ID: id.Repo}, Name: "a/b", Phase: model.Importing}})
	sources := []model.LayerID{{Seq: 5, EffectID: 1}, {Seq: 5, EffectID: 2}}
	var expected []model.VersionMapping
	for index, source := range sources {
		expected = append(expected, model.VersionMapping{Source: source, Restored: model.LayerID{Repo: id.Repo, Seq: uint64(index + 1)}})
		applyImport(Import{ExpectedSeq: uint64(index), Pins: expected[index:], Effect: new(Effect)})
	}
	applyImport(Import{Finishes: true})
	require.Equal(t, []uint64{1, 2}, c.ListPinnedSeqs(id.Repo, 0, 10))
	require.Equal(t, expected, c.FindImportedVersions(id.Key, sources))
	applyNext(t, c, Command{Time: importLifetime + 1, Expire: true})
	require.True(t, IsReleased(c.GetRepository(id.Repo)))
}
