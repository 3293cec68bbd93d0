package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// buildClientCommand returns the command line with which a client runs an operation:
// clone, shallow-clone, fetch or push.
func buildClientCommand(installation, client, operation, remote, directory string) []string {
	gitArguments := map[string][]string{
		"clone":         {"clone", remote, directory},
		"shallow-clone": {"clone", "--depth=1", remote, directory},
		"fetch":         {"-C", directory, "fetch"},
		"push":          {"-C", directory, "push"},
	}[operation]
	return map[string][]string{
		"system-git":     slices.Insert(gitArguments, 0, "git"),
		"newest-git":     slices.Insert(gitArguments, 0, installation+"/conda/bin/git"),
		"go-git":         {installation + "/gogit", operation, remote, directory},
		"libgit2":        {installation + "/conda/bin/python", "clients/libgit2.py", operation, remote, directory},
		"isomorphic-git": {"node", "clients/isomorphic-git.cjs", operation, remote, directory},
	}[client]
}

func TestClients_cloneFetchAndPush(t *testing.T) {
	installation, err := filepath.Abs("../bin/clients")
	require.NoError(t, err)
	if _, err := os.Stat(installation); err != nil {
		t.Skip("run .ci/install-clients first")
	}
	cluster := testcluster.Start(t, testcluster.Options{})
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(40, 20, 400)
	source.RunGit("tag", "--message=Version 1", "v1", "main~3")
	cluster.Nodes[0].CreateRepository("clients/baseline")
	source.RunGit("push", "--mirror", cluster.Nodes[0].GetRemote("clients/baseline"))

	for _, client := range []string{"system-git", "newest-git", "go-git", "libgit2", "isomorphic-git"} {
		for _, cloneOperation := range []string{"clone", "shallow-clone"} {
			t.Run(client+"/"+cloneOperation, func(t *testing.T) {
				t.Parallel()
				name, workTree := client+"/"+cloneOperation, testcluster.NewEmptyDirectory(t)
				cluster.Nodes[0].ForkRepository("clients/baseline", name)
				runClient := func(operation string) {
					arguments := buildClientCommand(installation, client, operation, cluster.Nodes[1].GetRemote(name), workTree.Directory)
					command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
					command.Env = gittest.BuildEnvironment("NODE_PATH=" + installation + "/node_modules")
					output, err := command.CombinedOutput()
					require.NoError(t, err, "%s: %s", operation, output)
				}
				runClient(cloneOperation)
				require.Equal(t, source.ResolveID("main").String(), workTree.RunGit("rev-parse", "HEAD"))

				pushed := workTree.CommitFile("module0/data", testcluster.GenerateBytes(1, 4000))
				runClient("push")
				other := testcluster.CloneWorkTree(t, cluster.Nodes[2].GetRemote(name))
				require.Equal(t, pushed, other.RunGit("rev-parse", "HEAD"))

				fetched := other.CommitFile("module0/data", testcluster.GenerateBytes(1, 4100))
				other.RunGit("push")
				runClient("fetch")
				require.Equal(t, fetched, workTree.RunGit("rev-parse", "origin/main"))
				workTree.RunGit("fsck", "--full")
			})
		}
	}
}
