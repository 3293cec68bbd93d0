package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestUpgrade_releasedOwnerRefusesAndServesAdmittedObjects(t *testing.T) {
	t.Parallel()
	cluster := startReleasedCluster(t)
	upgraded, released := cluster.Nodes[0], cluster.Nodes[1]
	unchecked := testcluster.NewWorkTree(t)
	unchecked.CommitFile(".gitmodules", []byte("[submodule \"a\"]\n\turl = -option\n"))
	unchecked.RunGit("push", released.GetRemote(released.CreateRepository("team/unchecked").Name), "main")

	source := gittest.NewRepository(t, object.SHA1)
	writeObject := func(objectType string, content []byte) object.ID {
		output := source.RunGitWithInput(content, "hash-object", "-w", "--literally", "--stdin", "-t", objectType)
		return source.ResolveID(strings.TrimSpace(string(output)))
	}
	entry := object.AppendTreeEntry(nil, object.ModeFile, []byte("a"), writeObject("blob", nil))
	tree := writeObject("tree", append(entry, entry...)).String()
	commit := source.RunGit("commit-tree", "-m", "Duplicates", tree)

	executable := testcluster.GetExecutable(t)
	installCurrentBinary(upgraded, executable)
	upgraded.Restart()
	cluster.WaitUntilBalanced()
	var admittedName, refusedName string
	for number := 0; admittedName == "" || refusedName == ""; number++ {
		require.Less(t, number, 200, "admitted to %q, refused by %q", admittedName, refusedName)
		name := upgraded.CreateRepository(fmt.Sprint("team/duplicates-", number)).Name
		remote := upgraded.GetRemote(name)
		if _, err := unchecked.TryGit("--git-dir="+source.Directory, "push", "-o", "admit-objects="+tree, remote, commit+":refs/heads/main"); err == nil {
			admittedName = name
		} else {
			require.ErrorContains(t, err, tree+`: entry "a" is a duplicate`) // The released wording has no check name.
			require.Empty(t, source.RunGit("ls-remote", remote))
			refusedName = name
		}
	}
	upgraded.Stop()
	require.Equal(t, tree, testcluster.CloneWorkTree(t, released.GetRemote(admittedName), "--bare").RunGit("rev-parse", "main^{tree}"))

	// A .gitmodules that the release accepted does not block later commits.
	cluster.KillAll()
	for _, node := range cluster.Nodes {
		installCurrentBinary(node, executable)
	}
	cluster.StartAll()
	cluster.WaitUntilHealthy()
	unchecked.CommitFile("file", nil)
	unchecked.RunGit("push", "--no-thin", upgraded.GetRemote("team/unchecked"), "main")
}
