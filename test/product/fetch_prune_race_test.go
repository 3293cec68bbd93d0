package product

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestFetchSurvivesPruneOfAcknowledgedCommits(t *testing.T) {
	const commitCount = 20 // Git sends 16 haves in the first round.
	f, local, unrelated := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}), testcluster.NewWorkTree(t), testcluster.NewWorkTree(t)
	for range commitCount {
		local.RunGit("commit", "--allow-empty", "--message=Local")
	}
	unrelated.CommitFile("a", nil)
	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	fetchDuringPrune := func(version string) error {
		cli, clone, repository := f.newCommandLine(), testcluster.CloneWorkTree(t, local.Directory), f.Nodes[0].CreateRepository("team/v"+version)
		unrelated.RunGit("push", repository.GetAuthenticatedRemote(), "main")
		local.RunGit("push", repository.GetAuthenticatedRemote(), "main:topic")
		local.RunGit("push", repository.GetAuthenticatedRemote(), ":topic")
		var isPruned atomic.Bool
		proxy := httputil.NewSingleHostReverseProxy(nodeURL)
		proxy.ModifyResponse = func(response *http.Response) error {
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			response.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.Contains(body, []byte("ACK ")) && !isPruned.Swap(true) {
				_, err := f.admin.CollectGarbage(t.Context(), repository.Name, api.GarbageCollectionRequest{Prune: api.PruneNow})
				assert.NoError(t, err)
			}
			return err
		}
		server := httptest.NewServer(proxy)
		defer server.Close()
		arguments := []string{"-c", "protocol.version=" + version, "-c", "http.extraHeader=Authorization: Bearer " + f.AdminToken,
			"fetch", server.URL + "/" + repository.Name + ".git", "main"}
		_, err := cli.tryProgram("", "git", append([]string{"-C", clone.Directory}, arguments...)...)
		require.True(t, isPruned.Load())
		clone.RunGit(arguments...)
		for _, option := range []string{"--no-tags", "--depth=1"} { // These clones get no acknowledgment.
			laterClone := testcluster.CloneWorkTree(t, local.Directory)
			laterClone.RunGit(append(arguments, option)...)
			require.Equal(t, unrelated.RunGit("rev-parse", "main"), laterClone.RunGit("rev-parse", "FETCH_HEAD"), option)
		}
		return err
	}
	require.NoError(t, fetchDuringPrune("2"))
	require.NoError(t, fetchDuringPrune("0"))
}
