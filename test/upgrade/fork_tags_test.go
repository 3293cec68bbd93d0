package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestUpgrade_keepTagsIsRefusedUntilEveryNodeReadsTagLists(t *testing.T) {
	t.Parallel()
	cluster := startReleasedCluster(t)
	node, executable := cluster.Nodes[0], testcluster.GetExecutable(t)
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("file", nil)
	source.RunGit("tag", "--annotate", "--message=release", "v1")
	source.RunGit("push", node.GetRemote(node.CreateRepository("team/parent").Name), "main", "v1")
	forkWithTags := func() int {
		return node.Send(http.MethodPost, "/v1/repos/team/parent/forks", api.ForkRequest{Name: "team/fork", Commit: commit, KeepTags: true}).StatusCode
	}

	installCurrentBinary(node, executable)
	node.Restart()
	cluster.WaitUntilHealthy()
	require.Equal(t, http.StatusServiceUnavailable, forkWithTags())

	cluster.KillAll()
	for _, node := range cluster.Nodes {
		installCurrentBinary(node, executable)
	}
	cluster.StartAll()
	cluster.WaitUntilHealthy()
	testcluster.WaitUntil(t, func() error {
		if code := forkWithTags(); code != http.StatusCreated {
			return fmt.Errorf("the fork got status %d", code)
		}
		return nil
	})
	require.Equal(t, "v1", testcluster.CloneWorkTree(t, node.GetRemote("team/fork")).RunGit("describe"))
}
