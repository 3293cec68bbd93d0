package replica

import (
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
)

type resetCounter struct {
	ignoringObserver
	resetCount int
}

func (c *resetCounter) OnReset() { c.resetCount++ }

// openStoredReplica returns a replica of shard 1 with a stored catalog, but without a Raft group or workers.
func openStoredReplica(t *testing.T, cluster *transporttest.Cluster, node model.NodeID, observer Observer) *Replica {
	return openReplicaOnDisk(t, cluster, node, observer, diskspace.NewMonitor(t.TempDir()))
}

func openReplicaOnDisk(t *testing.T, cluster *transporttest.Cluster, node model.NodeID, observer Observer, disk *diskspace.Monitor) *Replica {
	directory, network := t.TempDir(), cluster.StartNetwork(t, node)
	extents, err := filestore.Open(filepath.Join(directory, "blobs"), network, cluster)
	require.NoError(t, err)
	t.Cleanup(extents.Close)
	store, err := Open(Config{DataDirectory: directory, Network: network, Directory: cluster, Extents: extents, Disk: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	store.RegisterMethods(transport.NewMux())
	r, err := store.OpenReplica(nil, 1, observer)
	require.NoError(t, err)
	return r
}

func TestFetchSnapshot_replacesTheCatalogOnlyWhenItIsInstalled(t *testing.T) {
	cluster, observer := new(transporttest.Cluster), new(resetCounter)
	source, r := openStoredReplica(t, cluster, 1, ignoringObserver{}), openStoredReplica(t, cluster, 2, observer)
	source.Apply(5, (&catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: model.NewRepoID(1)}}}).Encode())
	position := multiraft.Position{Index: 5, Term: 1}
	source.mutex.Lock()
	checkpoint := source.catalog.BeginCheckpoint()
	source.mutex.Unlock()
	require.NoError(t, source.writeCheckpoint(t.Context(), position, checkpoint))
	require.Equal(t, position, source.GetCheckpoint())
	hasRepository := func() bool {
		repository, err := QueryCatalog(r, func(c *catalog.Catalog) *model.Repository { return c.FindRepository("a/b") })
		require.NoError(t, err)
		return repository != nil
	}

	var install func() error
	require.Eventually(t, func() bool {
		_, install, _ = r.FetchSnapshot(t.Context(), 1) // A dial can time out on a busy machine.
		return install != nil
	}, time.Minute, time.Millisecond)
	require.False(t, hasRepository())
	require.NoError(t, install())
	require.True(t, hasRepository())
	require.Equal(t, position.Index, r.GetCheckpoint().Index)
	require.Equal(t, position.Index, r.store.GetExtentChangeIndex(1), "the snapshot may require any extent")
	require.Equal(t, 1, observer.resetCount, "the owner must drop what it has cached of the replaced state")

	require.NoError(t, r.Destroy())
	require.Equal(t, 2, observer.resetCount)
	require.Empty(t, r.store.ListStoredShards())
}

// readElasticCost returns the CPU time that this process has charged to the limiter in the windows that have ended.
func readElasticCost(t *testing.T) (total time.Duration) {
	limiter.Get().HasInteractiveWork() // Any call ends a window that is due.
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "gitfleet_elastic_cost_seconds_total" {
			for _, metric := range family.GetMetric() {
				total += time.Duration(metric.GetCounter().GetValue() * float64(time.Second))
			}
		}
	}
	return total
}

func TestFetchSnapshot_chargesTheCatalogToTheLimiter(t *testing.T) {
	const catalogKiB = 32 << 10
	cluster := new(transporttest.Cluster)
	source, r := openStoredReplica(t, cluster, 1, ignoringObserver{}), openStoredReplica(t, cluster, 2, ignoringObserver{})
	require.NoError(t, source.rows.Write(multiraft.Position{Index: 5, Term: 1}, maps.All(map[string][]byte{"unused": make([]byte, catalogKiB<<10)})))
	initialCost := readElasticCost(t)
	require.Eventually(t, func() bool {
		_, _, err := r.FetchSnapshot(t.Context(), 1) // A dial can time out on a busy machine.
		return err == nil
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return readElasticCost(t)-initialCost >= catalogKiB*catalogImportKiBCost }, time.Minute, 10*time.Millisecond)
}
