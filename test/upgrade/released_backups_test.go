package upgrade

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/test/testcluster"
)

// startProxy returns the URL of a proxy for d.node. It answers 403 to a request for which isAllowed returns false.
func (d *dataSet) startProxy(isAllowed func(request *http.Request, body []byte) bool) string {
	nodeURL, err := url.Parse(d.node.URL)
	require.NoError(d.t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if err == nil && isAllowed(request, body) {
			proxy.ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	d.t.Cleanup(server.Close)
	return server.URL
}

// createBackup runs the backup code of this checkout against the server at serverURL.
func (d *dataSet) createBackup(serverURL, storeDirectory string, isFull bool) (*backup.Summary, error) {
	admin, err := client.New(client.Config{URLs: []string{serverURL}, Token: d.cluster.AdminToken})
	require.NoError(d.t, err)
	defer admin.CloseIdleConnections()
	store, err := objectstore.Open(storeDirectory, objectstore.S3Config{})
	require.NoError(d.t, err)
	return backup.Create(d.t.Context(), admin, store, backup.CreateOptions{IsFull: isFull, Log: d.t.Logf})
}

// requireReuse finishes a backup in a copy of storeDirectory, and checks whether it has reused a bundle.
func (d *dataSet) requireReuse(expectsReuse bool, storeDirectory string, isFull bool) {
	copied := d.t.TempDir()
	require.NoError(d.t, os.CopyFS(copied, os.DirFS(storeDirectory)))
	summary, err := d.createBackup(d.node.URL, copied, isFull)
	require.NoError(d.t, err)
	require.Equal(d.t, expectsReuse, summary.AddedBytes < summary.TotalBytes, "%+v", summary)
	require.NoError(d.t, d.runBackupCommand("verify", copied))
}

// The cluster has only the repositories that the test names, because the assertions count the bytes of its backups.
func TestUpgrade_backupKeysOfEmptyAncestorsAndFullCheckpoints(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version3Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	root := d.createRepository("team/root", "sha1")
	child := d.forkRepository(root, api.ForkRequest{Name: "team/child"})
	d.pushCommit(child, smallPushBytes)
	grandchild := d.forkRepository(child, api.ForkRequest{Name: "zone/grandchild"}) // A backup records it last.
	d.purgeRepository(child)
	d.pushCommit(root, smallPushBytes)
	releasedStore := d.t.TempDir()
	require.NoError(t, d.runBackupCommand("create", "--full", releasedStore))
	restartWithCurrentBinary(d)

	// A checkpoint has the format of a manifest. Without key F, only an incremental backup continues it.
	releasedCheckpoint := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(releasedCheckpoint, "bundles"), os.DirFS(filepath.Join(releasedStore, "bundles"))))
	require.NoError(t, os.CopyFS(filepath.Join(releasedCheckpoint, "checkpoints"), os.DirFS(filepath.Join(releasedStore, "manifests"))))
	d.requireReuse(false, releasedCheckpoint, true)
	d.requireReuse(true, releasedCheckpoint, false)

	// The failure follows the copy of the last layer. A full backup continues the checkpoint with key F.
	childID, err := hex.DecodeString(child.ID)
	require.NoError(t, err)
	failingURL := d.startProxy(func(request *http.Request, body []byte) bool {
		return !strings.HasSuffix(request.URL.Path, backupapi.DescribeAncestorOperation) || !bytes.Contains(body, childID)
	})
	fullCheckpoint := t.TempDir()
	_, err = d.createBackup(failingURL, fullCheckpoint, true)
	require.ErrorContains(t, err, "describe ancestor "+child.ID)
	d.requireReuse(true, fullCheckpoint, true)

	// With key e or without key CS, the restored grandchild does not retain what the root received after the backup.
	upgradedStore := t.TempDir()
	require.NoError(t, d.runBackupCommand("create", upgradedStore))
	for _, store := range []string{releasedStore, upgradedStore} {
		d.purgeRepository(grandchild)
		testcluster.WaitUntil(t, func() error {
			if count := d.pruneNow(root).RetainingForks; count > 0 {
				return fmt.Errorf("retaining_forks of %s is %d, expected 0", root.Name, count)
			}
			return nil
		})
		grandchild.hiddenCommits = []string{d.pushCommit(root, smallPushBytes)}
		require.NoError(t, d.runBackupCommand("restore", store, grandchild.Name))
		grandchild.Token, d.repositories[grandchild.Name] = d.cluster.AdminToken, grandchild
		d.verify(d.node)
		d.rewindMain(root)
		require.Empty(t, d.pruneNow(root).RetainingForkNames)
	}
	// With key e, a prune of the root still counts the grandchild, which may have copies.
	d.pushCommit(root, smallPushBytes)
	root.RunGit("push", d.node.GetRemote(grandchild.Name), "main:copy")
	d.rewindMain(root)
	require.Equal(t, 1, d.pruneNow(root).RetainingForks)
}

func (d *dataSet) purgeRepository(target *repository) {
	d.node.Call(http.MethodDelete, "/v1/repos/"+target.Name+"?purge=true", nil, nil)
	delete(d.repositories, target.Name)
}
