package operations

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestShutdownDelay_servesGitWithoutLeadership(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{"--shutdown-delay=1h"}})
	node := c.Nodes[0]
	c.WaitUntilBalanced()
	node.SendSignal(syscall.SIGTERM)
	testcluster.WaitUntil(t, func() error {
		if status := node.GetStatus(); status.Nodes[0].LeaderCount > 0 || status.LeaderlessShards > 0 {
			return errors.New("the leadership has not been handed over")
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, node.Send(http.MethodGet, "/readyz", nil).StatusCode)
	createDataset(t, node.Client).verifyClones(node.Client)
}

func TestRestart_keepsSlowCloneThroughAnotherNodeRunning(t *testing.T) {
	t.Parallel()
	verifySlowClones(t, func(_, other *testcluster.Node) { other.Restart() })
}

// Truncating the gateway's cache has the effect of a crash before it has copied the derived pack.
func TestCrash_resumesSlowCloneFromRebuiltPack(t *testing.T) {
	t.Parallel()
	c := verifySlowClones(t, func(gateway, other *testcluster.Node) {
		other.Kill()
		paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "cache", "files", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			if err := os.Truncate(path, 0); !errors.Is(err, os.ErrNotExist) {
				require.NoError(t, err)
			}
		}
		other.Start()
		other.WaitUntilReady()
	})
	require.Positive(t, c.SumMetric("gitfleet_pack_resumes_total"))
}

func startShallowClone(t *testing.T, remote, tip string) io.Reader {
	request := fmt.Sprintf("003ewant %s include-tag\n000ddeepen 1\n00000009done\n", tip)
	response, err := http.Post(remote+"/git-upload-pack", "application/x-git-upload-pack-request", bytes.NewBufferString(request))
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

// verifySlowClones calls restart for each other node while a gateway's client does not read.
// A shallow clone streams a derived pack, which only the node that built it has.
func verifySlowClones(t *testing.T, restart func(gateway, other *testcluster.Node)) *testcluster.Cluster {
	const fileCount, fileBytes = 4000, 16 << 10
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{"--cpus=2"}})
	tree := testcluster.NewWorkTree(t)
	for index := range uint64(fileCount) {
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%d", tree.Directory, index), testcluster.GenerateBytes(index, fileBytes), 0o644))
	}
	tree.RunGit("-c", "core.compression=0", "add", ".")
	tree.CommitFile("README", []byte("first"))
	name := c.Nodes[0].CreateRepository("data/large").Name
	tree.RunGit("-c", "core.compression=0", "-c", "pack.window=0", "push", c.Nodes[0].GetRemote(name), "main")
	// Without these files the tip is scattered over the stored pack, so it is copied, not referenced.
	tree.RunGit("rm", "--quiet", "*[02468]")
	tip := tree.CommitFile("README", []byte("second"))
	tree.RunGit("push", c.Nodes[0].GetRemote(name), "main")

	// At least one of the two gateways is not the builder.
	for _, gateway := range c.Nodes[:2] {
		response := startShallowClone(t, gateway.GetRemote(name), tip)
		// The stalled response must not hold the node's only pacing slot.
		_, err := io.Copy(io.Discard, startShallowClone(t, gateway.GetRemote(name), tip))
		require.NoError(t, err)
		// A plan of the new version would include this tag.
		tree.RunGit("tag", "--message=release", fmt.Sprint("release-", gateway.ID))
		tree.RunGit("push", "--tags", gateway.GetRemote(name))
		for _, node := range c.Nodes {
			if node != gateway {
				restart(gateway, node)
				c.WaitUntilHealthy()
			}
		}
		body, err := io.ReadAll(response)
		require.NoError(t, err, "clone through node %s", gateway.ID)
		require.Greater(t, len(body), fileCount*fileBytes/2)
		pack, checksum := body[bytes.Index(body, []byte("PACK")):len(body)-sha1.Size], body[len(body)-sha1.Size:]
		require.Equal(t, [sha1.Size]byte(checksum), sha1.Sum(pack))
	}
	return c
}
