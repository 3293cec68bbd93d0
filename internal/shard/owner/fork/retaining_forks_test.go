package fork

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestRetainingCall_countsAForkUnlessItsRecordProvesItClean(t *testing.T) {
	t.Parallel()
	ancestor, other := model.NewRepoID(1), model.NewRepoID(1)
	call := &retainingCall{Ancestor: ancestor, Collected: model.CollectedVersions{Start: 3, End: 5}}
	inheritLayers := func(layers ...model.LayerID) model.RepoState {
		return model.RepoState{Lineage: model.Lineage{Ancestors: layers}}
	}
	clean, collected := model.LayerID{Repo: ancestor, Seq: 2}, model.LayerID{Repo: ancestor, Seq: 3}
	for name, test := range map[string]struct {
		fork     model.Repository
		expected bool
	}{
		"unwritten child":      {model.Repository{ParentID: ancestor, State: inheritLayers(clean)}, false},
		"unwritten grandchild": {model.Repository{ParentID: other, State: inheritLayers(clean)}, false},
		"child with a pack":    {model.Repository{ParentID: ancestor, State: inheritLayers(clean), SizeBytes: 1}, true},
		"layer of a fork":      {model.Repository{ParentID: other, State: inheritLayers(clean, model.LayerID{Repo: other, Seq: 1})}, true},
		"restored old version": {model.Repository{ParentID: ancestor, State: inheritLayers(collected), Origin: new(model.VersionMapping)}, true},
		"pending grandchild":   {model.Repository{ParentID: other, Phase: model.PendingFork}, true},
	} {
		require.Equal(t, test.expected, call.mayHaveRemovedObjects(&test.fork), name)
	}
}

func TestIsUnlinked_excludesOnlyAnotherRootOrAnIntactChainOfPins(t *testing.T) {
	t.Parallel()
	root, otherRoot, live, purged := model.NewRepoID(1), model.NewRepoID(1), model.NewRepoID(1), model.NewRepoID(1)
	parentPhases, origin := map[model.RepoID]model.Phase{live: model.Live, purged: model.Deleted}, new(model.VersionMapping)
	for name, test := range map[string]struct {
		fork                 model.Repository
		isRestored, expected bool
	}{
		"restored without its parent": {model.Repository{ParentID: purged, RootID: root, Origin: origin}, false, true},
		"unknown root":                {model.Repository{ParentID: purged, Origin: origin}, false, true},
		"restored ancestor":           {model.Repository{ParentID: purged, RootID: root}, true, true},
		"released a restored fork":    {model.Repository{ParentID: purged, RootID: root, PinnedAncestors: []model.RepoID{catalog.GetUnknownAncestorID(2)}}, false, true},
		"another root":                {model.Repository{ParentID: purged, RootID: otherRoot, Origin: origin}, true, false},
		"live parent":                 {model.Repository{ParentID: live, RootID: root, Origin: origin}, true, false},
		"no restore":                  {model.Repository{ParentID: purged, RootID: root}, false, false},
	} {
		isUnlinked, err := Leader{}.isUnlinked(t.Context(), &test.fork, &UnlinkedCall{RootID: root, IsRestored: test.isRestored}, parentPhases)
		require.NoError(t, err)
		require.Equal(t, test.expected, isUnlinked, name)
	}
}
