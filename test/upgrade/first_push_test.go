package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// Only a repository that is created at cluster version 5 adopts a branch, because an earlier one may have chosen main.
func TestFirstPush_choosesTheDefaultBranchFromVersion5(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, step string) {
		source := testcluster.NewWorkTree(t)
		source.CommitFile("a", nil)
		expectedBranches := map[string]string{step + "/app": "main"}
		expectedArchiveStatus := map[string]int{"released": http.StatusBadRequest, "upgraded": http.StatusOK}[step]
		d.node.CreateWithDefaults(step + "/app")
		d.node.CreateWithDefaults(step + "/empty")
		if d.version >= model.ClusterVersion5 {
			expectedBranches = map[string]string{"upgraded/app": "master", "released/empty": "main", "old-follower/empty": "main"}
		} else if step != "released" {
			expectedArchiveStatus = http.StatusServiceUnavailable
		}
		for name, expected := range expectedBranches {
			source.RunGit("push", d.node.GetRemote(name), "main:master")
			d.checks = append(d.checks, func(node *testcluster.Node) {
				var repository api.Repository
				node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
				require.Equal(t, expected, repository.DefaultBranch, name)
			})
		}
		require.Equal(t, expectedArchiveStatus, d.node.Send(http.MethodGet, "/v1/repos/"+step+"/app/archive?ref=master&prefix=a/", nil).StatusCode)
	})
}

func TestMisleadingRefNames_stayUsableAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	const name, path, defaultBranch = "stored/names", "/v1/repos/stored/names", "refs/heads/refs/heads/release"
	d, _ := startSingleShardCluster(t, testcluster.PreviousRelease)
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
