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
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker/repodb"
)

func TestReplaceDatabase_succeedsIfTheFileSystemRefusesTheRename(t *testing.T) {
	cluster, directory := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}, t.TempDir()
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(http.ResponseWriter, *http.Request) error { return nil }))
	r := newTestReplica(t, Config{DataDirectory: directory, Directory: cluster, Network: cluster.StartNetwork(t, 2)}, catalog.MemoryStore{})
	intact, damaged := model.Snapshot{Repo: model.NewRepoID(r.id), Seq: 1}, model.Snapshot{Repo: model.NewRepoID(r.id), Seq: 1}
	require.Eventually(t, func() bool { return r.replaceDatabase(t.Context(), intact, directory) == nil }, time.Minute, time.Millisecond)
	// Like a damaged inode, a directory with entries can be neither read, unlinked nor replaced.
	require.NoError(t, os.MkdirAll(filepath.Join(repodb.GetPath(directory, damaged.Repo), "entry"), 0o700))
	knownbug.ExpectFailure(t, "a database with a damaged inode is not repaired", func(check require.TestingT) {
		require.NoError(check, r.replaceDatabase(t.Context(), damaged, directory))
	})
}
