package product

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestLFS_archiveDoesNotReadTheHiddenPointerThatASubmoduleNames(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node := f.Nodes[0]
	node.CreateRepository("team/base")
	author := testcluster.NewWorkTree(t)
	start, hidden := author.CommitFile("README", nil), f.uploadLFSObject("team/base", []byte("solution")).Encode()
	author.CommitFile("answer", hidden)
	author.RunGit("push", node.GetRemote("team/base"), "main")
	node.Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/task", Commit: start}, nil)

	hiddenID, err := object.SHA1.ComputeID(object.TypeBlob, hidden)
	require.NoError(t, err)
	agent := testcluster.CloneWorkTree(t, node.GetRemote("team/task"))
	agent.RunGit("update-index", "--add", "--cacheinfo", "160000,"+hiddenID.String()+",module")
	agent.RunGit("commit", "--message=Add a submodule")
	agent.RunGit("push")
	f.requireStatus(http.StatusOK, f.AdminToken, http.MethodGet, "/v1/repos/team/task/archive?lfs=true", nil)
}
