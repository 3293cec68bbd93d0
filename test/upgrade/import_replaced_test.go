package upgrade

import (
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestUpgrade_knownIssueImportThroughAReleasedNodeChangesTheRepositoryThatTookTheName(t *testing.T) {
	t.Parallel()
	d, source := startReleasedNode(t), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	// runImport replaces the repository before the first request for which isTrigger returns true. The import must fail.
	runImport := func(name string, isTrigger func(*http.Request) bool) {
		var replacement sync.Once
		proxyURL := d.startProxy(func(request *http.Request, _ []byte) bool {
			if isTrigger(request) {
				replacement.Do(func() {
					assert.NoError(t, d.node.TryCall(http.MethodDelete, "/v1/repos/"+name, nil, nil))
					assert.NoError(t, d.node.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name}, nil))
				})
			}
			return true
		})
		command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "repo", "import", "--label=k=v", source.Directory, name)
		command.Env = gittest.BuildEnvironment("GITFLEET_URL="+proxyURL, "GITFLEET_TOKEN="+d.cluster.AdminToken)
		output, err := command.CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "was deleted or expired during the import")
		require.NotContains(t, string(output), "repo delete")
	}
	// runReplacedImport returns the refs of the replacement, whose settings must be unchanged.
	runReplacedImport := func(name string, isTrigger func(*http.Request) bool) string {
		runImport(name, isTrigger)
		var current api.Repository
		d.node.Call(http.MethodGet, "/v1/repos/"+name, nil, &current)
		require.Empty(t, current.Labels)
		return source.RunGit("ls-remote", d.node.GetRemote(name))
	}
	isAdvertisement := func(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, "/info/refs") }
	require.Empty(t, runReplacedImport("team/first", isAdvertisement))

	d.node.CreateRepository("team/before-push")
	var requestCount atomic.Int32
	require.Empty(t, runReplacedImport("team/before-push", func(*http.Request) bool { return requestCount.Add(1) == 2 }))

	d.node.CreateRepository("team/before-settings")
	var patchCount atomic.Int32
	runImport("team/before-settings", func(request *http.Request) bool { return request.Method == http.MethodPatch && patchCount.Add(1) == 2 })
	var replacement api.Repository
	d.node.Call(http.MethodGet, "/v1/repos/team/before-settings", nil, &replacement)
	knownbug.ExpectFailure(t, "an import through a node of 5c1499f changes the settings of the repository that took its name", func(t require.TestingT) {
		require.Empty(t, replacement.Labels)
	})

	d.node.CreateRepository("team/during-push")
	refs := runReplacedImport("team/during-push", isAdvertisement)
	knownbug.ExpectFailure(t, "an import through a node of 5c1499f pushes to the repository that took its name", func(t require.TestingT) { require.Empty(t, refs) })
}
