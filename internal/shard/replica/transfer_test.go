package replica

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// The source has lost its disk after it sent the catalog of the checkpoint.
func TestCopyDatabases_skipsADatabaseOnlyIfTheSourceHasAppliedTheCheckpoint(t *testing.T) {
	const checkpointIndex = 5
	cluster, directory := new(transporttest.Cluster), t.TempDir()
	source := newTestReplica(t, Config{}, catalog.MemoryStore{})
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(source.store.serveDatabase))
	r := newTestReplica(t, Config{DataDirectory: directory, Network: cluster.StartNetwork(t, 2), Disk: diskspace.NewMonitor(directory)}, catalog.MemoryStore{})
	databases := []model.LayerID{{Repo: model.NewRepoID(r.id), Seq: 1}}
	source.Apply(checkpointIndex-1, nil)
	require.ErrorContains(t, r.copyDatabases(t.Context(), 1, databases, checkpointIndex), "has applied entry 4")
	source.Apply(checkpointIndex, nil)
	require.NoError(t, r.copyDatabases(t.Context(), 1, databases, checkpointIndex))
}

func TestCopyDatabases_skipsADamagedDatabaseOnlyIfEveryReplicaReportsDamage(t *testing.T) {
	for code, expected := range map[status.Code]status.Code{status.Corrupt: "", status.NotFound: "", status.Unavailable: status.Unavailable} {
		cluster, directory := &transporttest.Cluster{Replicas: []model.NodeID{1, 2, 3}}, t.TempDir()
		for node, code := range map[model.NodeID]status.Code{1: status.Corrupt, 2: code} {
			cluster.StartNetwork(t, node).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(http.ResponseWriter, *http.Request) error {
				return status.Errorf(code, "reason")
			}))
		}
		config := Config{DataDirectory: directory, Directory: cluster, Network: cluster.StartNetwork(t, 3), Disk: diskspace.NewMonitor(directory)}
		r := newTestReplica(t, config, catalog.MemoryStore{})
		require.Equal(t, expected, status.GetCode(r.copyDatabases(t.Context(), 1, []model.LayerID{{Repo: model.NewRepoID(r.id), Seq: 1}}, 1)))
	}
}
