package product

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestCreateToken_withARepositoryIDOpensNoNamesake(t *testing.T) {
	node := startFixture(t).Nodes[0]
	earlier := node.CreateRepository("team/app")
	node.DeleteRepository(earlier.Name)
	for id, expectedStatus := range map[string]int{earlier.ID: 404, node.CreateRepository(earlier.Name).ID: 201, "invalid": 400} {
		response, err := node.TrySend(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: earlier.Name, Access: api.AccessWrite}, http.Header{api.RepositoryIDHeader: {id}})
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, id)
	}
}

func TestCommandLine_refusesTheRemoteOfAnotherServer(t *testing.T) {
	const publicURL, foreignRemote = "https://git.example.com", "https://staging.example.com/team/app.git"
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--public-url=" + publicURL}})
	cli := f.newCommandLine()
	cli.runCommand("repo", "create", "team/app")
	for _, arguments := range [][]string{
		{"repo", "delete", "--purge", foreignRemote},
		{"repo", "gc", foreignRemote},
		{"repo", "fork", foreignRemote, "team/fork"},
		{"repo", "merge", "team/app", "main", "--from", foreignRemote},
		{"token", "create", "--repo", foreignRemote},
		{"token", "create", "--repo", "team/app", "--push-repo", foreignRemote},
	} {
		cli.requireFailure("staging.example.com, which is no configured URL", arguments...)
	}
	for _, origin := range []string{publicURL, f.Nodes[0].URL} {
		require.Equal(t, "team/app", runJSON[api.Repository](cli, "repo", "show", origin+"/team/app.git").Name)
		token := runJSON[api.Token](cli, "token", "create", "--namespace", "other", "--read-repo", origin+"/team/app.git")
		require.Equal(t, []string{"team/app"}, token.ReadRepos)
	}
}

func TestCommandLine_misreadsNoNumber(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	cli.runCommand("repo", "create", "team/app", "--label=a=1")
	cli.requireFailure("--ttl is 0", "token", "create", "--repo=team/app", "--ttl=0s")
	cli.requireFailure("without commas", "node", "--max-repository-bytes=1,5GB")
	cli.requireFailure("whole decimal number", "backup", "delete", t.TempDir(), "--keep=0x10")
	require.Equal(t, map[string]string{"removed": "a"}, runJSON[map[string]string](cli, "repo", "unlabel", "team/app", "a"))
}
