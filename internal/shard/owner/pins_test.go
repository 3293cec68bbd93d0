package owner

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// addRecord commits a repository in the shard of l, without a pin on its parent.
func addRecord(t *testing.T, l leader, record model.Repository) model.RepoID {
	id := model.NewRepoID(l.ShardID)
	record.State.ID, record.Name = id, "a/"+id.String()
	l.asFork().State.ActiveForks.Store(id, nil)
	requireCommand(t, l, catalog.Command{Create: &record})
	return id
}

func addPins(t *testing.T, l leader, parent model.RepoID, forks ...model.RepoID) {
	requireCommand(t, l, catalog.Command{Pin: &catalog.AddPins{Parent: parent, Forks: forks}})
}

// addEmptyEffect commits the effect seq, whose id is seq too.
func addEmptyEffect(t *testing.T, l leader, id model.RepoID, seq uint64) model.LayerID {
	effect := catalog.Effect{Change: model.Change{EffectID: seq}, Data: layer.Encode(&layer.Effect{ID: seq, ParentID: seq - 1})}
	requireCommand(t, l, catalog.Command{Commit: &catalog.Commit{Repo: id, ExpectedSeq: seq - 1, Effect: effect}})
	return model.LayerID{Repo: id, Seq: seq, EffectID: seq}
}

func listPinningForks(t *testing.T, l leader) (forks []model.RepoID) {
	for _, key := range queryCatalog(t, l, func(c *catalog.Catalog) []catalog.PinKey { return c.ListPins(catalog.PinKey{}, 1<<20) }) {
		forks = append(forks, key.Fork)
	}
	return forks
}

func TestReconcilePins_releasesOnlyPinsThatNoForkCanNeed(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	parents, forks := startTwoShards(t)
	parent := addRecord(t, parents, model.Repository{})
	live := addRecord(t, forks, model.Repository{ParentID: parent})
	pending := addRecord(t, forks, model.Repository{ParentID: parent, Phase: model.PendingFork})
	deleted := addRecord(t, forks, model.Repository{ParentID: parent})
	addPins(t, parents, parent, live, pending, deleted, model.NewRepoID(2))
	// A fork that reads no layer of its deleted parent would release it.
	state := model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{addEmptyEffect(t, forks, deleted, 1)}}}
	addPins(t, forks, deleted, addRecord(t, forks, model.Repository{ParentID: deleted, State: state}))
	requireCommand(t, forks, catalog.Command{Delete: &deleted})
	require.NoError(t, forks.asFork().FinalizeRepositories())
	require.NoError(t, parents.asFork().ReconcilePins(new(catalog.PinKey)))
	require.ElementsMatch(t, []model.RepoID{live, pending, deleted}, listPinningForks(t, parents))

	// A forced recovery may have dropped a fork whose own forks are alive.
	addPins(t, parents, parent, model.NewRepoID(2))
	requireCommand(t, forks, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1, Phase: catalog.AwaitingShards}})
	requireCommand(t, parents, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1, Phase: catalog.RebuildingPins}})
	addEmptyEffect(t, parents, parent, 1) // This adds a recovery pin.
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	parents.Context = ctx
	require.Error(t, parents.asFork().ReconcilePins(new(catalog.PinKey)))
	require.Len(t, listPinningForks(t, parents), 5)
}

func TestCheckpoint_keepsEveryPinnedVersionOfSeveralPages(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const pinnedCount = 2100
	n := newTestCluster(t, []model.NodeID{1}).startNode(1)
	l := n.waitForLeader(1)
	parent := addRecord(t, l, model.Repository{})
	var pinned []model.LayerID
	for seq := uint64(1); seq <= pinnedCount+2*housekeeping.RecentVersionCount; seq++ {
		version := addEmptyEffect(t, l, parent, seq)
		if seq <= pinnedCount {
			addPins(t, l, parent, addRecord(t, l, model.Repository{ParentID: parent}))
			pinned = append(pinned, version)
		}
	}
	require.NoError(t, n.runCheckpoint(n))
	for _, version := range pinned {
		_, err := repodb.Load(nil, n.directory, version, version.Seq)
		require.NoError(t, err)
	}
	_, err := repodb.Load(nil, n.directory, model.LayerID{Repo: parent, Seq: pinnedCount + 1}, pinnedCount+1)
	require.Error(t, err, "the checkpoint pruned nothing")
}

