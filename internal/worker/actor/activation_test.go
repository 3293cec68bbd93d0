package actor

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

func TestHost_OpenView_neverShowsUncommittedEffect(t *testing.T) {
	r := newTestNode(t).createRepository()
	base := r.pushCommit(mainBranch)
	committed, committedPack := r.node.newCommit(base)
	abandoned, abandonedPack := r.node.newCommit(base)
	response := r.prepare(newMutation(committedPack, newUpdate("heads/main", base, committed)))
	r.prepare(newMutation(abandonedPack, newUpdate("heads/main", base, abandoned)))
	require.Equal(t, base, collectRefs(r.openView())[mainBranch])
	require.False(t, hasObject(r.openView(), abandoned))

	r.commitEffect(response.Effect, response.Change)
	require.Equal(t, committed, collectRefs(r.openView())[mainBranch])
	require.False(t, hasObject(r.openView(), abandoned))
}

func TestHost_OpenView_servesOlderSeqThanActorAndDatabase(t *testing.T) {
	r := newTestNode(t).createRepository()
	var tips []object.ID
	var states []model.RepoState
	for range 10 {
		tips = append(tips, r.pushCommit(mainBranch))
		states = append(states, r.state)
	}
	r.checkpoint()
	r.openView()
	for index := range 9 {
		view := callHost(r.node, (*Host).OpenView, &states[index])
		require.Equal(t, tips[index], collectRefs(view)[mainBranch])
		require.False(t, hasObject(view, tips[index+1]))
	}
}

func TestHost_OpenView_missingDatabaseIsCorrupt(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.pushCommit(mainBranch)
	r.checkpoint()
	r.node.restartHosts()
	require.NoError(t, os.Remove(repodb.GetPath(r.node.directory, r.state.ID)))
	_, err := r.node.host.OpenView(t.Context(), &r.state)
	require.Equal(t, status.Corrupt, status.GetCode(err))
}

func TestHost_evictsIdleActorsAndLayers(t *testing.T) {
	parent := newTestNode(t).createRepository()
	host := parent.node.host
	parent.pushCommit(mainBranch)
	fork := parent.fork()
	for range 3 {
		fork.pushCommit(mainBranch)
		host.resident.sweepIdleEntries()
	}
	require.ElementsMatch(t, []model.LayerID{{Repo: fork.state.ID}, fork.state.Lineage.Ancestors[0]}, host.resident.entries.Keys())
}

func TestResidentSet_sweepsUntilEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := NewHost(Config{MaxResidentBytes: 1 << 20})
		for range 2 {
			host.resident.pinActor(t.Context(), model.RepoID{1}, nil)
			require.NoError(t, host.resident.addLayer(model.LayerID{Seq: 1}, new(sharedLayer), 1))
			time.Sleep(2 * idleSweepInterval) // The time is virtual.
			synctest.Wait()
			require.Zero(t, host.GetStatistics().ResidentBytes)
			require.False(t, host.resident.isSweepScheduled)
		}
	})
}

func TestHost_evictsActorsBeforeTheirLayers(t *testing.T) {
	const maxBytes = 100 << 10
	parent := newTestNode(t).createRepository()
	host := parent.node.host
	host.resident.maxBytes = maxBytes
	parent.pushCommit(mainBranch)
	first := parent.fork()
	tip := first.pushCommit(mainBranch)
	layerID := first.state.Lineage.Ancestors[0]
	shared := host.resident.pinLayer(t.Context(), layerID)
	repos := []model.RepoID{parent.state.ID, first.state.ID}
	for range 200 {
		fork := parent.fork()
		fork.pushCommit(mainBranch)
		repos = append(repos, fork.state.ID)
		require.LessOrEqual(t, host.GetStatistics().ResidentBytes, int64(maxBytes))
	}
	require.Greater(t, host.GetStatistics().EvictionCount, int64(100))
	require.Same(t, shared, host.resident.pinLayer(t.Context(), layerID))
	require.Equal(t, tip, collectRefs(first.openView())[mainBranch])

	host.Evict(repos)
	require.Zero(t, host.GetStatistics().ResidentBytes)
}

// createRepositoryWithRefs returns a repository whose refs occupy about size bytes.
func (n *testNode) createRepositoryWithRefs(size int) *testRepository {
	r := n.createRepository()
	commit := r.pushCommit(mainBranch)
	updates := make([]model.RefUpdate, size/1100)
	for number := range updates {
		updates[number] = newUpdate(fmt.Sprintf("tags/%0249d/%0249[1]d/%0250[1]d/%0249[1]d", number), object.ID{}, commit)
	}
	r.push(newMutation(nil, updates...))
	return r
}

func TestHost_RunCall_pinsActorsWithinResidentBudget(t *testing.T) {
	node := newTestNode(t)
	first, second := node.createRepositoryWithRefs(600<<10), node.createRepositoryWithRefs(600<<10)
	node.restartHosts()
	node.host.resident.maxBytes = 1 << 20
	openView := func(r *testRepository) error {
		_, err := runCall(t.Context(), node.host, (*Host).OpenView, &r.state)
		return err
	}
	require.NoError(t, node.host.RunCall(t.Context(), func(ctx context.Context) error {
		_, err := node.host.OpenView(ctx, &first.state)
		require.Equal(t, status.NeedsExclusive, status.GetCode(openView(second)))
		require.NoError(t, openView(first))
		return err
	}))
	require.NoError(t, openView(second))
	require.Equal(t, 1, node.host.GetStatistics().ActorCount)
}

func TestHost_RunCall_refusesLayersAboveLimit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	node := newTestNode(t)
	large := node.createRepositoryWithRefs(budget.MaxLayerBytes + 1<<20)
	fork := large.fork()
	for range 2 { // From the log, and then from the database.
		node.restartHosts()
		for r, expected := range map[*testRepository]status.Code{large: status.ActorTooLarge, fork: status.LineageTooLarge} {
			_, err := runCall(t.Context(), node.host, (*Host).OpenView, &r.state)
			require.Equal(t, expected, status.GetCode(err))
		}
		require.Zero(t, node.host.GetStatistics().ResidentBytes)
		if large.checkpointSeq == 0 {
			large.checkpoint()
		}
	}
}

func TestHost_ReadEvents_spansDatabaseAndLog(t *testing.T) {
	r := newTestNode(t).createRepository()
	var expected, received []object.ID
	for index := range 200 {
		expected = append(expected, r.pushCommit(mainBranch))
		if index == 140 {
			r.compact()
			r.checkpoint()
		}
	}
	for cursor := uint64(0); cursor < r.state.Seq; {
		response := callHost(r.node, (*Host).ReadEvents, &actorapi.EventsRequest{Repo: r.state, AfterSeq: cursor, Limit: 60})
		require.LessOrEqual(t, len(response.Events), 60)
		for _, event := range response.Events {
			received = append(received, event.Updates[0].New)
		}
		cursor = response.LastSeq
	}
	require.Equal(t, expected, received)
}

func BenchmarkActivation(b *testing.B) {
	parent := newTestNode(b).createRepository()
	parent.pushCommit(mainBranch)
	for _, pushCount := range []int{0, 30, 100_030} {
		b.Run(fmt.Sprint("pushes=", pushCount), func(b *testing.B) {
			r := parent.fork()
			for index := range pushCount {
				if r.pushCommit(mainBranch); index%1000 == 999 {
					r.compact()
				}
			}
			r.checkpoint()
			for b.Loop() {
				r.node.host.Evict([]model.RepoID{r.state.ID})
				r.node.host.extentPacks.packs.Clear()
				r.openView()
			}
		})
	}
}
