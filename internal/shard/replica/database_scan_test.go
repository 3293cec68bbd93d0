package replica

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestStore_IsComplete_isFalseWhileADatabaseIsMissing(t *testing.T) {
	f, cluster := newExtentFixture(t), new(transporttest.Cluster)
	f.config.DataDirectory, f.config.Directory = f.directory, cluster
	require.NoError(t, f.scanDatabases())
	f.applyCommand(catalog.Command{Create: &model.Repository{Name: "a/stored", State: model.RepoState{ID: model.NewRepoID(f.id), Seq: 1}}})
	for range stalledCopyCount {
		require.False(t, f.store.IsStalled(f.id))
		require.ErrorContains(t, f.scanDatabases(), "no replica supplied")
		require.False(t, f.store.IsComplete(f.id))
	}
	require.True(t, f.store.IsStalled(f.id))
}

func TestScrubCursor_startsAnywhereAndVisitsEveryRepository(t *testing.T) {
	const repositoryCount = 50
	r := newTestReplica(t, Config{}, catalog.MemoryStore{})
	for index := range uint64(repositoryCount) {
		repository := &model.Repository{Name: fmt.Sprint("a/", index), State: model.RepoState{ID: model.NewRepoID(r.id)}}
		require.NoError(t, r.catalog.Apply(index+1, &catalog.Command{Create: repository}).Err)
	}
	firstIDs, visitedIDs, findNext := map[model.RepoID]bool{}, map[model.RepoID]bool{}, r.newScrubCursor()
	for range repositoryCount {
		firstIDs[r.newScrubCursor()().Repo], visitedIDs[findNext().Repo] = true, true
	}
	require.Greater(t, len(firstIDs), 1)
	require.Len(t, visitedIDs, repositoryCount)
}

func TestWriteEffectBatches_endsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	update := catalog.DatabaseUpdate{Effects: catalog.LoggedEffects{FirstSeq: 1, Indexes: []uint64{1}}}
	require.ErrorIs(t, newTestReplica(t, Config{}, catalog.MemoryStore{}).writeEffectBatches(ctx, update, nil), context.Canceled)
}
