package proxy

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestProxy_servesGit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeFlags: []string{"--public-url=https://git.example.com"}})
	node := cluster.Nodes[0]
	proxy := cluster.StartProxy(t, []string{node.URL})

	t.Run("remote names the proxy", func(t *testing.T) {
		require.Equal(t, proxy.URL+"/agents/remote.git", proxy.CreateRepository("agents/remote").Remote)
	})
	t.Run("an operation needs at most two requests", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/requests")
		reader := testcluster.CloneWorkTree(t, a.RunGit("remote", "get-url", "origin"))
		requireAtMost := func(maxCount float64, workTree *testcluster.WorkTree, command string) {
			before := countResponses(proxy)
			workTree.RunGit(command)
			require.LessOrEqual(t, countResponses(proxy)-before, maxCount, command)
		}
		tip := a.CommitFile("file", []byte("content"))
		requireAtMost(2, a.WorkTree, "push")
		requireAtMost(2, reader, "fetch")
		requireAtMost(1, reader, "fetch")
		require.Equal(t, tip, reader.RunGit("rev-parse", "origin/main"))
	})
	t.Run("requests reach an owner that is no seed", func(t *testing.T) {
		name := "agents/routed"
		for node.CreateRepository(name); cluster.GetOwner(name) == node; node.CreateRepository(name) {
			name += "x"
		}
		testcluster.WaitUntil(t, func() error {
			before := proxy.ReadMetric(directResponses)
			if proxy.Call(http.MethodGet, "/v1/repos/"+name, nil, nil); proxy.ReadMetric(directResponses) == before {
				return errors.New("the request was forwarded")
			}
			return nil
		})
	})
	t.Run("a fetch sees a push that bypassed the proxy", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/fresh")
		for index := range 5 {
			tip := a.CommitFile("file", []byte{byte(index)})
			a.RunGit("push", cluster.Nodes[index%3].GetRemote(a.repository.Name), "main")
			require.Equal(t, tip, a.readTip("origin"))
		}
	})
	t.Run("a revoked token reads nothing", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/revoked")
		var token api.Token
		node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: a.repository.Name, Access: api.AccessRead}, &token)
		remote := proxy.WithToken(token.Token).GetRemote(a.repository.Name)
		require.Equal(t, a.firstCommit, a.readTip(remote))
		node.Call(http.MethodDelete, "/v1/tokens/"+token.ID, nil, nil)
		for _, expected := range []string{"401", "Authentication failed"} {
			_, err := a.TryGit("ls-remote", remote)
			require.ErrorContains(t, err, expected)
		}
	})
	t.Run("only a repeated push is redirected", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/repeated")
		tip := a.CommitFile("file", []byte("content"))
		for index, refspec := range []string{"main", "main:refs/land/main", "main", "main:refs/land/main"} {
			require.Equal(t, index > 0, strings.Contains(a.TraceGit("push", "origin", refspec), "302 Found"), "push %d", index)
			require.Equal(t, tip, a.readTip("origin"))
			a.RunGit("push", "--force", "origin", a.firstCommit+":refs/heads/main")
		}
	})
	t.Run("the object format follows the repository", func(t *testing.T) {
		const name = "agents/format"
		source := testcluster.NewWorkTree(t, "--object-format=sha256")
		tip := source.CommitFile("file", []byte("content"))
		startAgent(t, proxy, name).readTip(proxy.GetRemote(name))
		node.DeleteRepository(name)
		remote := proxy.WithToken(node.CreateWithDefaults(name).Token).GetRemote(name)
		require.Empty(t, source.RunGit("ls-remote", remote))
		node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name + "-source", ObjectFormat: "sha256"}, nil)
		source.RunGit("push", proxy.GetRemote(name+"-source"), "main")
		node.Call(http.MethodPost, "/v1/repos/"+name+"/merges", api.MergeRequest{SourceRepo: name + "-source", SourceRef: "main", Strategy: api.StrategyFastForward}, nil)
		for _, remote := range []string{remote, proxy.GetRemote(name)} {
			require.True(t, strings.HasPrefix(source.RunGit("ls-remote", remote), tip))
		}
	})
	t.Run("large bodies are spooled", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/large")
		a.RunGit("config", "core.compression", "0")
		tip := a.CommitFile("large", testcluster.GenerateBytes(1, 140<<20))
		a.RunGit("push")
		require.Equal(t, tip, testcluster.CloneWorkTree(t, proxy.GetRemote(a.repository.Name), "--bare").RunGit("rev-parse", "HEAD"))
		process, err := procfs.NewProc(proxy.PID)
		require.NoError(t, err)
		memory, err := process.NewStatus()
		require.NoError(t, err)
		require.True(t, memory.VmHWM < 128e6 || testcluster.HasRaceDetector(), "peak resident bytes: %d", memory.VmHWM)
	})
	t.Run("a push beyond the spool is refused", func(t *testing.T) {
		a := startAgent(t, cluster.StartProxy(t, []string{node.URL}, "--max-spool-bytes=1MiB"), "agents/refused")
		a.CommitFile("large", testcluster.GenerateBytes(1, 3<<20))
		_, err := a.TryGit("push")
		require.ErrorContains(t, err, "503")
		require.Equal(t, a.firstCommit, a.readTip("origin"))
		a.RunGit("push", node.GetRemote(a.repository.Name), "main")
		testcluster.CloneWorkTree(t, a.RunGit("remote", "get-url", "origin")).RunGit("fsck") // A response needs no spool.
	})
}
