package actor

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

var longBranchPrefix = strings.Repeat(strings.Repeat("x", 249)+"/", 4)

// newBranchUpdates returns refCount copies of update with distinct names.
func newBranchUpdates(branchPrefix string, refCount int, update model.RefUpdate) (updates []model.RefUpdate) {
	for index := range refCount {
		update.Name = fmt.Sprint("refs/heads/", branchPrefix, index)
		updates = append(updates, update)
	}
	return updates
}

// buildChainOfRefUpdates returns the last of generationCount repositories in a chain of forks, each of which has set the same refCount branches.
func (n *testNode) buildChainOfRefUpdates(generationCount, refCount int, branchPrefix string) *testRepository {
	r, previous := n.createRepository(), object.ID{}
	for generation := range generationCount {
		if generation > 0 {
			r = r.fork()
		}
		tip := r.pushCommit("refs/heads/chain")
		r.pushAccepted(newMutation(nil, newBranchUpdates(branchPrefix, refCount, model.RefUpdate{Old: previous, New: tip})...))
		previous = tip
	}
	return r
}

func TestHost_loadInheritance_loadsOneLayerAtATimeInAnExclusiveWorker(t *testing.T) {
	node := newTestNode(t)
	r := node.buildChainOfRefUpdates(6, 1, "topic").fork()
	node.restartHosts()
	ancestors := r.state.Lineage.Ancestors
	node.observeLayerRequest = func(request *actorapi.InheritRequest) {
		for index, older := range ancestors[:slices.Index(ancestors, request.LayerID)] {
			assert.NotNil(t, node.exclusiveHost.resident.pinLayer(t.Context(), older), "the load of layer %d has not finished", index)
		}
	}
	_, err := runCall(t.Context(), node.exclusiveHost, (*Host).OpenView, &r.state)
	require.NoError(t, err)
}

// buildUnflattenedChain returns a fork whose ancestors, after root, have each set the same 6 MB of refs. Only an earlier release
// accepts those pushes in a chain, so each ancestor is written as a fork of root.
func buildUnflattenedChain(root *testRepository, updateAncestor func(*testRepository)) (fork, newest *testRepository) {
	fork = root.fork()
	for range 6 {
		newest = root.fork()
		newest.pushAccepted(newMutation(nil, newBranchUpdates(longBranchPrefix, 6000, model.RefUpdate{New: newest.pushCommit(mainBranch)})...))
		updateAncestor(newest)
		fork.state.Lineage.Ancestors = append(fork.state.Lineage.Ancestors, newest.state.GetLayerID())
	}
	return fork, newest
}

func TestHost_loadInheritance_omitsSupersededRefsOfALargeLineage(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const deletedBranch = "refs/heads/deleted"
	root := newTestNode(t).createRepository()
	root.pushTaggedCommit()
	dropped := root.pushRandomCommit(deletedBranch, 400<<10)
	r, newest := buildUnflattenedChain(root, func(ancestor *testRepository) { ancestor.deleteRef(deletedBranch, dropped) })
	var retainedBytes int64
	inherited := callHost(r.node, func(h *Host, ctx context.Context, state *model.RepoState) (*inheritance, error) {
		loaded, err := h.loadInheritance(ctx, state.Format, state.Lineage)
		runtime.GC()
		retainedBytes = 0
		for _, ancestor := range state.Lineage.Ancestors {
			retainedBytes += h.findDeltaBase(ancestor.Repo).GetRefBytes()
		}
		return loaded, err
	}, &r.state)
	for _, ancestor := range inherited.layers {
		retainedBytes += ancestor.GetRefBytes()
	}
	for _, run := range inherited.refs.ExportRuns(func(model.RefRunHash) bool { return true }) {
		retainedBytes += int64(len(run.Data))
	}
	require.Less(t, retainedBytes, int64(7<<20))
	expectedRefs := collectRefs(newest.openView())
	require.Equal(t, expectedRefs, collectRefs(r.openView()))

	collected := r.fork()
	collected.absorbAncestors(1)
	require.True(t, hasObject(collected.openView(), dropped), "a ref of the expired layer names the commit")

	require.True(t, r.prepare(newMutation(nil, model.RefUpdate{Name: deletedBranch, New: dropped})).Backlogged)
	r.compact()
	require.Len(t, r.state.Lineage.Ancestors, 1)
	require.Equal(t, expectedRefs, collectRefs(r.openView()))
	r.pushCommit(mainBranch)
}

