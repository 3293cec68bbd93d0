package product

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestImportRefreshesExistingRepository(t *testing.T) {
	f := startFixture(t)
	cli, source := f.newCommandLine(), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("branch", "old")
	baseline := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	fork := f.Nodes[0].ForkRepository("team/app", "team/fork")
	listRefs := func(remote string) string { return source.RunGit("ls-remote", "--symref", remote) }
	firstRefs := listRefs(".")

	source.CommitFile("b", nil)
	source.RunGit("tag", "v2")
	refreshed := runJSON[api.Repository](cli, "repo", "import", "file://"+source.Directory, "team/app", "--label=upstream=v2")
	require.Equal(t, []string{baseline.ID, "v2"}, []string{refreshed.ID, refreshed.Labels["upstream"]})
	secondRefs := listRefs(".")
	require.Equal(t, secondRefs, listRefs(baseline.GetAuthenticatedRemote()))

	source.RunGit("commit", "--amend", "--message=Rewritten")
	source.RunGit("branch", "--move", "old", "new")
	cli.requireFailure("--force", "repo", "import", source.Directory, "team/app", "--prune")
	for _, branch := range []string{"main", "trunk"} {
		unrelated := testcluster.NewWorkTree(t, "--initial-branch="+branch)
		unrelated.CommitFile("other", nil)
		cli.requireFailure("already exists", "repo", "import", unrelated.Directory, "team/app")
		cli.requireFailure("--force", "repo", "import", unrelated.Directory, "team/app", "--default-branch="+branch)
	}
	require.Equal(t, secondRefs, listRefs(baseline.GetAuthenticatedRemote()))

	cli.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune")
	require.Equal(t, listRefs("."), listRefs(baseline.GetAuthenticatedRemote()))
	require.Equal(t, firstRefs, listRefs(fork.GetAuthenticatedRemote()))

	source.RunGit("branch", "--move", "main", "trunk")
	cli.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune", "--default-branch=trunk")
	require.Equal(t, listRefs("."), listRefs(baseline.GetAuthenticatedRemote()))
	cli.runCommand("repo", "update", "team/app", "--read-only")
	cli.requireFailure("--read-only=false", "repo", "import", source.Directory, "team/app")
}
