package owner

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/layercache"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

func TestLostLayers_affectOnlyTheForksThatInheritThem(t *testing.T) {
	t.Parallel()
	ancestors, forks := startTwoShards(t)
	retained := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	dropped := model.LayerID{Repo: retained.Repo, Seq: 2, EffectID: 2}
	addFork := func(layer model.LayerID) model.RepoID {
		return addRecord(t, forks, model.Repository{ParentID: layer.Repo, State: model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{layer}}}})
	}
	healthy, damaged := addFork(retained), addFork(dropped)
	cause := status.Errorf(status.SnapshotLost, "a layer no longer exists")
	require.Equal(t, status.Unavailable, status.GetCode(forks.ClassifyLostSnapshot(t.Context(), healthy, cause)))
	require.Equal(t, status.Conflict, status.GetCode(forks.ClassifyLostSnapshot(t.Context(), damaged, cause)))

	_, err := forks.asRecovery().ClaimPins(t.Context(), &recovery.ClaimPinsCall{Shard: forks.ShardID, Recovered: ancestors.ShardID})
	require.NoError(t, err)
	for id, expected := range map[model.RepoID]status.Code{healthy: "", damaged: status.Conflict} {
		fork := queryCatalog(t, forks, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
		require.Equal(t, expected, status.GetCode(catalog.CheckWritable(fork)))
		_, err := forks.asFork().CommitPins(t.Context(), &catalog.AddPins{Parent: id, Forks: []model.RepoID{model.NewRepoID(forks.ShardID)}})
		require.Equal(t, expected, status.GetCode(err))
	}
}

func TestCommitPush_refusesAnUnmarkedForkOfADroppedVersion(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{2})
	ancestorNode, forkNode := c.startNode(1), c.startNode(2)
	exportCachedLayer := func(_ context.Context, version model.LayerID, _ *layer.Layer) (*layer.Layer, error) {
		return new(layer.Layer).Apply([]layer.Effect{{ID: 1}, {ID: 2, ParentID: 1}}[:version.Seq])
	}
	for _, n := range []*testNode{ancestorNode, forkNode} {
		t.Cleanup(layercache.Serve(layercache.Config{
			Network: n.network, Directory: c, Workers: n.Config.Workers, WorkerMux: n.workerMux, Chunks: n.Config.Chunks, ExportLayer: exportCachedLayer,
		}))
	}
	ancestors, forks := ancestorNode.waitForLeader(1), forkNode.waitForLeader(2)
	pushToNewFork := func(inherited model.LayerID) status.Code {
		state := model.RepoState{Format: object.SHA1, Lineage: model.Lineage{Ancestors: []model.LayerID{inherited}}}
		id := addRecord(t, forks, model.Repository{ParentID: inherited.Repo, State: state})
		_, err := forks.asPush().CommitPush(t.Context(), newPushCall(shardapi.Target{Name: "a/" + id.String()}, object.ID{}, 0))
		return status.GetCode(err)
	}
	retained := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	dropped := model.LayerID{Repo: retained.Repo, Seq: 2, EffectID: 2}
	require.Empty(t, pushToNewFork(dropped))

	// No shard is asked to mark its forks.
	requireCommand(t, ancestors, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 100, Phase: catalog.Recovered}})
	c.shardEpoch.Add(1)
	require.Equal(t, status.Conflict, pushToNewFork(dropped))
	require.Empty(t, pushToNewFork(retained))

	// The layer has been checked in this epoch, so a push needs no leader of its shard until the next one.
	ancestorNode.network.SetFault("the node is faulty")
	require.Empty(t, pushToNewFork(retained))
	c.shardEpoch.Add(1)
	require.Equal(t, status.Unavailable, pushToNewFork(retained))
}

func TestFindLayer_confirmsOnlyAVersionThatAReplicaOfTheEpochRetains(t *testing.T) {
	t.Parallel()
	ancestors, _ := startTwoShards(t)
	isFound := func(layerID model.LayerID, minEpoch model.RecoveryEpoch) bool {
		_, err := ancestors.service.recovery.FindLayer(t.Context(), &recovery.FindLayerCall{Layer: layerID, MinEpoch: minEpoch})
		return err == nil
	}
	original := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	require.True(t, isFound(original, 0))
	require.False(t, isFound(original, 100), "the replica may have a dropped history")

	requireCommand(t, ancestors, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 100, Phase: catalog.Recovered}})
	require.True(t, isFound(original, 100))
	require.False(t, isFound(model.LayerID{Repo: original.Repo, Seq: 2, EffectID: 2}, 100))
	replacement := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	require.True(t, isFound(replacement, 100))
	replacement.EffectID++
	require.False(t, isFound(replacement, 100), "a dropped version had the same sequence number")
}
