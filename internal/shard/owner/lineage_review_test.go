package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestReleaseAncestors_keepsAPinOnEveryLayerThatAForkReads(t *testing.T) {
	t.Parallel()
	ancestors, forks := startTwoShards(t)
	addFork := func(l leader, parent model.RepoID, layers ...model.LayerID) model.RepoID {
		id := addRecord(t, l, model.Repository{ParentID: parent, State: model.RepoState{Lineage: model.Lineage{Ancestors: layers}}})
		addPins(t, ancestors, parent, id)
		return id
	}
	root := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	parent := addEmptyEffect(t, ancestors, addFork(ancestors, root.Repo, root), 1)
	independent, reader := addFork(forks, parent.Repo, root), addFork(forks, parent.Repo, root, parent)
	addFork(forks, parent.Repo, root, parent) // Without a second reader, the first would absorb the layer.
	requireCommand(t, ancestors, catalog.Command{Delete: &parent.Repo})
	for _, id := range []model.RepoID{independent, reader} {
		getFork := func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) }
		require.NoError(t, forks.asGC().ReviewLineage(queryCatalog(t, forks, getFork)))
		require.Equal(t, id == independent, queryCatalog(t, forks, getFork).IsLineageFrozen)
	}
	listPinnedSeqs := func(ancestor, fork model.RepoID) []uint64 {
		return queryCatalog(t, ancestors, func(c *catalog.Catalog) []uint64 {
			return c.ListSeqsOfPin(catalog.PinKey{Parent: ancestor, Fork: fork})
		})
	}
	require.Empty(t, listPinnedSeqs(parent.Repo, independent))
	require.Equal(t, []uint64{root.Seq}, listPinnedSeqs(root.Repo, independent))
	require.Equal(t, []uint64{parent.Seq}, listPinnedSeqs(parent.Repo, reader))
}
