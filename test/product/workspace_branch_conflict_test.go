package product

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/workspace"
	"gitfleet/test/testcluster"
)

func TestWorkspace_isForkedWithABranchThatConflictsWithTheDefaultBranch(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	for defaultBranch, branch := range map[string]string{"main": "main/x", "release/1": "release"} {
		var parent, fork api.Repository
		f.Nodes[0].Call("POST", "/v1/repos", api.CreateRequest{Name: "eval/" + strings.ReplaceAll(branch, "/", "-"), DefaultBranch: defaultBranch}, &parent)
		source := testcluster.NewWorkTree(t)
		source.CommitFile("task", []byte("task\n"))
		source.RunGit("push", parent.GetAuthenticatedRemote(), "main:refs/heads/"+defaultBranch)
		sandbox := testcluster.CloneWorkTree(t, parent.GetAuthenticatedRemote())
		sandbox.CommitFile("work", []byte("work\n"))
		runInSandbox(t, sandbox, "git branch -m temporary; git branch -m "+branch+"; gitfleet workspace save step")
		request := api.ForkRequest{Name: parent.Name + "-fork"}
		require.NoError(t, workspace.SelectForkRefs(t.Context(), f.admin, parent.Name, "step", &request))
		f.Nodes[0].Call("POST", "/v1/repos/"+parent.Name+"/forks", request, &fork)

		restored := testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote())
		require.Equal(t, source.RunGit("rev-parse", "HEAD"), restored.RunGit("rev-parse", "HEAD"))
		runInSandbox(t, restored, "gitfleet workspace restore step")
		for _, arguments := range [][]string{{"for-each-ref", "refs/heads"}, {"symbolic-ref", "HEAD"}, {"status", "--porcelain"}} {
			require.Equal(t, sandbox.RunGit(arguments...), restored.RunGit(arguments...))
		}
	}
}
