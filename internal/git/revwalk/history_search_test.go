package revwalk_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/prerequisite"
)

func TestWalker_ContinueSearch_isExactAfterInterruptions(t *testing.T) {
	prerequisite.SkipIfShort(t)
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(300, 6, 600)
	store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 1<<20), source.CreatePack("main"))
	locateContents := func(revision string) (contents revwalk.Set) {
		for _, listed := range source.ListObjects(revision) {
			location, _ := store.Find(listed.ID)
			if listed.Type != object.TypeCommit {
				contents.Add(location)
			}
		}
		return contents
	}
	all, reachable := locateContents("main"), locateContents("main~40")
	errInterrupted := errors.New("interrupted")
	walker := revwalk.NewWalker(store, func(revwalk.Cost) error { return errInterrupted })
	root, _ := store.Find(source.ResolveID("main~40"))
	start, err := walker.StartSearch(root)
	require.NoError(t, err)
	listMissing := func(search *revwalk.HistorySearch, maxCost revwalk.Cost) ([]odb.Location, *revwalk.HistorySearch, error) {
		var missing revwalk.Set
		missing.AddAll(&all)
		next, err := walker.ContinueSearch(search, &missing, maxCost, maxCost)
		return slices.Collect(missing.All()), next, err
	}

	search, interruptionCount := start, 0
	var missing []odb.Location
	for maxCost := revwalk.Cost(0); !search.IsComplete(); maxCost += 700_000 {
		missing, search, err = listMissing(search, maxCost)
		if err != nil {
			require.ErrorIs(t, err, errInterrupted)
			interruptionCount++
		}
	}
	require.Greater(t, interruptionCount, 3)
	unchanged, _, _ := listMissing(start, 0)
	require.Len(t, unchanged, all.Len()-1, "a search does not modify the state that it continues")
	all.RemoveAll(&reachable)
	require.Equal(t, slices.Collect(all.All()), missing)
}
