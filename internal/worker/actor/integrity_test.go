package actor

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_refusesAndEvictsAStoreThatDiffersFromItsLayer(t *testing.T) {
	r := newTestNode(t).createRepository()
	tip := r.pushCommit(mainBranch)
	corruptStore := func() {
		_, committed, err := r.node.host.getVersion(t.Context(), &r.state)
		require.NoError(t, err)
		committed.store = committed.store.WithPack(committed.store.ListPacks()[0])
	}
	corruptStore()
	_, err := tryCallHost(r.node, (*Host).Compact, r.newStageRequest())
	require.Equal(t, status.Inconsistent, status.GetCode(err))
	corruptStore()
	creation := newMutation(nil, newUpdate("heads/topic", object.ID{}, tip))
	_, err = tryCallHost(r.node, (*Host).Prepare, &actorapi.PrepareRequest{Repo: r.state, Mutations: []actorapi.Mutation{creation}})
	require.Equal(t, status.Inconsistent, status.GetCode(err))
	r.pushAccepted(creation)
}

func TestHost_checkRewrite_refusesAPackThatLacksAnObject(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.deleteRef("refs/heads/topic", r.pushCommit("refs/heads/topic"))
	tip := r.pushCommit(mainBranch)
	ctx, host := t.Context(), r.node.exclusiveHost
	_, committed, err := host.getVersion(ctx, &r.state)
	require.NoError(t, err)
	store := committed.store
	input := housekeeping.Collection{Store: store, FirstPacks: []int{0}, Roots: []object.ID{tip}, IsProtected: func(odb.Location) bool { return false }}
	plan, err := input.ComputePlan(ctx)
	require.NoError(t, err)
	var blobs revwalk.Set
	for location := range plan.Copies.All() {
		if store.GetType(location) == object.TypeBlob {
			blobs.Add(location)
		}
	}
	for _, expected := range []status.Code{"", status.Inconsistent} {
		rewritten, err := host.writeReachableObjects(ctx, r.newStageRequest(), store, &plan.Selection, 0)
		require.NoError(t, err)
		for _, isComplete := range []func(*odb.Store) (bool, error){
			func(result *odb.Store) (bool, error) { return plan.IsComplete(ctx, store, result) },
			func(result *odb.Store) (bool, error) { return housekeeping.IsMergeComplete(ctx, store, 1, 2, result) },
		} {
			require.Equal(t, expected, status.GetCode(host.checkRewrite(ctx, committed, r.state.Lineage, 0, rewritten, isComplete)))
		}
		plan.Copies.RemoveAll(&blobs)
	}
}

func TestHost_refusesALayerThatIsSmallerThanItsRecord(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.pushCommit(mainBranch)
	r.sizeBytes++
	_, err := tryCallHost(r.node, (*Host).Compact, r.newStageRequest())
	require.Equal(t, status.Corrupt, status.GetCode(err))
	_, err = tryCallHost(r.node, (*Host).Prepare, &actorapi.PrepareRequest{Repo: r.state, SizeBytes: r.sizeBytes})
	require.Equal(t, status.Corrupt, status.GetCode(err))
}

// A repeated Compact writes the same extent with another index key.
func TestHost_Compact_doesNotCacheThePackOfAnAbandonedAttempt(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The cache of packs has weak pointers.
	r := newTestNode(t).createRepository()
	garbage := r.pushCommit("refs/heads/topic")
	laterGarbage := r.pushRandomCommit("refs/heads/later", 300<<10)
	r.pushCommit(mainBranch)
	collectOnHosts := func(hosts ...*Host) {
		request, mutation := r.newStageRequest(), actorapi.Mutation{}
		request.Collection = &actorapi.CollectionRequest{IsImmediate: true}
		for _, host := range hosts {
			response, err := runCall(t.Context(), host, (*Host).Compact, request)
			require.NoError(t, err)
			mutation.PendingPack = response.PendingPack
		}
		require.NotNil(t, r.push(mutation).Change.Collection)
	}
	r.deleteRef("refs/heads/topic", garbage)
	collectOnHosts(r.node.host, r.node.exclusiveHost)
	r.deleteRef("refs/heads/later", laterGarbage)
	collectOnHosts(r.node.exclusiveHost)
	require.False(t, hasObject(r.openView(), laterGarbage))
}
