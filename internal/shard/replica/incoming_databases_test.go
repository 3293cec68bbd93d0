package replica

import (
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/repodb"
)

func TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot(t *testing.T) {
	const previousIndex, snapshotIndex = 1, 5
	cluster := new(transporttest.Cluster)
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(w http.ResponseWriter, _ *http.Request) error {
		_, err := io.WriteString(w, "database")
		return err
	}))
	network := cluster.StartNetwork(t, 2)
	for _, loadedIndex := range []uint64{previousIndex, snapshotIndex} {
		directory := t.TempDir()
		r := newTestReplica(t, Config{DataDirectory: directory, Network: network, Disk: diskspace.NewMonitor(directory)}, catalog.MemoryStore{})
		r.config.Extents = newExtentFixture(t).config.Extents
		r.Apply(previousIndex, nil)
		databases := []model.Snapshot{{Repo: model.NewRepoID(r.id), Seq: 40}}
		path := repodb.GetPath(directory, databases[0].Repo)
		require.Eventually(t, func() bool { // A dial can time out on a busy machine.
			return r.copyDatabases(t.Context(), 1, databases, snapshotIndex) == nil
		}, time.Minute, time.Millisecond)
		require.NoError(t, r.sealIncomingDatabases(databases, snapshotIndex))
		require.NoFileExists(t, path)

		require.NoError(t, r.installIncomingDatabases(loadedIndex))
		_, err := os.Stat(path)
		require.Equal(t, loadedIndex == snapshotIndex, err == nil)
		require.NoDirExists(t, r.getIncomingRoot())
	}
}
