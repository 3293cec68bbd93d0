package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// An agent whose first commit release 0.4 has replayed never pulls, and lands once more after the upgrade.
func TestLanding_keepsARevertThroughTheUpgrade(t *testing.T) {
	t.Parallel()
	d := startSingleNode(t, testcluster.Version4Release)
	remote := d.node.GetRemote(d.node.CreateRepository("landing/app").Name)
	reverter := testcluster.CloneWorkTree(t, remote)
	reverter.CommitFile("base", nil)
	reverter.RunGit("push", remote, "HEAD:main")
	agent := testcluster.CloneWorkTree(t, remote)
	reverter.CommitFile("other", nil)
	reverter.RunGit("push", remote, "HEAD:main")
	agent.CommitFile("reverted", []byte("reverted\n"))
	agent.RunGit("push", remote, "HEAD:refs/land/main")
	reverter.RunGit("pull", "--ff-only", remote, "main")
	reverter.RunGit("revert", "--no-edit", "HEAD")
	reverter.RunGit("push", remote, "HEAD:main")

	restartWithCurrentBinary(d)
	require.Contains(t, agent.TraceGit("push", remote, "HEAD:refs/land/main"), "Already landed")
	agent.CommitFile("upgraded", []byte("upgraded"))
	agent.RunGit("push", remote, "HEAD:refs/land/main")
	reverter.RunGit("pull", "--ff-only", remote, "main")
	require.ElementsMatch(t, []string{"base", "other", "upgraded"}, strings.Fields(reverter.RunGit("ls-files")))
	reverter.RunGit("rev-parse", "--verify", "HEAD^2")
}
