package replica

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/repodb"
)

func TestReplaceDatabase_succeedsIfTheFileSystemRefusesTheRename(t *testing.T) {
	cluster, directory := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}, t.TempDir()
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(http.ResponseWriter, *http.Request) error { return nil }))
	r := newTestReplica(t, Config{DataDirectory: directory, Directory: cluster, Network: cluster.StartNetwork(t, 2)}, catalog.MemoryStore{})
	intact, damaged := model.LayerID{Repo: model.NewRepoID(r.id), Seq: 1}, model.LayerID{Repo: model.NewRepoID(r.id), Seq: 1}
	require.Eventually(t, func() bool { return r.replaceDatabase(t.Context(), intact, directory) == nil }, time.Minute, time.Millisecond)
	// Like a damaged inode, a directory with entries can be neither read, unlinked nor replaced.
	require.NoError(t, os.MkdirAll(filepath.Join(repodb.GetPath(directory, damaged.Repo), "entry"), 0o700))
	require.NoError(t, r.replaceDatabase(t.Context(), damaged, directory))
	require.FileExists(t, repodb.GetPath(directory, damaged.Repo))

	released := model.NewRepoID(r.id)
	require.NoError(t, os.MkdirAll(filepath.Join(repodb.GetPath(directory, released), "entry"), 0o700))
	require.NoError(t, r.removeDatabase(released))
	paths, err := listPaths(repodb.GetShardDirectory(directory, r.id))
	require.NoError(t, err)
	require.Equal(t, map[string]bool{repodb.GetPath(directory, intact.Repo): true, repodb.GetPath(directory, damaged.Repo): true}, paths)
	leftovers, err := listPaths(getCopyDirectory(directory))
	require.NoError(t, err)
	require.Empty(t, leftovers, "a hard link would keep the bytes of a purged repository")
}