// requireResidentLineages opens the forks twice, and fails if the exclusive worker loads a layer the second time.
func (n *testNode) requireResidentLineages(forks ...*testRepository) {
	for range 2 {
		for _, fork := range forks {
			fork.openView()
		}
		n.observeLayerRequest = func(request *actorapi.InheritRequest) {
			assert.NotZero(n.t, request.MaxBytes, "the exclusive worker loaded layer %v again", request.LayerID)
		}
	}
	n.observeLayerRequest = nil
}

func (r *testRepository) forkWithoutRefs() *testRepository {
	fork := r.fork()
	fork.state.Lineage.RestrictedCount, fork.state.Lineage.Root = len(fork.state.Lineage.Ancestors), new(object.ID)
	return fork
}

func TestHost_loadInheritance_sharesLayersUnlessTheParentHasExcessRefs(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const refCount = 7500
	node := newTestNode(t)
	parent := node.buildChainOfRefUpdates(3, refCount, longBranchPrefix).fork()
	tip, _ := parent.openView().Refs.Find("refs/heads/chain")
	parent.pushAccepted(newMutation(nil, newBranchUpdates(longBranchPrefix, refCount, model.RefUpdate{Old: tip.ID})...))
	parent.pushAccepted(newMutation(nil, newBranchUpdates("new/"+longBranchPrefix, refCount, model.RefUpdate{New: tip.ID})...))
	node.requireResidentLineages(parent.fork(), parent.forkWithoutRefs())
}

func TestHost_loadInheritance_keepsMergedRefsResident(t *testing.T) {
	prerequisite.SkipIfShort(t)
	node := newTestNode(t)
	r, newest := buildUnflattenedChain(node.createRepository(), func(*testRepository) {})
	sibling := r.fork()
	node.requireResidentLineages(r, sibling)
	require.Equal(t, collectRefs(newest.openView()), collectRefs(sibling.openView()))
	require.Empty(t, collectRefs(r.forkWithoutRefs().openView()))
}

// measureLayerAllocation returns the bytes that loadLayer allocates in a new exclusive host after the payload of snapshot has arrived.
func (n *testNode) measureLayerAllocation(layerID model.LayerID) int {
	n.restartHosts()
	var before, after runtime.MemStats
	n.mux.InterceptHandlers(func(ctx context.Context, methodID uint8, _ any, runHandler func(context.Context) error) error {
		if methodID == actorapi.GetLayer.GetID() {
			defer runtime.ReadMemStats(&before)
		}
		return runHandler(ctx)
	})
	require.NoError(n.t, n.exclusiveHost.RunCall(n.t.Context(), func(ctx context.Context) error {
		_, err := n.exclusiveHost.loadLayer(ctx, layerID)
		return err
	}))
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// The OOM kill needs a cgroup and depends on the garbage collector, so this sums the memory that the last load needs.
func TestHost_loadInheritance_fitsRenamedRefsInAnExclusiveWorker(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const runtimeBytes = 80 << 20 // GOMEMLIMIT of an exclusive worker.
	node := newTestNode(t)
	r := node.createRepository()
	tip := r.pushCommit(mainBranch)
	names := make([]string, 99_999)
	for generation, refCount := range []int{len(names), 75_000, len(names)} {
		var updates []model.RefUpdate
		for index := range refCount {
			if generation > 0 {
				updates = append(updates, model.RefUpdate{Name: names[index], Old: tip})
			}
			names[index] = fmt.Sprintf("refs/heads/results/%d%063d", generation, index)
			updates = append(updates, model.RefUpdate{Name: names[index], New: tip})
		}
		for batch := range slices.Chunk(updates, 100_000) {
			r.pushAccepted(newMutation(nil, batch...))
		}
		r = r.fork()
	}
	node.restartHosts()
	var retainedBytes int64
	node.observeLayerRequest = func(*actorapi.InheritRequest) {
		runtime.GC()
		retainedBytes = 0
		for _, ancestor := range r.state.Lineage.Ancestors {
			retainedBytes += node.exclusiveHost.findDeltaBase(ancestor.Repo).GetRefBytes()
		}
	}
	inherited, err := runCall(t.Context(), node.exclusiveHost, func(h *Host, ctx context.Context, state *model.RepoState) (*inheritance, error) {
		return h.loadInheritance(ctx, state.Format, state.Lineage)
	}, &r.state)
	require.NoError(t, err)
	require.Len(t, inherited.layers, 3)
	payloadBytes := len(layer.Encode(inherited.layers[2].ComputeDelta(new(layer.Layer))))
	node.observeLayerRequest = nil
	// The payload coexists first with its frame, and then with what loadLayer allocates.
	loadBytes := payloadBytes + max(payloadBytes, node.measureLayerAllocation(r.state.Lineage.Ancestors[2]))
	require.LessOrEqual(t, retainedBytes+int64(loadBytes), int64(runtimeBytes))
}
