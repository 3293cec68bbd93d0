package product

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestDefaultBranch_isTheFirstBranchUnlessChosen(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--restore-window=1h"}})
	node, cli, source := f.Nodes[0], f.newCommandLine(), testcluster.NewWorkTree(t)
	tip := source.CommitFile("a", nil)
	repositoryCount := 0
	newName := func() string {
		repositoryCount++
		return fmt.Sprint("team/app", repositoryCount)
	}
	createRepository := func() string { return node.CreateWithDefaults(newName()).Name }
	pushRefs := func(name, refNames string) {
		arguments := []string{"push", node.GetRemote(name)}
		for refName := range strings.FieldsSeq(refNames) {
			arguments = append(arguments, "main:refs/"+refName)
		}
		source.RunGit(arguments...)
	}
	requireDefault := func(name, expected string) {
		t.Helper()
		pushRefs(name, "heads/later")
		require.Equal(t, expected, decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name, nil)).DefaultBranch)
	}
	for pushes, expected := range map[string]string{
		"heads/master, heads/main": "master", "heads/a heads/master heads/main": "main", "heads/a heads/master": "master",
		"heads/a heads/b": "a", "tags/v1 notes/commits, heads/trunk": "trunk", "land/trunk": "trunk",
	} {
		name := createRepository()
		for refNames := range strings.SplitSeq(pushes, ",") {
			pushRefs(name, refNames)
		}
		requireDefault(name, expected)
		require.Equal(t, tip, testcluster.CloneWorkTree(t, node.GetRemote(name), "--depth=1").RunGit("rev-parse", "HEAD"))
	}

	name := createRepository()
	f.createCommit(name, newCommitRequest("trunk", "", "a", "a"))
	requireDefault(name, "trunk")
	name = createRepository()
	f.createMerge(name, api.MergeRequest{SourceRepo: "team/app1", SourceRef: tip, Branch: "trunk", Strategy: api.StrategyFastForward})
	requireDefault(name, "trunk")

	parent := createRepository()
	pushRefs(parent, "tags/v1")
	whole := node.ForkRepository(parent, newName()).Name
	requireDefault(f.forkWithToken(f.AdminToken, parent, api.ForkRequest{Name: newName(), Ref: "v1"}).Name, "main")
	node.DeleteRepository(parent)
	f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/"+parent+"/restore", api.RestoreRequest{})
	node.Call("PUT", "/v1/repos/"+parent+"/refs/heads/trunk", api.RefRequest{Target: tip}, nil)
	requireDefault(parent, "trunk")
	requireDefault(whole, "later")
	requireDefault(node.ForkRepository(parent, newName()).Name, "trunk")

	requireDefault(runJSON[api.Repository](cli, "repo", "create", newName()).Name, "later")
	requireDefault(runJSON[api.Repository](cli, "repo", "import", testcluster.NewWorkTree(t).Directory, newName()).Name, "later")
	requireDefault(runJSON[api.Repository](cli, "repo", "create", newName(), "--default-branch=main").Name, "main")
	name = createRepository()
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+name, api.UpdateRequest{DefaultBranch: new("main")})
	requireDefault(node.ForkRepository(name, newName()).Name, "main")
	requireDefault(name, "main")

	name, store := node.CreateWithDefaults("saved/empty").Name, t.TempDir()
	cli.runCommand("backup", "create", store)
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/"+name+"?purge=true", nil)
	cli.runCommand("backup", "restore", store, name)
	requireDefault(name, "later")
}

func TestImport_choosesTheFormatOfAnEmptyRepository(t *testing.T) {
	cli := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}).newCommandLine()
	source := testcluster.NewWorkTree(t, "--object-format=sha256", "--initial-branch=master")
	source.CommitFile("a", nil)
	cli.runCommand("repo", "create", "team/open")
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/open")
	require.Equal(t, []string{"sha256", "master"}, []string{imported.ObjectFormat, imported.DefaultBranch})
	cli.runCommand("repo", "create", "team/chosen", "--object-format=sha1")
	cli.requireFailure("object format", "repo", "import", source.Directory, "team/chosen")
}

func TestDefaultBranch_isNotChosenByATokenWithPushRefs(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	node, source := f.Nodes[0], testcluster.NewWorkTree(t)
	tip := source.CommitFile("a", nil)
	requireDefault := func(name, expected string) {
		t.Helper()
		require.Equal(t, expected, decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name, nil)).DefaultBranch)
	}
	node.CreateWithDefaults("team/app")
	agent := node.WithToken(f.mintRestrictedToken("team/app", "refs/heads/agent/*"))
	agent.Call("POST", "/v1/repos/team/app/commits", newCommitRequest("agent/commit", "", "a", "a"), nil)
	source.RunGit("push", agent.GetRemote("team/app"), "main:agent/pushed")
	source.RunGit("push", agent.GetRemote("team/app"), "main:refs/land/agent/landed")
	agent.Call("PUT", "/v1/repos/team/app/refs/heads/agent/ref", api.RefRequest{Target: tip}, nil)
	requireDefault("team/app", "main")
	source.CommitFile("b", nil)
	source.RunGit("push", node.GetRemote("team/app"), ":agent/ref", "main:agent/pushed")
	requireDefault("team/app", "main")
	source.RunGit("push", node.GetRemote("team/app"), "main:master")
	requireDefault("team/app", "master")

	node.CreateWithDefaults("team/landed")
	source.RunGit("push", node.WithToken(f.mintRestrictedToken("team/landed", "refs/land/main")).GetRemote("team/landed"), "main:refs/land/main")
	source.RunGit("push", node.GetRemote("team/landed"), "main:topic")
	requireDefault("team/landed", "main")
}
