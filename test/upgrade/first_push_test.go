package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// Only a repository that is created at cluster version 5 adopts a branch, because an earlier one may have chosen main.
func TestFirstPush_choosesTheDefaultBranchFromVersion5(t *testing.T) {
	t.Parallel()
	d := startSingleNode(t, testcluster.Version4Release)
	d.node.CreateWithDefaults("released/app")
	restartWithCurrentBinary(d)
	d.node.CreateWithDefaults("upgraded/app")
	source := testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	for name, expected := range map[string]string{"released/app": "main", "upgraded/app": "master"} {
		source.RunGit("push", d.node.GetRemote(name), "main:master")
		var repository api.Repository
		d.node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
		require.Equal(t, expected, repository.DefaultBranch, name)
	}
}

func TestMisleadingRefNames_stayUsableAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	const name, path, defaultBranch = "stored/names", "/v1/repos/stored/names", "refs/heads/refs/heads/release"
	d, _ := startSingleShardCluster(t, testcluster.Version4Release)
	source := testcluster.NewWorkTree(t)
	first, second := source.CommitFile("a", nil), source.CommitFile("b", nil)
	refNames := []string{"refs/heads/HEAD", "refs/tags/-f", "refs/heads/" + first, defaultBranch}
	d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, DefaultBranch: defaultBranch}, nil)
	for _, refName := range refNames {
		source.RunGit("push", d.node.GetRemote(name), first+":"+refName)
	}
	restartWithCurrentBinary(d)

	readCommitID := func(revision string) string {
		var commit api.Commit
		d.node.Call(http.MethodGet, path+"/commits/"+revision, nil, &commit)
		return commit.ID
	}
	for _, refName := range refNames {
		require.Equal(t, first, readCommitID(refName))
		source.RunGit("push", "--force", d.node.GetRemote(name), second+":"+refName)
		require.Equal(t, second, readCommitID(refName))
	}
	require.Equal(t, first, readCommitID(first), "an id precedes a branch of that name")
	var landed api.Commit
	d.node.Call(http.MethodPost, path+"/commits", api.CommitRequest{
		Land: true, Message: "Add c", Author: api.Signature{Name: "Test", Email: "test@example.com"},
		Changes: []api.FileChange{{Path: "c", Content: new("c")}},
	}, &landed)
	require.Equal(t, landed.ID, readCommitID("HEAD"))
	for _, refName := range refNames[:len(refNames)-1] {
		d.node.Call(http.MethodDelete, path+"/refs/"+refName+"?expected_id="+second, nil, nil)
	}
	require.Equal(t, []string{landed.ID, defaultBranch}, strings.Fields(source.RunGit("ls-remote", "--refs", d.node.GetRemote(name))))
}
