package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// These requests store no new format, but their gateway and their owner can run different releases.
func TestScenario_requestsWorkBetweenBothReleases(t *testing.T) {
	t.Parallel()
	runScenarios(t, sendVersion5Requests, pushFirstBranch, restoreIntoTheSameCluster, newLandingScenario())
}

func sendVersion5Requests(d *dataSet, namespace string) {
	parent := d.repositories["stored/small"]
	target := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/requested"})
	path, commit := "/v1/repos/"+target.Name, target.RunGit("rev-parse", "main")
	for _, sent := range []request{
		{method: http.MethodGet, path: path + "/commits?base=v1"},
		{method: http.MethodGet, path: path + "/diff?base=v1&path=text"},
		{method: http.MethodGet, path: path + "/compare?base=v1&merge_base=true"},
		{method: http.MethodGet, path: path + "/archive?prefix=package/"},
		{method: http.MethodGet, path: path + "/raw?path=text&lfs=true"},
		{method: http.MethodPost, path: path + "/prewarm", body: api.PrewarmRequest{Commits: []string{commit}}},
		{method: http.MethodPatch, path: path, body: api.UpdateRequest{RequireLFSObjects: new(false)}},
		{method: http.MethodPatch, path: path, body: `{"landing": "rebase"}`},
		{method: http.MethodPost, path: path + "/forks", body: api.ForkRequest{Name: namespace + "/with-refs", Refs: map[string]string{"refs/heads/main": commit}}},
		{method: http.MethodPost, path: "/v1/cluster/nodes/" + d.node.ID + "/maintenance?duration_seconds=0"},
	} {
		d.node.Call(sent.method, sent.path, sent.body, nil)
	}
	for _, input := range []api.TokenRequest{
		{Access: api.AccessMonitor},
		{Namespace: namespace, Access: api.AccessPush, PushRefs: []string{}},
		{Namespace: namespace, Access: api.AccessRead, ReadNamespaces: []string{"stored"}},
		{Namespace: namespace, Access: api.AccessPush, PushRepos: []string{parent.Name}},
		{Repo: target.Name, Access: api.AccessWrite, MaxForks: new(int64(1))},
	} {
		d.node.Call(http.MethodPost, "/v1/tokens", input, nil)
	}
}

// pushFirstBranch requires that a first push chooses the default branch, whichever release has created the repository.
func pushFirstBranch(d *dataSet, namespace string) {
	names := []string{namespace + "/adopting"}
	if namespace == "upgraded" {
		names = append(names, "released/empty", "old-owner/empty", "old-follower/empty")
	}
	d.node.CreateWithDefaults(namespace + "/adopting")
	d.node.CreateWithDefaults(namespace + "/empty")
	source := testcluster.NewWorkTree(d.t)
	source.CommitFile("a", nil)
	for _, name := range names {
		source.RunGit("push", d.node.GetRemote(name), "main:master")
		d.checks = append(d.checks, func(node *testcluster.Node) {
			var stored api.Repository
			node.Call(http.MethodGet, "/v1/repos/"+name, nil, &stored)
			require.Equal(d.t, "master", stored.DefaultBranch, name)
		})
	}
}

// restoreIntoTheSameCluster restores a repository and its fork at once, and so before the rise too.
func restoreIntoTheSameCluster(d *dataSet, namespace string) {
	source, store := namespace+"-source", d.t.TempDir()
	parent := d.createRepository(source+"/parent", "sha1")
	d.pushCommit(parent, smallPushBytes)
	fork := d.forkRepository(parent, api.ForkRequest{Name: source + "/fork", Landing: api.LandingRebase})
	d.node.CreateWithDefaults(source + "/unwritten")
	require.NoError(d.t, d.runBackupCommand("create", store))
	require.NoError(d.t, d.runBackupCommand("restore", store, source, "--as", namespace+"-restored"))
	for _, stored := range []*repository{parent, fork} {
		restored := *stored
		restored.Name, restored.Token = strings.Replace(stored.Name, "-source", "-restored", 1), d.cluster.AdminToken
		d.repositories[restored.Name] = &restored
	}
	d.checks = append(d.checks, func(node *testcluster.Node) {
		node.Call(http.MethodGet, "/v1/repos/"+namespace+"-restored/unwritten", nil, nil)
		var restored api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+namespace+"-restored/fork", nil, &restored)
		require.Equal(d.t, api.LandingRebase, restored.Landing)
	})
}

// newLandingScenario has an agent that never pulls. Its first commit is reverted, and it lands once more at each step.
func newLandingScenario() scenario {
	const name = "landing/app"
	var agent, reverter *testcluster.WorkTree
	expectedFiles := []string{"base", "other"}
	return func(d *dataSet, step string) {
		remote := d.node.GetRemote(name)
		if agent == nil {
			d.node.CreateRepository(name)
			reverter = testcluster.CloneWorkTree(d.t, remote)
			reverter.CommitFile("base", nil)
			reverter.RunGit("push", remote, "HEAD:main")
			agent = testcluster.CloneWorkTree(d.t, remote)
			reverter.CommitFile("other", nil)
			reverter.RunGit("push", remote, "HEAD:main")
			agent.CommitFile("reverted", []byte("reverted\n"))
			agent.RunGit("push", remote, "HEAD:refs/land/main")
			reverter.RunGit("pull", "--ff-only", remote, "main")
			reverter.RunGit("revert", "--no-edit", "--mainline=1", "HEAD")
			reverter.RunGit("push", remote, "HEAD:main")
		}
		require.Contains(d.t, agent.TraceGit("push", remote, "HEAD:refs/land/main"), "Already landed")
		landed := agent.CommitFile(step, []byte(step))
		agent.RunGit("push", remote, "HEAD:refs/land/main")
		reverter.RunGit("pull", "--ff-only", remote, "main")
		expectedFiles = append(expectedFiles, step)
		require.ElementsMatch(d.t, expectedFiles, strings.Fields(reverter.RunGit("ls-files")))
		require.Equal(d.t, landed, reverter.RunGit("rev-parse", "--verify", "HEAD^2"), step)
	}
}
