package product

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func enableFailpoints(directory string) func(*testcluster.Node) {
	return func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+directory)
	}
}

// tryFork forks parent with its token. It returns nil if a max_forks refuses that.
func (f *fixture) tryFork(parent *api.Repository, input api.ForkRequest) *api.Repository {
	fork, err := f.admin.WithToken(parent.Token).ForkRepository(f.t.Context(), parent.Name, input)
	if err != nil {
		assert.ErrorContains(f.t, err, "have reached its max_forks")
		assert.Equal(f.t, "forbidden", client.GetCode(err))
	}
	return fork
}

func TestMaxForks_countsTheForksOfAllDerivedTokensExactly(t *testing.T) {
	f := startFixture(t)
	base, _ := f.createWithReadme("team/base")
	agent := f.tryFork(&base, api.ForkRequest{Name: "team/agent"})
	path := "/v1/repos/team/agent/forks"
	f.requireStatus(403, agent.Token, "POST", path, api.ForkRequest{Name: "team/refused", MaxForks: new(int64(api.DefaultMaxForks + 1))})
	f.requireStatus(400, agent.Token, "POST", path, api.ForkRequest{Name: "team/refused", Ref: "absent"})
	f.requireStatus(409, agent.Token, "POST", path, api.ForkRequest{Name: "team/base"})

	// These are three forks, of which one is deleted and one is requested twice.
	limited := f.tryFork(agent, api.ForkRequest{Name: "team/limited", MaxForks: new(int64(1))})
	leaf := f.tryFork(limited, api.ForkRequest{Name: "team/leaf"})
	require.Nil(t, f.tryFork(leaf, api.ForkRequest{Name: "team/refused"}))
	f.requireStatus(204, leaf.Token, "DELETE", "/v1/repos/team/leaf", nil)
	require.Nil(t, f.tryFork(limited, api.ForkRequest{Name: "team/refused"}))
	forkOnce := func() api.Repository {
		return decodeJSON[api.Repository](t, f.requireStatus(201, agent.Token, "POST", path, api.ForkRequest{Name: "team/child"}, api.IdempotencyKeyHeader, "key"))
	}
	child := forkOnce()
	require.Equal(t, child.Token, forkOnce().Token)

	var group sync.WaitGroup
	var agentForkCount, baseForkCount atomic.Int64
	for index := range 2 * api.DefaultMaxForks {
		group.Go(func() {
			if f.tryFork([]*api.Repository{agent, &child}[index%2], api.ForkRequest{Name: fmt.Sprint("team/a", index)}) != nil {
				agentForkCount.Add(1)
			}
			if f.tryFork(&base, api.ForkRequest{Name: fmt.Sprint("team/b", index)}) != nil {
				baseForkCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, api.DefaultMaxForks-3, agentForkCount.Load())
	require.EqualValues(t, 2*api.DefaultMaxForks, baseForkCount.Load(), "the token of a creation has no limit")
	require.Equal(t, child.Token, forkOnce().Token)
}

// The owner of the last permitted fork dies after that was counted.
func TestMaxForks_countsAForkOnceAcrossAFailover(t *testing.T) {
	directory := t.TempDir()
	f := startFixtureWithOptions(t, testcluster.Options{ConfigureNode: enableFailpoints(directory)})
	f.createWithReadme("team/base")
	agent := runJSON[api.Repository](f.newCommandLine(), "repo", "fork", "team/base", "team/agent", "--access=write", "--max-forks=2")
	require.NotNil(t, f.tryFork(&agent, api.ForkRequest{Name: "team/first"}))
	f.Nodes[0].CreateRepository("team/second")
	owner := f.GetOwner("team/second")
	f.Nodes[0].DeleteRepository("team/second")

	holdPath := filepath.Join(directory, string(failpoint.ForkCharged))
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	result := make(chan *api.Repository)
	go func() { result <- f.tryFork(&agent, api.ForkRequest{Name: "team/second"}) }()
	testcluster.WaitUntil(t, func() error { _, err := os.Stat(holdPath + failpoint.ReachedSuffix); return err })
	owner.Kill()
	require.NoError(t, os.Remove(holdPath))
	require.NotNil(t, <-result)
	require.Nil(t, f.tryFork(&agent, api.ForkRequest{Name: "team/third"}))
	require.Equal(t, http.StatusNotFound, f.GetRunningNode().Send("GET", "/v1/repos/team/third", nil).StatusCode)
}
