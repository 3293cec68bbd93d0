// Package backup tests `gitfleet backup` on real node processes and a real S3-compatible server.
package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/test/testcluster"
)

// The sizes of pushes that are stored inline, as rows and as a file.
const (
	inlineBytes = 2 << 10
	rowBytes    = 100 << 10
	fileBytes   = 5 << 20
)

// fixture is a cluster with an admin client and an empty directory store.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	admin     *client.Client
	directory string
	store     objectstore.Store
	seed      uint64
}

func startFixture(t *testing.T, shardCount int, flags ...string) *fixture {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, NodeFlags: flags})
	f := &fixture{Cluster: cluster, t: t, directory: t.TempDir(), seed: uint64(shardCount) << 32}
	f.admin = f.newClient(testcluster.Timeout)
	var err error
	f.store, err = objectstore.Open(f.directory, objectstore.S3Config{})
	require.NoError(t, err)
	return f
}

func (f *fixture) newClient(retryTimeout time.Duration) *client.Client {
	config := client.Config{Token: f.AdminToken, RetryTimeout: retryTimeout}
	for _, node := range f.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	created, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(created.CloseIdleConnections)
	return created
}

func (f *fixture) getRemote(name string) string { return f.GetRunningNode().GetRemote(name) }

func (f *fixture) getRepository(name string) (repository api.Repository) {
	f.GetRunningNode().Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
	return repository
}

func (f *fixture) forkRepository(parent string, input api.ForkRequest) {
	f.GetRunningNode().Call(http.MethodPost, "/v1/repos/"+parent+"/forks", input, nil)
}

func (f *fixture) pruneNow(name string) *api.GarbageCollection {
	result, err := f.admin.CollectGarbage(f.t.Context(), name, api.GarbageCollectionRequest{Prune: api.PruneNow})
	require.NoError(f.t, err)
	return result
}

// pushFile commits a new file of size bytes, and pushes it to the branch main.
func (f *fixture) pushFile(tree *testcluster.WorkTree, name string, size int) (commit string) {
	f.seed++
	commit = tree.CommitFile(fmt.Sprint("file-", f.seed), testcluster.GenerateBytes(f.seed, size))
	tree.RunGit("push", f.getRemote(name), "HEAD:refs/heads/main")
	return commit
}

func (f *fixture) listRefs(name string) string {
	return testcluster.NewEmptyDirectory(f.t).RunGit("ls-remote", "--symref", f.getRemote(name))
}

func (f *fixture) requireIntact(name, expectedRefs string) {
	f.t.Helper()
	require.Equal(f.t, expectedRefs, f.listRefs(name), name)
	testcluster.CloneWorkTree(f.t, f.getRemote(name), "--mirror").RunGit("fsck", "--strict")
}

func (f *fixture) isCommitReadable(name, id string) bool {
	_, err := testcluster.NewWorkTree(f.t).TryGit("fetch", "--filter=blob:none", f.getRemote(name), id)
	expected := map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[err == nil]
	require.Equal(f.t, expected, f.GetRunningNode().Send(http.MethodGet, "/v1/repos/"+name+"/commits/"+id, nil).StatusCode, "the fetch gave %v", err)
	return err == nil
}

// waitForDiskBytes waits until the namespaces together use at most maxBytes.
func (f *fixture) waitForDiskBytes(maxBytes int64, namespaces ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func() error {
		var total int64
		for _, namespace := range namespaces {
			var usage struct {
				DiskBytes int64 `json:"disk_bytes"`
			}
			f.GetRunningNode().Call(http.MethodGet, "/v1/namespaces/"+namespace, nil, &usage)
			total += usage.DiskBytes
		}
		if total > maxBytes {
			return fmt.Errorf("namespaces %v use %d bytes, expected at most %d", namespaces, total, maxBytes)
		}
		return nil
	})
}

func (f *fixture) createBackup(cluster backup.Cluster) *backup.Summary {
	f.t.Helper()
	summary, err := backup.Create(f.t.Context(), cluster, f.store, backup.CreateOptions{Log: f.t.Logf})
	require.NoError(f.t, err)
	return summary
}

func (f *fixture) restoreBackup(cluster backup.Cluster, options backup.RestoreOptions) *backup.RestoreReport {
	f.t.Helper()
	options.Log = f.t.Logf
	report, err := backup.Restore(f.t.Context(), cluster, f.store, options)
	require.NoError(f.t, err)
	return report
}

// interceptedCluster calls intercept in place of each operation.
type interceptedCluster struct {
	backup.Cluster
	intercept func(operation string, message []byte, forward func() error) error
}

func (c interceptedCluster) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) (response []byte, err error) {
	err = c.intercept(operation, message, func() (err error) {
		response, err = c.Cluster.CallBackupOperation(ctx, operation, message, openFiles)
		return err
	})
	return response, err
}

// runBackupCommand returns the JSON result, if there is one, and an error with the diagnostics.
func runBackupCommand[T any](t *testing.T, environment []string, arguments ...string) (result T, err error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append(append([]string{"backup"}, arguments...), "--json")...)
	command.Env, command.Dir, command.Stderr = append([]string{"TMPDIR=" + t.TempDir()}, environment...), t.TempDir(), &diagnostics
	output, err := command.Output()
	if len(output) > 0 {
		require.NoError(t, json.Unmarshal(output, &result))
	}
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &diagnostics)
	}
	return result, err
}

func (f *fixture) buildEnvironment(variables ...string) []string {
	return append([]string{"GITFLEET_URL=" + f.Nodes[0].URL, "GITFLEET_TOKEN=" + f.AdminToken, "GITFLEET_RETRY_TIMEOUT=2m"}, variables...)
}
