package product

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestLanding_knownIssueAcceptsTheRebaseOfARevertedReplay(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/app", Landing: api.LandingRebase}, nil)
	remote, reverter := node.GetRemote("team/app"), testcluster.NewWorkTree(t)
	reverter.CommitFile("config", []byte("1\n2\n3\n4\n5\n"))
	reverter.RunGit("push", remote, "main")
	agent := testcluster.CloneWorkTree(t, remote)
	agent.Environment = []string{"GIT_COMMITTER_DATE=1700000000 +0000"}
	reverter.CommitFile("config", []byte("one\n2\n3\n4\n5\n")) // The replay then has another patch id.
	reverter.RunGit("push", remote, "main")
	original := agent.CommitFile("config", []byte("1\n2\n3\nreverted\n5\n"))
	agent.RunGit("push", "origin", "HEAD:refs/land/main")
	reverter.RunGit("pull", "--ff-only", remote, "main")
	reverter.RunGit("revert", "--no-edit", "HEAD")
	reverter.RunGit("push", remote, "main")

	agent.RunGit("pull", "--rebase")
	rebased := agent.RunGit("rev-parse", "HEAD")
	agent.RunGit("reset", "--hard", "origin/main")
	agent.RunGit("cherry-pick", original)
	require.Equal(t, rebased, agent.RunGit("rev-parse", "HEAD"), "a deliberate repetition is the same commit")
	knownbug.ExpectFailure(t, "a pull after the revert of a replay restores the change", func(t require.TestingT) {
		_, err := agent.TryGit("push", "origin", rebased+":refs/land/main")
		require.Error(t, err)
	})
}
