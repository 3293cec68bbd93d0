package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// An agent whose first commit the previous release has replayed never pulls, and lands once more at each step.
func TestLanding_keepsARevertThroughTheUpgrade(t *testing.T) {
	t.Parallel()
	const name = "landing/app"
	var agent, reverter *testcluster.WorkTree
	expectedFiles := []string{"base", "other"}
	runScenarios(t, func(d *dataSet, step string) {
		remote := d.node.GetRemote(name)
		if agent == nil {
			d.node.CreateRepository(name)
			reverter = testcluster.CloneWorkTree(t, remote)
			reverter.CommitFile("base", nil)
			reverter.RunGit("push", remote, "HEAD:main")
			agent = testcluster.CloneWorkTree(t, remote)
			reverter.CommitFile("other", nil)
			reverter.RunGit("push", remote, "HEAD:main")
			agent.CommitFile("reverted", []byte("reverted\n"))
			agent.RunGit("push", remote, "HEAD:refs/land/main")
			reverter.RunGit("pull", "--ff-only", remote, "main")
			reverter.RunGit("revert", "--no-edit", "HEAD")
			reverter.RunGit("push", remote, "HEAD:main")
		}
		require.Contains(t, agent.TraceGit("push", remote, "HEAD:refs/land/main"), "Already landed")
		agent.CommitFile(step, []byte(step))
		agent.RunGit("push", remote, "HEAD:refs/land/main")
		reverter.RunGit("pull", "--ff-only", remote, "main")
		expectedFiles = append(expectedFiles, step)
		require.ElementsMatch(t, expectedFiles, strings.Fields(reverter.RunGit("ls-files")))
		_, err := reverter.TryGit("rev-parse", "--verify", "HEAD^2")
		require.Equal(t, step == "old-follower" || step == "upgraded", err == nil, "whether the owner of step %s merges", step)
		if step != "released" {
			checkLandingSetting(d, name, step)
		}
	})
}

// checkLandingSetting requires that the setting is refused until no owner would ignore it.
func checkLandingSetting(d *dataSet, name, step string) {
	var repository api.Repository
	d.node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
	require.Equal(d.t, api.LandingMerge, repository.Landing)
	expectedStatus := http.StatusServiceUnavailable
	if d.version >= model.ClusterVersion5 {
		expectedStatus = http.StatusOK
	}
	response := d.node.Send(http.MethodPatch, "/v1/repos/"+name, `{"landing": "rebase"}`)
	require.Equal(d.t, expectedStatus, response.StatusCode, step)
}
