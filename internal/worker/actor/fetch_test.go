package actor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// createLargeBaseline returns a repository whose clones need a derived result.
func createLargeBaseline(node *testNode) *testRepository {
	source := gittest.NewRepository(node.t, object.SHA1)
	source.AddCommits(5, 150, 400)
	baseline := node.createRepository()
	baseline.pushLarge(source.CreatePack("main", "--delta-base-offset"), model.RefUpdate{Name: "refs/heads/main", New: source.ResolveID("main")})
	return baseline
}

func (r *testRepository) tryShallowClone() (*actorapi.FetchResponse, error) {
	main, _ := r.openView().Refs.Find("refs/heads/main")
	body := pktline.AppendLine(pktline.AppendLine(nil, "want ", main.ID.String()), "deepen 1")
	body = pktline.AppendLine(pktline.AppendFlush(body), "done")
	return tryCallHost(r.node, (*Host).Fetch, &actorapi.FetchRequest{Repo: r.state, Body: body})
}

func TestHost_Fetch_forksOfMovingParentShareOneDeriveKey(t *testing.T) {
	prerequisite.SkipIfShort(t)
	node := newTestNode(t)
	keys := map[[16]byte]bool{}
	node.interceptDerive = func(request *actorapi.DeriveRequest) error {
		if request.HistoryPosition != (actorapi.HistoryPosition{}) {
			keys[request.Key] = true
		}
		return nil
	}
	parent := createLargeBaseline(node)
	for range 3 {
		for _, repository := range []*testRepository{parent, parent.fork(), parent.forkAt("main", "")} {
			_, err := repository.tryShallowClone()
			require.NoError(t, err)
		}
		parent.pushCommit("refs/heads/main")
	}
	require.Len(t, keys, 1)

	_, err := createLargeBaseline(node).tryShallowClone()
	require.NoError(t, err)
	require.Len(t, keys, 2, "an unrelated repository with equal content must not share the result")
}

func TestHost_Fetch_survivesDeriveFailureExceptOverload(t *testing.T) {
	node := newTestNode(t)
	fork := createLargeBaseline(node).fork()
	expected, err := fork.tryShallowClone()
	require.NoError(t, err)

	code := status.Unavailable
	node.interceptDerive = func(*actorapi.DeriveRequest) error { return status.Errorf(code, "injected failure") }
	response, err := fork.tryShallowClone()
	require.NoError(t, err)
	require.Equal(t, expected.Plan.ObjectCount, response.Plan.ObjectCount)

	code = status.Overloaded
	_, err = fork.tryShallowClone()
	require.Equal(t, code, status.GetCode(err))
}

func TestHost_Fetch_releasesDedicatedWorkerWhileItWaitsForADerivation(t *testing.T) {
	prerequisite.SkipIfShort(t)
	node := newTestNode(t)
	fork := createLargeBaseline(node).fork()
	node.host = NewHost(Config{
		DataDirectory: node.directory, SpillDirectory: node.directory, ExtentDirectories: node.cache.GetWriterDirectories(),
		Node: node.mux, WaitForOutput: func() {}, MaxResidentBytes: 32 << 20, Quota: node.host.quota, MaxActors: 1,
	})
	derivation, endDerivation := context.WithCancel(t.Context())
	defer endDerivation()
	node.interceptDerive = func(*actorapi.DeriveRequest) error {
		<-derivation.Done()
		return status.Errorf(status.Unavailable, "injected failure")
	}
	result := make(chan error, 1)
	go func() {
		_, err := fork.tryShallowClone()
		result <- err
	}()
	require.Eventually(t, func() bool { return node.exclusiveHost.deriveWaitCount.Load() == 1 }, 30*time.Second, time.Millisecond)
	require.Zero(t, node.host.deriveWaitCount.Load())
	endDerivation()
	require.NoError(t, <-result)
}
