package proxy

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestProxy_cachesSharedPacks(t *testing.T) {
	t.Parallel()
	const fileBytes = 2 << 20
	cluster, directory := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	node := cluster.Nodes[0]
	relay := startRelay(t, getAddress(node))
	proxy := cluster.StartProxy(t, []string{relay.url}, "--direct=false", "--cache-dir="+directory)
	baseline := startAgent(t, proxy, "cache/baseline")
	baseline.RunGit("config", "core.compression", "0")
	task := baseline.CommitFile("task", append(testcluster.GenerateBytes(1, fileBytes), strings.Repeat("[marker]", 3)...))
	solution := baseline.CommitFile("solution", testcluster.GenerateBytes(2, fileBytes))
	baseline.RunGit("push")
	forkCount := 0
	forkAt := func(commit string) (remote string) {
		forkCount++
		var fork api.Repository
		node.Call(http.MethodPost, "/v1/repos/cache/baseline/forks", api.ForkRequest{Name: fmt.Sprint("cache/fork-", forkCount), Commit: commit}, &fork)
		return proxy.WithToken(fork.Token).GetRemote(fork.Name)
	}
	countHits := func() int { return int(proxy.ReadMetric("gitfleet_proxy_cache_hit_bytes_total") / (2 * fileBytes)) }

	t.Run("concurrent clones outlast the failure of their shared transfer", func(t *testing.T) {
		relay.breakAt("[marker]", func(func()) {})
		var clones sync.WaitGroup
		for range 6 {
			remote, workTree := forkAt(""), testcluster.NewEmptyDirectory(t)
			clones.Go(func() {
				_, err := workTree.TryGit("clone", remote, ".")
				assert.NoError(t, err)
			})
		}
		clones.Wait()
		require.Nil(t, relay.fault.Load())
		require.GreaterOrEqual(t, countHits(), 4)
	})
	t.Run("a restricted fork gets only its own objects", func(t *testing.T) {
		clone := testcluster.CloneWorkTree(t, forkAt(task))
		require.Equal(t, task, clone.RunGit("rev-parse", "HEAD"))
		_, err := clone.TryGit("cat-file", "-e", solution)
		require.Error(t, err)
	})
	t.Run("a damaged file is replaced", func(t *testing.T) {
		descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", proxy.PID))
		require.NoError(t, err)
		damagedCount := 0
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, directory) { // A closed descriptor has no target.
				file, err := os.OpenFile(descriptor, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), fileBytes/2)
				require.NoError(t, err)
				require.NoError(t, file.Close())
				damagedCount++
			}
		}
		require.NotZero(t, damagedCount)
		before := countHits()
		for range 3 {
			require.Equal(t, solution, testcluster.CloneWorkTree(t, forkAt("")).RunGit("rev-parse", "HEAD"))
		}
		require.Greater(t, countHits(), before)
	})
}
