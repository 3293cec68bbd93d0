package actor

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/git/object"
	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/repodb"
	"gitfleet/internal/status"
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
	require.ElementsMatch(t, []model.Snapshot{{Repo: fork.state.ID}, fork.state.Lineage.Ancestors[0]}, host.resident.entries.Keys())
}

func TestResidentSet_sweepsUntilEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := NewHost(Config{MaxResidentBytes: 1 << 20})
		for range 2 {
			host.resident.getActor(model.RepoID{1}, nil)
			host.resident.addLayer(model.Snapshot{Seq: 1}, new(sharedLayer), 1)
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
	snapshot := first.state.Lineage.Ancestors[0]
	shared := host.resident.getLayer(snapshot)
	repos := []model.RepoID{parent.state.ID, first.state.ID}
	for range 200 {
		fork := parent.fork()
		fork.pushCommit(mainBranch)
		repos = append(repos, fork.state.ID)
		require.LessOrEqual(t, host.GetStatistics().ResidentBytes, int64(maxBytes))
	}
	require.Greater(t, host.GetStatistics().EvictionCount, int64(100))
	require.Same(t, shared, host.resident.getLayer(snapshot))
	require.Equal(t, tip, collectRefs(first.openView())[mainBranch])

	host.Evict(repos)
	require.Zero(t, host.GetStatistics().ResidentBytes)
}

func TestHost_OpenView_needsExclusiveWhileLargeLayersAreInUse(t *testing.T) {
	node := newTestNode(t)
	var parents [2]*testRepository
	for index := range parents {
		parents[index] = node.createRepository()
		commit := parents[index].pushCommit(mainBranch)
		updates := make([]model.RefUpdate, maxInUseBytes/2000)
		for number := range updates {
			updates[number] = newUpdate(fmt.Sprintf("tags/%01000d", number), object.ID{}, commit)
		}
		parents[index].push(newMutation(nil, updates...))
	}
	var views []*View
	for range 3 {
		view, err := node.host.OpenView(t.Context(), &parents[0].fork().state)
		require.NoError(t, err)
		views = append(views, view)
	}
	for _, view := range views {
		_, err := node.host.OpenView(t.Context(), &parents[1].state)
		require.Equal(t, status.NeedsExclusive, status.GetCode(err))
		view.Release()
	}
	_, err := node.host.OpenView(t.Context(), &parents[1].state)
	require.NoError(t, err)
}

func TestHost_decodeLayer_boundsInputAndDecodedBytes(t *testing.T) {
	host := NewHost(Config{WaitForOutput: func() {}})
	_, err := host.decodeLayer(t.Context(), maxInUseBytes, func() (*layer.Layer, error) {
		require.False(t, host.transientBytes.TryAcquire(1))
		return host.decodeLayer(t.Context(), minCountedLayerBytes, nil)
	})
	require.Equal(t, status.NeedsExclusive, status.GetCode(err))
	require.Zero(t, host.inUse.totalBytes)
	require.True(t, host.transientBytes.TryAcquire(maxTransientBytes))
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
				r.node.host.blobPacks.packs.Clear()
				r.openView()
			}
		})
	}
}
