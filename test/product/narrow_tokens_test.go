package product

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// After the set-up, every request goes through `gitfleet proxy`, and none has the admin token.
func TestNarrowTokens_serveAHarnessThroughTheProxy(t *testing.T) {
	f := startFixture(t)
	cli, proxy := f.newCommandLine(), f.StartProxy(t, f.ListURLs())
	f.createWithReadme("eval/library")
	harness := runJSON[api.Token](cli, "token", "create", "--namespace=eval", "--access=write", "--read-namespace=baselines")
	monitor := runJSON[api.Token](cli, "token", "create", "--access=monitor")
	f.createWithReadme("baselines/app")
	useToken := func(token string) commandLine {
		return commandLine{t, []string{"GITFLEET_URL=" + proxy.URL, "GITFLEET_TOKEN=" + token}}
	}
	require.Len(t, runJSON[api.Cluster](useToken(monitor.Token), "status").Nodes, len(f.Nodes))
	require.Len(t, runJSON[[]api.Repository](useToken(harness.Token), "repo", "list", "baselines"), 1)
	grader := runJSON[api.Token](useToken(harness.Token), "token", "create", "--namespace=eval", "--read-namespace=baselines")
	agent := runJSON[api.Repository](useToken(harness.Token), "repo", "fork", "baselines/app", "eval/agent", "--push-repo=eval/library", "--push-ref=refs/heads/agent/*")

	library := testcluster.CloneWorkTree(t, proxy.WithToken(agent.Token).GetRemote("eval/library"))
	library.CommitFile("small", []byte("a"))
	library.RunGit("push", "origin", "HEAD:refs/heads/agent/small")
	tip := library.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	library.RunGit("push", "origin", "HEAD:refs/heads/agent/large")
	requireRefusal := func(message string, arguments ...string) {
		_, err := library.TryGit(arguments...)
		require.ErrorContains(t, err, message)
	}
	requireRefusal("may not change this ref", "push", "origin", "HEAD:main")
	requireRefusal("403", "ls-remote", proxy.WithToken(agent.Token).GetRemote("baselines/app"))
	requireRefusal("403", "ls-remote", proxy.WithToken(monitor.Token).GetRemote("baselines/app"))
	requireRefusal("403", "push", proxy.WithToken(harness.Token).GetRemote("baselines/app"), "HEAD:refs/heads/a")
	require.Contains(t, library.RunGit("ls-remote", proxy.WithToken(grader.Token).GetRemote("eval/library")), tip)
	testcluster.CloneWorkTree(t, proxy.WithToken(grader.Token).GetRemote("baselines/app"))

	useToken(harness.Token).runCommand("token", "revoke", harness.Token)
	requireRefusal("Authentication failed", "push", "origin", "HEAD:refs/heads/agent/revoked")
	requireRefusal("Authentication failed", "ls-remote", proxy.WithToken(grader.Token).GetRemote("baselines/app"))
}

func TestNarrowTokens_refuseFieldsThatWouldBeIgnored(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	f.createWithReadme("team/app")
	names := []string{"team/app"}
	for _, input := range []api.TokenRequest{
		{Access: api.AccessMonitor, Namespace: "team"},
		{Access: api.AccessMonitor, ReadRepos: names},
		{Access: api.AccessMonitor, PushRepos: names},
		{Access: api.AccessRead, Namespace: "team", PushRepos: names},
		{Access: api.AccessRead, Namespace: "team", ReadNamespaces: names},
		{Access: api.AccessRead, Namespace: "team", ReadNamespaces: strings.Fields(strings.Repeat(strings.Repeat("n", 100)+" ", 11))},
		{Access: api.AccessRead, Repo: "team/app", ReadNamespaces: []string{"team"}},
		{Access: api.AccessWrite, Namespace: "team", MaxForks: new(int64(1))},
		{Access: api.AccessPush, Repo: "team/app", MaxForks: new(int64(1))},
		{Access: api.AccessWrite, Repo: "team/app", MaxForks: new(int64(-1))},
		{Access: api.AccessWrite, Repo: "team/app", MaxForks: new(int64(1 << 32))},
	} {
		_, err := f.admin.CreateToken(t.Context(), input)
		require.Equal(t, client.CodeInvalid, client.GetCode(err), "%+v: %v", input, err)
	}
	_, err := f.admin.CreateRepository(t.Context(), api.CreateRequest{Name: "team/new", Access: api.AccessMonitor})
	require.Equal(t, client.CodeInvalid, client.GetCode(err))
}

// The token is revoked when its push to another shard has passed every check of that shard's owner.
func TestPushRepos_revocationStopsAPreparedPush(t *testing.T) {
	directory := t.TempDir()
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: enableFailpoints(directory)})
	_, tip := f.createWithReadme("team/library")
	agent := f.Nodes[0].CreateRepository("team/agent")
	for f.Nodes[0].GetPlacement(agent.Name).Shard == f.Nodes[0].GetPlacement("team/library").Shard {
		agent = f.Nodes[0].CreateRepository(agent.Name + "x")
	}
	token := f.mintToken(api.TokenRequest{Repo: agent.Name, Access: api.AccessPush, PushRepos: []string{"team/library"}})
	library := testcluster.CloneWorkTree(t, f.Nodes[0].WithToken(token.Token).GetRemote("team/library"))
	library.CommitFile("a", nil)

	holdPath := filepath.Join(directory, string(failpoint.Prepared))
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	result := make(chan error)
	go func() { _, err := library.TryGit("push"); result <- err }()
	testcluster.WaitUntil(t, func() error { _, err := os.Stat(holdPath + failpoint.ReachedSuffix); return err })
	require.NoError(t, f.admin.RevokeTokenKeepingDerived(t.Context(), token.ID))
	require.NoError(t, os.Remove(holdPath))
	require.Error(t, <-result)
	require.Contains(t, library.RunGit("ls-remote", f.Nodes[0].GetRemote("team/library"), "main"), tip)
}

func TestMonitorToken_readsTheStatusWhileANodeIsDown(t *testing.T) {
	f := startFixture(t)
	monitor := f.admin.WithToken(f.mintToken(api.TokenRequest{Access: api.AccessMonitor}).Token)
	f.Nodes[2].Kill()
	_, err := monitor.GetCluster(t.Context())
	require.NoError(t, err)
	require.NoError(t, monitor.RevokeToken(t.Context(), client.OwnTokenID))
	_, err = monitor.GetCluster(t.Context())
	require.ErrorContains(t, err, "was revoked")
}
