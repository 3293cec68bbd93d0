package product

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestCommandLine_forkKeepsTags(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	getRemote := func(repository api.Repository) string {
		return strings.Replace(repository.Remote, "://", "://git:"+repository.Token+"@", 1)
	}
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("file", nil)
	source.RunGit("tag", "--annotate", "--message=release", "v1")
	source.RunGit("push", getRemote(runJSON[api.Repository](cli, "repo", "create", "team/app")), "main", "v1")
	fork := runJSON[api.Repository](cli, "repo", "fork", "team/app", "team/fork", "--commit="+commit, "--keep-tags")
	require.Equal(t, "v1", testcluster.CloneWorkTree(t, getRemote(fork)).RunGit("describe"))
}
