package filestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/storage/durable/durabletest"
)

func TestPull_countsAsACopyOnlyOnceItIsDurable(t *testing.T) {
	for _, wasShardRemoved := range []bool{false, true} {
		durabletest.RequireDurableOrError(t, func(directory string) func() error {
			cluster := new(transporttest.Cluster)
			store, err := Open(directory, cluster.StartNetwork(t, 1), cluster)
			require.NoError(t, err)
			t.Cleanup(store.Close)
			spool := createSpool(t, store, []byte("content"))
			spool.Finish(nil)
			if wasShardRemoved {
				require.NoError(t, store.Pull(t.Context(), testID, spool.Extent()))
				require.NoError(t, store.RemoveShard(1))
			}
			return func() error {
				err := store.Pull(t.Context(), testID, spool.Extent())
				listed, listError := store.List(1)
				require.NoError(t, listError)
				require.Equal(t, err == nil, len(listed) == 1)
				require.Equal(t, err == nil, store.Has(testID))
				return err
			}
		})
	}
}

// The earlier process may have been killed between a rename and its sync.
func TestOpen_syncsTheDirectoriesOfStoredExtents(t *testing.T) {
	durabletest.RequireDurableOrError(t, func(parent string) func() error {
		cluster := new(transporttest.Cluster)
		network, directory := cluster.StartNetwork(t, 1), filepath.Join(parent, "blobs")
		return func() error {
			require.NoError(t, os.MkdirAll(filepath.Join(directory, "1"), 0o700))
			file, err := os.Create(filepath.Join(directory, "1", testID.String()))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			store, err := Open(directory, network, cluster)
			if err == nil {
				store.Close()
			}
			return err
		}
	})
}

func TestPull_doesNotCountTheFileThatAFailedPullLeft(t *testing.T) {
	cluster := new(transporttest.Cluster)
	store, err := Open(t.TempDir(), cluster.StartNetwork(t, 1), cluster)
	require.NoError(t, err)
	defer store.Close()
	spool := createSpool(t, store, []byte("content"))
	spool.Finish(nil)
	require.NoError(t, store.createShardDirectory(1))
	restoreSyncs := durabletest.FailSyncs(t, store.getShardDirectory(1))
	for range 2 {
		require.Error(t, store.Pull(t.Context(), testID, spool.Extent()))
		require.FileExists(t, store.getPath(testID))
	}
	restoreSyncs()
	require.NoError(t, store.Pull(t.Context(), testID, spool.Extent()))
	require.True(t, store.Has(testID))
}