func TestRecovery_restoresEveryPageOfPinsAndRevocations(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	recovered, intact := startTwoShards(t)
	parent := addRecord(t, recovered, model.Repository{})
	state := model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{addEmptyEffect(t, recovered, parent, 1)}}}
	var forks []model.RepoID
	for range 2*fork.ClaimPageSize + 1 {
		forks = append(forks, addRecord(t, intact, model.Repository{ParentID: parent, State: state}))
	}
	// The recovery has dropped the parent of this fork, so it has to pin its ancestor itself.
	forks = append(forks, addRecord(t, intact, model.Repository{ParentID: model.NewRepoID(1), State: state}))
	var tokens []model.TokenID
	for range 2*recovery.RevocationPageSize + 1 {
		tokens = append(tokens, model.NewTokenID(model.SystemShard))
		requireCommand(t, intact, catalog.Command{Revoke: &catalog.Revocation{Token: tokens[len(tokens)-1]}})
	}

	requireCommand(t, recovered, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1}})
	requireCommand(t, recovered, catalog.Command{Delete: &parent})
	_, err := recovered.ReadRepository(t.Context(), &shardapi.Target{Name: "a/b", TokenID: tokens[0]})
	require.Contains(t, []status.Code{status.Unavailable, status.Unauthenticated}, status.GetCode(err))
	recovered.RecoverySignal.Notify()
	waitForCatalog(t, recovered, func(c *catalog.Catalog) bool { return c.GetPinRebuild().Phase == catalog.Recovered })

	require.Len(t, listPinningForks(t, recovered), len(forks))
	require.True(t, queryCatalog(t, recovered, func(c *catalog.Catalog) bool { return c.RetainsVersion(parent, 1) }))
	for _, token := range tokens {
		require.True(t, queryCatalog(t, recovered, func(c *catalog.Catalog) bool { return c.IsRevoked(token) }))
	}
}

func TestRecovery_keepsItsPinsWhileAnotherShardMayClaimOne(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, prepare := range map[string]func(t *testing.T, other leader){
		"unavailable": func(_ *testing.T, other leader) { other.Config.Network.SetFault("the node is faulty") },
		"creating a fork": func(t *testing.T, other leader) {
			addRecord(t, other, model.Repository{ParentID: model.NewRepoID(1), Phase: model.PendingFork})
		},
		"restoring its own pins": func(t *testing.T, other leader) {
			addRecord(t, other, model.Repository{ParentID: model.NewRepoID(2), Phase: model.PendingFork})
			requireCommand(t, other, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1, Phase: catalog.RebuildingPins}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recovered, other := startTwoShards(t)
			prepare(t, other)
			requireCommand(t, recovered, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1, Phase: catalog.RebuildingPins}})
			recovered.RecoverySignal.Notify()
			time.Sleep(500 * time.Millisecond) // A slow machine can only hide an early release.
			require.True(t, queryCatalog(t, recovered, (*catalog.Catalog).GetPinRebuild).MayLackPins())
		})
	}
}

func TestRecovery_beginsBeforeTheFirstRequestOfItsEpoch(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	require.NoError(t, n.host.Recreate(1, []model.NodeID{1}, 0))
	l := n.waitForLeader(1)
	require.NotZero(t, model.GetRecoveryEpoch(l.Term))
	require.Equal(t, model.GetRecoveryEpoch(l.Term), queryCatalog(t, l, (*catalog.Catalog).GetPinRebuild).Epoch)
}

func TestRecovery_repeatsAStepThatFailed(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	callCount := 0
	require.NoError(t, startSingleOwner(t).waitForLeader(1).asRecovery().RepeatUntilComplete(t.Context(), func() (bool, error) {
		callCount++
		if callCount == 1 {
			return true, status.Errorf(status.Unavailable, "the other shard is unavailable")
		}
		return true, nil
	}))
	require.Equal(t, 2, callCount)
}
