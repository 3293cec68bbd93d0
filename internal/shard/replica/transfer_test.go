package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
)

// The source has lost its disk after it sent the catalog of the checkpoint.
func TestCopyDatabases_skipsADatabaseOnlyIfTheSourceHasAppliedTheCheckpoint(t *testing.T) {
	const checkpointIndex = 5
	cluster, directory := new(transporttest.Cluster), t.TempDir()
	source := newTestReplica(t, Config{}, catalog.MemoryStore{})
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(source.store.serveDatabase))
	r := newTestReplica(t, Config{DataDirectory: directory, Network: cluster.StartNetwork(t, 2), Disk: diskspace.NewMonitor(directory)}, catalog.MemoryStore{})
	databases := []model.Snapshot{{Repo: model.NewRepoID(r.id), Seq: 1}}
	source.catalog.Apply(checkpointIndex-1, nil)
	require.ErrorContains(t, r.copyDatabases(t.Context(), 1, databases, checkpointIndex), "has applied entry 4")
	source.catalog.Apply(checkpointIndex, nil)
	require.NoError(t, r.copyDatabases(t.Context(), 1, databases, checkpointIndex))
}
