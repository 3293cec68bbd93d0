package product

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/workspace"
	"gitfleet/test/testcluster"
)

func TestKnownIssue_workspaceBranchConflictsWithTheDefaultBranch(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	parent := f.Nodes[0].CreateRepository("eval/base")
	source := testcluster.NewWorkTree(t)
	source.CommitFile("task", []byte("task\n"))
	source.RunGit("push", parent.GetAuthenticatedRemote(), "main")
	sandbox := testcluster.CloneWorkTree(t, parent.GetAuthenticatedRemote())
	forkWorkspace := func(branch, name string) error {
		runInSandbox(t, sandbox, "git branch -m "+branch+"; gitfleet workspace save step")
		request := api.ForkRequest{Name: name}
		if err := workspace.SelectForkRefs(t.Context(), f.admin, parent.Name, "step", &request); err != nil {
			return err
		}
		return f.Nodes[0].TryCall("POST", "/v1/repos/eval/base/forks", request, nil)
	}
	require.NoError(t, forkWorkspace("work/x", "eval/first"))
	err := forkWorkspace("main/x", "eval/second")
	knownbug.ExpectFailure(t, "a workspace with main/x in place of main cannot be forked", func(t require.TestingT) { require.NoError(t, err) })
}
