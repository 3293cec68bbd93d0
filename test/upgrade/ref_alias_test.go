package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestUpgrade_rejectsAPushToTheAliasOfAnOverlongRef(t *testing.T) {
	t.Parallel()
	d := startSingleNode(t, testcluster.Version3Release)
	target := d.createRepository("team/app", "sha1")
	remote := d.node.GetRemote(target.Name)
	target.CommitFile("a", nil)
	target.RunGit("push", remote, "main", "main:refs/heads/"+strings.Repeat("x", 256))
	restartWithCurrentBinary(d)
	listRefs := func() []string { return strings.Split(target.RunGit("ls-remote", remote, "refs/heads/x*"), "\n") }
	_, alias, _ := strings.Cut(listRefs()[0], "\t")
	require.Contains(t, alias, "-truncated-")
	target.CommitFile("b", nil)
	_, err := target.TryGit("push", remote, "main:"+alias)
	require.ErrorContains(t, err, "push to its full name")
	target.RunGit("push", remote, "main:refs/heads/"+strings.Repeat("x", 256))
	require.Equal(t, []string{target.RunGit("rev-parse", "main") + "\t" + alias}, listRefs())
}
