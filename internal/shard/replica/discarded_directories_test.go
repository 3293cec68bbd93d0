package replica

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/repodb"
)

const discardedDatabaseCount = 3

func openReplicaWithDatabases(t *testing.T, freeBytes int64) *Replica {
	r := openReplicaOnDisk(t, new(transporttest.Cluster), 1, ignoringObserver{}, diskspace.NewFixedMonitor(freeBytes))
	for range discardedDatabaseCount {
		writeDatabase(t, r.config.DataDirectory, model.NewRepoID(r.id), 1)
	}
	return r
}

func listDiscardedPaths(dataDirectory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "repos", discardedDirectoryPrefix+"*", pattern)) // The pattern is valid.
	return paths
}

func waitUntilRemoved(t *testing.T, dataDirectory string) {
	require.Eventually(t, func() bool { return len(listDiscardedPaths(dataDirectory, "")) == 0 }, time.Minute, time.Millisecond)
}

func TestDestroy_removesTheDatabasesInTheBackground(t *testing.T) {
	r := openReplicaWithDatabases(t, diskspace.MinForExtents)
	require.NoError(t, r.Destroy())
	require.NoDirExists(t, repodb.GetShardDirectory(r.config.DataDirectory, r.id))
	waitUntilRemoved(t, r.config.DataDirectory)
}

func TestDestroy_unlinksNoDatabaseAndTheNextProcessRemovesThem(t *testing.T) {
	r := openReplicaWithDatabases(t, diskspace.MinForExtents)
	r.store.directoryRemoval.Stop()
	require.NoError(t, r.Destroy())
	require.Empty(t, r.store.ListStoredShards())
	require.Empty(t, repodb.ListRepositories(r.config.DataDirectory), "a salvage would report them as damaged")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, r.store.removeDiscardedDirectories(ctx), context.Canceled)
	require.Len(t, listDiscardedPaths(r.config.DataDirectory, "*.db"), discardedDatabaseCount)

	next := &Store{config: r.config}
	next.startDirectoryRemoval(t.Context())
	defer next.directoryRemoval.Stop()
	waitUntilRemoved(t, r.config.DataDirectory)
}

func TestDestroy_freesALowDiskBeforeItReturns(t *testing.T) {
	r := openReplicaWithDatabases(t, diskspace.MinForExtents-1)
	r.store.directoryRemoval.Stop()
	require.NoError(t, r.Destroy())
	require.NoDirExists(t, repodb.GetShardDirectory(r.config.DataDirectory, r.id))
	require.Empty(t, listDiscardedPaths(r.config.DataDirectory, ""))
}
