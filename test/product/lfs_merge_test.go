package product

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestLFS_rejectedMergeCopiesNoObject(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	node := f.Nodes[0]
	// The second pack is spooled, and reduced by a squash.
	for name, fillerBytes := range map[string]int{"team/small": 10, "team/large": 3 << 20} {
		node.CreateRepository(name)
		maintainer := testcluster.NewWorkTree(t)
		start := maintainer.CommitFile("README", nil)
		maintainer.RunGit("push", node.GetRemote(name), "main")
		fork, content := node.ForkRepository(name, name+"-fork").Name, []byte("weights")
		agent := testcluster.CloneWorkTree(t, node.GetRemote(fork))
		agent.CommitFile("filler", testcluster.GenerateBytes(1, fillerBytes))
		agent.CommitFile("model", f.uploadLFSObject(fork, content).Encode())
		agent.RunGit("push")
		maintainer.CommitFile("model", []byte("conflicting"))
		maintainer.RunGit("push", node.GetRemote(name), "main")

		path, request := "/v1/repos/"+name+"/merges", api.MergeRequest{SourceRepo: fork, SourceRef: "main"}
		for _, request.Strategy = range []string{api.StrategyFastForward, api.StrategyMerge, api.StrategyRebase, api.StrategySquash} {
			require.Equal(t, http.StatusConflict, node.Send(http.MethodPost, path, request).StatusCode, request.Strategy)
		}
		var repository api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
		require.False(t, repository.RequireLFSObjects)
		f.requireNoLFSObjects(name, content)

		maintainer.RunGit("push", "--force", node.GetRemote(name), start+":refs/heads/main")
		response, err := node.TrySend(http.MethodPost, path, request, http.Header{api.IdempotencyKeyHeader: {name}})
		require.NoError(t, err)
		require.Equal(t, http.StatusCreated, response.StatusCode)
		f.requireLFSObjects(name, content)
	}
}
