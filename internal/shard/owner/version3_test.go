package owner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// At cluster version 3, catalog.Command.SetVersion refuses every key of version 4. So a request fails if its owner sets one too early.

func (c *routedCluster) getDirectory() *testCluster {
	return c.nodes[0].config.Directory.(*testCluster)
}

func startRoutedClusterAtVersion3(t *testing.T) *routedCluster {
	c := startRoutedCluster(t)
	c.getDirectory().isAtVersion3.Store(true)
	return c
}

// createFlattenedFork returns a repository that has copied ancestors, each of which had added a commit and deleted a branch.
func (c *routedCluster) createFlattenedFork() (flattened shardapi.Target, root object.ID) {
	newest, root := c.createWithCommit()
	tip := root
	for level := range actorapi.MaxAncestors + 1 {
		newest = c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1), Parent: new(newest)})
		tip = c.requirePush(newCommitPush(newest, tip, fmt.Sprint(level)))
		for _, update := range []model.RefUpdate{{Name: "refs/heads/topic", New: root}, {Name: "refs/heads/topic", Old: root}} {
			c.requirePush(&shardapi.PushRequest{Target: newest, Updates: []model.RefUpdate{update}})
		}
	}
	id := c.findRepository(newest).State.ID
	require.NoError(c.t, (<-c.waitForLeader(1).startCompaction(id, minorCompaction)).Err)
	require.Len(c.t, c.findRepository(newest).State.Lineage.Ancestors, 1)
	return newest, root
}

func TestOwner_recordsNoFeedDeliveryAtClusterVersion3(t *testing.T) {
	t.Parallel()
	l := startRoutedClusterAtVersion3(t).waitForLeader(1)
	require.NoError(t, l.recordFirstFeedDelivery())
	event := &catalog.OutboxEvent{Origin: catalog.Origin{Index: 1}, Event: model.FeedEvent{Repo: model.NewRepoID(2), Name: "a/b"}}
	response, err := l.appendEvents(t.Context(), &appendEventsCall{Shard: 1, Events: []*catalog.OutboxEvent{event}})
	require.NoError(t, err)
	require.Nil(t, response, "the sender would log the cursor of a response")
}

func TestOwner_logsNoAdvertisementOrCollectionResultAtClusterVersion3(t *testing.T) {
	t.Parallel()
	c := startRoutedClusterAtVersion3(t)
	target, commit := c.createWithCommit()
	require.NoError(t, getError(c.router.Advertise(t.Context(), target, &shardapi.PushClient{IsForwarded: true}, 0)))
	rewind := newPushCall(target, object.ID{}, 0)
	rewind.Request.Updates[0].Old = commit
	c.requirePush(&rewind.Request)
	response, err := c.router.CollectGarbage(t.Context(), shardapi.CollectCall{Target: target, IsImmediate: true})
	require.NoError(t, err)
	require.Positive(t, response.RemovedObjectCount)
}

func TestOwner_flattensAtClusterVersion3(t *testing.T) {
	t.Parallel()
	c := startRoutedClusterAtVersion3(t)
	flattened, _ := c.createFlattenedFork()
	record := c.findRepository(flattened)
	require.Nil(t, record.CopiedTargets)
	require.False(t, record.HasSeparateRefCredit)
}

func TestOwner_creditsEarlierCopiesFromClusterVersion4(t *testing.T) {
	t.Parallel()
	c := startRoutedClusterAtVersion3(t)
	c.getDirectory().isAtVersion2.Store(true)
	flattened, root := c.createFlattenedFork()
	c.getDirectory().isAtVersion2.Store(false)
	for _, isAtVersion3 := range []bool{true, false} {
		c.getDirectory().isAtVersion3.Store(isAtVersion3)
		c.requirePush(&shardapi.PushRequest{Target: flattened, Updates: newTagUpdates(fmt.Sprint(isAtVersion3), 1, root)})
		require.Equal(t, isAtVersion3, c.findRepository(flattened).CopiedBytes == 0)
	}
}

func TestOwner_importsNoCollectedGapsAtClusterVersion3(t *testing.T) {
	t.Parallel()
	c := startRoutedClusterAtVersion3(t)
	l, target, id := c.waitForLeader(1), c.newTarget(1), model.ImportID{Repo: model.NewRepoID(1)}
	record := model.Repository{State: model.RepoState{ID: id.Repo, Format: object.SHA1}, Name: target.Name, Phase: model.Importing}
	requireCommand(t, l, catalog.Command{Import: &catalog.Import{ID: id, ReleasesKey: true, Begins: true, Create: new(record)}})
	record.Phase, record.State.Collected = model.Live, model.CollectedVersions{End: 3, Gaps: []model.SeqRange{{Start: 1, End: 2}}}
	require.NoError(t, getError(l.finishImport(t.Context(), &backupapi.FinishCall{Import: id, Repository: &record})))
	require.Equal(t, model.CollectedVersions{End: 3}, c.findRepository(target).State.Collected)
}

func TestOwner_asksNoAncestorForItsEpochAtClusterVersion3(t *testing.T) {
	t.Parallel()
	c := startRoutedClusterAtVersion3(t)
	requireCommand(t, c.waitForLeader(1), catalog.Command{Recovery: &catalog.Recovery{Epoch: 1, Phase: catalog.Recovered}})
	dropped := model.Snapshot{Repo: model.NewRepoID(1), Seq: 1}
	fork := &model.Repository{State: model.RepoState{ID: model.NewRepoID(2), Lineage: model.Lineage{Ancestors: []model.Snapshot{dropped}}}}
	require.NoError(t, c.waitForLeader(2).checkLineage(t.Context(), fork))
}
