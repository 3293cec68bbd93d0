// Package largepush tests large, interrupted and malformed pushes on real node processes.
package largepush

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/test/testcluster"
)

const repositoryName = "team/large"

// encodePush returns the body of a push that creates refs/tags/pushed at id.
func encodePush(id object.ID, packData []byte) []byte {
	command := pktline.AppendLine(nil, fmt.Sprintf("%040d %s refs/tags/pushed\x00report-status", 0, id))
	return append(pktline.AppendFlush(command), packData...)
}

// sendPush posts body to the named repository and returns the response body.
func sendPush(ctx context.Context, node *testcluster.Node, name string, body io.Reader) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.GetRemote(name)+"/git-receive-pack", body)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	report, err := io.ReadAll(response.Body)
	return string(report), err
}

// cloneAndListRefs checks a clone of the named repository with git fsck.
func cloneAndListRefs(t *testing.T, node *testcluster.Node, name string) string {
	t.Helper()
	clone := testcluster.CloneWorkTree(t, node.GetRemote(name), "--mirror")
	clone.RunGit("fsck", "--full", "--strict")
	return clone.RunGit("for-each-ref")
}

func requireNoWorkerCrash(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	require.Zero(t, cluster.SumMetric("gitfleet_worker_crashes_total"))
}

// waitForStoredBytes waits until the packs, spools and spill files of every node add up
// to between minBytes and maxBytes.
func waitForStoredBytes(t *testing.T, cluster *testcluster.Cluster, minBytes, maxBytes int64) {
	t.Helper()
	for _, node := range cluster.Nodes {
		testcluster.WaitUntil(t, func() error {
			var total int64
			for _, size := range node.ListFiles("blobs", "spill") {
				total += size
			}
			if total < minBytes || total > maxBytes {
				return fmt.Errorf("node %d stores %d bytes, expected %d to %d", node.Index, total, minBytes, maxBytes)
			}
			return nil
		})
	}
}

// waitForOnePack waits until the only files of every node are a synced pack and its index.
func waitForOnePack(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		testcluster.WaitUntil(t, func() error {
			if files := node.ListFiles("blobs", "spill"); len(files) != 2 || len(listExtentPaths(node)) != 2 {
				return fmt.Errorf("node %d has the files %v, expected one pack and one index", node.Index, files)
			}
			return nil
		})
	}
}

func listExtentPaths(node *testcluster.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "blobs", "[0-9]*", "*")) // The pattern is valid.
	return paths
}
