package owner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// These tests are of package replica. They are here because an owner has to write the data.

func (n *testNode) getReplica() *replica.Replica {
	opened, err := n.GetShard(1)
	require.NoError(n.t, err)
	return opened.Replica
}

// requireDurableDatabases checks that write has synced the databases before it stores catalog rows.
func (n *testNode) requireDurableDatabases(write func() error) {
	n.t.Helper()
	durabletest.RequireDurable(n.t, filepath.Join(n.directory, "repos"), write, filepath.Join(n.directory, "catalog"))
}

func (n *testNode) damageDatabase(target shardapi.Target) {
	require.NoError(n.t, os.Truncate(repodb.GetPath(n.directory, target.ID), 200))
}

// startWithStoredRepository returns two replicas whose databases have one push.
func startWithStoredRepository(t *testing.T) (owner, follower *testNode, target shardapi.Target, tip object.ID) {
	owner, follower = startTwoReplicas(t)
	target = owner.createTarget("a/stored")
	tip = owner.pushCommit(target, object.ID{})
	require.NoError(t, owner.runCheckpoint(owner))
	require.NoError(t, follower.runCheckpoint(owner))
	return owner, follower, target, tip
}

func TestCheckpoint_syncsDatabasesBeforeItStoresTheCatalog(t *testing.T) {
	prerequisite.SkipIfShort(t)
	n := startSingleOwner(t)
	for _, repositoryCount := range []int{1, 40} { // A large checkpoint creates databases without a worker.
		for index := range repositoryCount {
			n.pushCommit(n.createTarget(fmt.Sprint("a/", repositoryCount, "-", index)), object.ID{})
		}
		if repositoryCount == 1 {
			require.NoError(t, n.runCheckpoint(n))
		}
	}
	n.requireDurableDatabases(func() error { return n.runCheckpoint(n) })

	target, position := shardapi.Target{Name: "a/1-0"}, n.getReplica().GetCheckpoint()
	tip := n.pushCommit(target, n.readTip(target))
	restore := durabletest.FailSyncs(t, repodb.GetPath(n.directory, n.getState(target).ID))
	require.Error(t, n.runCheckpoint(n))
	restore()
	require.Equal(t, position, n.getReplica().GetCheckpoint())
	n.pushCommit(target, tip)
	require.NoError(t, n.runCheckpoint(n))
	require.NoError(t, repodb.Verify(n.directory, n.getState(target).GetLayerID()))
}

func TestRepair_durablyReplacesADamagedDatabase(t *testing.T) {
	owner, follower, target, _ := startWithStoredRepository(t)
	follower.damageDatabase(target)
	version := owner.getState(target).GetLayerID()
	follower.requireDurableDatabases(func() error {
		_, err := follower.ExportRetainedLayer(t.Context(), version, new(layer.Layer))
		return err
	})
	require.NoError(t, repodb.Verify(follower.directory, version))
}

func TestRepair_keepsTheLogWhileAnUnreachableReplicaMayHaveTheDatabase(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower, target, tip := startWithStoredRepository(t)
	owner.pushCommit(target, tip)
	owner.damageDatabase(target)
	follower.network.SetFault("the node is faulty")
	require.Error(t, owner.runCheckpoint(owner))
	follower.network.SetFault("")
	waitUntil(t, func() bool { return owner.host.GetGroup(1).Checkpoint(t.Context()) == nil })
	require.NoError(t, repodb.Verify(owner.directory, model.LayerID{Repo: target.ID, Seq: 2}))
}

func TestFetchSnapshot_durablyCopiesEveryDatabaseOrFails(t *testing.T) {
	prerequisite.SkipIfShort(t)
	owner, follower, outdated, tip := startWithStoredRepository(t)
	missing := owner.createTarget("a/missing")
	owner.pushCommit(missing, object.ID{})
	owner.pushCommit(outdated, tip)
	versions := []model.LayerID{owner.getState(outdated).GetLayerID(), owner.getState(missing).GetLayerID()}
	fork := newCreateCall("a/fork")
	fork.Request.Parent = &missing
	requireCall(owner, shardapi.Create, fork)
	requireCall(owner, shardapi.Delete, &shardapi.ChangeCall{Attempt: newAttempt(), Target: missing})
	require.NoError(t, owner.runCheckpoint(owner))
	fetchSnapshot := func() error {
		_, _, err := follower.getReplica().FetchSnapshot(t.Context(), owner.network.Self())
		return err
	}
	follower.requireDurableDatabases(fetchSnapshot)
	incomingDirectory := filepath.Join(follower.directory, "repos", "incoming-1", "copies")
	for _, version := range versions {
		require.NoError(t, repodb.Verify(incomingDirectory, version))
	}

	// An earlier process has written this file and was killed before its sync.
	path := repodb.GetPath(follower.directory, missing.ID)
	content, err := os.ReadFile(repodb.GetPath(incomingDirectory, missing.ID))
	require.NoError(t, err)
	require.NoError(t, repodb.Remove(incomingDirectory, missing.ID))
	follower.requireDurableDatabases(func() error {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return fetchSnapshot()
	})

	require.NoError(t, os.Remove(path))
	t.Run("failed sync", func(t *testing.T) {
		durabletest.FailSyncs(t, filepath.Dir(path))
		require.Error(t, fetchSnapshot())
	})

	_, install, err := follower.getReplica().FetchSnapshot(t.Context(), owner.network.Self())
	require.NoError(t, err)
	require.NoError(t, install())
	for _, version := range versions {
		require.NoError(t, repodb.Verify(follower.directory, version))
	}
}

func TestRepair_neverCopiesADamagedDatabase(t *testing.T) {
	t.Parallel()
	owner, follower, target, _ := startWithStoredRepository(t)
	owner.damageDatabase(target)
	path := repodb.GetPath(follower.directory, target.ID)
	require.NoError(t, os.Remove(path))
	_, err := follower.ExportRetainedLayer(t.Context(), owner.getState(target).GetLayerID(), new(layer.Layer))
	require.Equal(t, status.Unavailable, status.GetCode(err))
	require.NoFileExists(t, path)
}

// A forced recovery lets a sequence number name another effect.
func TestReplica_servesNoDataOfAnotherEffectWithTheSameSeq(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	push := newPushCall(target, object.ID{}, 3000)
	require.Greater(t, len(push.Request.Pack), model.MaxInlinePackBytes)
	requireCall(n, shardapi.Push, push)
	for range 2 { // The effect is first in the log, and then in the database.
		for _, isSameEffect := range []bool{true, false} {
			version := n.getState(target).GetLayerID()
			if !isSameEffect {
				version.EffectID ^= 1 << 32
			}
			_, err := n.ExportRetainedLayer(t.Context(), version, new(layer.Layer))
			require.Equal(t, isSameEffect, err == nil, "%v", err)
			_, err = callNode(n, chunkcache.ReadRows, &chunkcache.RowsRequest{Extent: model.NewRowExtent(version, 0, int64(len(push.Request.Pack))), End: 100})
			require.Equal(t, isSameEffect, err == nil, "%v", err)
		}
		require.NoError(t, n.runCheckpoint(n))
	}
}

// appendDroppedEffects advances the database beyond version, with effects that are in no log, until it has pruned that version.
func (n *testNode) appendDroppedEffects(version model.LayerID) {
	request := &actorapi.CheckpointRequest{Repo: version.Repo, FirstSeq: version.Seq + 1}
	for offset := range uint64(housekeeping.RecentVersionCount + 1) {
		request.Effects = append(request.Effects, layer.Encode(&layer.Effect{ID: version.EffectID + offset + 1, ParentID: version.EffectID + offset}))
	}
	require.NoError(n.t, repodb.Checkpoint(n.directory, request, nil))
}

func TestDatabaseScan_replacesADatabaseFarAheadInADroppedHistory(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower, repairable, _ := startWithStoredRepository(t)
	lost, unwritten := owner.createTarget("a/lost"), owner.createTarget("a/unwritten")
	owner.pushCommit(lost, object.ID{})
	for _, n := range []*testNode{owner, follower} {
		require.NoError(t, n.runCheckpoint(owner))
		n.appendDroppedEffects(owner.getState(lost).GetLayerID())
	}
	version := owner.getState(repairable).GetLayerID()
	follower.appendDroppedEffects(version)
	follower.appendDroppedEffects(model.LayerID{Repo: unwritten.ID})

	index := requireCommand(t, owner.waitForLeader(1), catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1}}).Index
	waitUntil(t, func() bool {
		return follower.host.GetGroup(1).GetStatus().Applied >= index && follower.Config.Replicas.IsComplete(1)
	})
	require.NoError(t, repodb.Verify(follower.directory, version))
	require.NoFileExists(t, repodb.GetPath(follower.directory, unwritten.ID))
	require.FileExists(t, repodb.GetPath(follower.directory, lost.ID), "forks may read its pinned versions")
}

// startSnapshotProxy returns a node that forwards the requests of a snapshot to source, and calls beforeDatabase before each database.
func (c *testCluster) startSnapshotProxy(source model.NodeID, beforeDatabase func()) model.NodeID {
	network := c.StartNetwork(c.t, 9)
	network.HandleHTTP("/", transport.StreamHandler(func(w http.ResponseWriter, request *http.Request) error {
		if request.Method == http.MethodPost {
			beforeDatabase()
		}
		response, err := network.DoHTTP(source, request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		for buffer := make([]byte, 32<<10); err == nil; {
			count, readErr := response.Body.Read(buffer)
			_, err = w.Write(buffer[:count])
			err = errors.Join(readErr, err, http.NewResponseController(w).Flush())
		}
		return nil
	}))
	return network.Self()
}

// A forced recovery directly after the installation needs the versions of the snapshot's catalog.
func TestFetchSnapshot_installsTheVersionsOfItsCatalog(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, storedPushCount := range map[string]int{"replaced file": 1, "appended pages": 8} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, []model.NodeID{1, 2})
			owner, follower := c.startNode(1), c.startNode(2)
			owner.takeLeadership(follower)
			target := owner.createTarget("a/b")
			tip := owner.pushRowExtents(target, object.ID{}, storedPushCount)
			version := owner.getState(target).GetLayerID()
			require.NoError(t, owner.runCheckpoint(owner))
			require.NoError(t, follower.runCheckpoint(owner))
			require.NoError(t, repodb.Remove(follower.directory, target.ID))

			var isRequested atomic.Bool
			resumed, resume := context.WithCancel(t.Context())
			proxy := c.startSnapshotProxy(owner.network.Self(), func() {
				isRequested.Store(true)
				<-resumed.Done()
			})
			var fetch errgroup.Group
			var install func() error
			fetch.Go(func() (err error) {
				_, install, err = follower.getReplica().FetchSnapshot(t.Context(), proxy)
				return err
			})
			waitUntil(t, isRequested.Load)
			owner.pushRowExtents(target, tip, housekeeping.RecentVersionCount)
			require.NoError(t, owner.runCheckpoint(owner))
			require.Error(t, repodb.Verify(owner.directory, version))
			resume()
			require.NoError(t, fetch.Wait())
			require.NoError(t, install())
			require.NoError(t, repodb.Verify(follower.directory, version))
			waitUntil(t, func() bool {
				retained, _ := os.ReadDir(filepath.Join(owner.directory, "repos", "tmp"))
				return len(retained) == 0
			})
		})
	}
}

func TestFetchSnapshot_getsALaterCheckpointIfTheSourceHasPrunedAVersion(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower, target, tip := startWithStoredRepository(t)
	version, prunedIndex := owner.getState(target).GetLayerID(), owner.getReplica().GetCheckpoint().Index
	owner.pushRowExtents(target, tip, housekeeping.RecentVersionCount)
	latest := owner.getState(target).GetLayerID()
	require.NoError(t, follower.runCheckpoint(owner))
	follower.damageDatabase(target) // The repair makes the owner update its tables without a checkpoint.
	_, err := follower.ExportRetainedLayer(t.Context(), latest, new(layer.Layer))
	require.NoError(t, err)
	require.Error(t, repodb.Verify(owner.directory, version))

	require.NoError(t, repodb.Remove(follower.directory, target.ID))
	var position multiraft.Position
	var install func() error
	waitUntil(t, func() bool {
		position, install, err = follower.getReplica().FetchSnapshot(t.Context(), owner.network.Self())
		return err == nil
	})
	require.Greater(t, position.Index, prunedIndex)
	require.NoError(t, install())
	require.NoError(t, repodb.Verify(follower.directory, latest))
}

func TestFetchSnapshot_installsTheVersionsOfItsCatalogIfTheSourceIsAheadOfItsLog(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower, target, tip := startWithStoredRepository(t)
	owner.pushCommit(target, tip)
	require.NoError(t, owner.runCheckpoint(owner))
	version := owner.getState(target).GetLayerID()
	owner.appendDroppedEffects(version) // A repair can give the source such a file.
	require.NoError(t, repodb.Remove(follower.directory, target.ID))
	_, install, err := follower.getReplica().FetchSnapshot(t.Context(), owner.network.Self())
	require.NoError(t, err)
	require.NoError(t, install())
	knownbug.ExpectFailure(t, "a copied database has pruned the version of its replica's log", func(t require.TestingT) {
		require.NoError(t, repodb.Verify(follower.directory, version))
	})
}

func TestFetchSnapshot_failsIfAFormerLeaderIsAheadOfItsLog(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	receiver, source, target, _ := startWithStoredRepository(t)
	source.appendDroppedEffects(receiver.getState(target).GetLayerID())
	require.NoError(t, repodb.Remove(receiver.directory, target.ID))
	var err error
	waitUntil(t, func() bool {
		_, _, err = receiver.getReplica().FetchSnapshot(t.Context(), source.network.Self())
		return err == nil || strings.Contains(err.Error(), "does not lead")
	})
	require.Error(t, err)
}

// pushRowExtents makes count pushes that a checkpoint cannot append to the journal.
func (n *testNode) pushRowExtents(target shardapi.Target, tip object.ID, count int) object.ID {
	return n.pushRandomFiles(target, tip, count, 2*model.MaxInlinePackBytes)
}

// pushRandomFiles makes count pushes, each with one incompressible file of fileBytes.
func (n *testNode) pushRandomFiles(target shardapi.Target, tip object.ID, count, fileBytes int) object.ID {
	content := make([]byte, fileBytes)
	for range count {
		_, _ = rand.Read(content)
		var builder gittest.PackBuilder
		push := newPushCall(target, tip, 0)
		tip = builder.AddCommit(content, tip)
		push.Request.Updates[0].New, push.Request.Pack = tip, builder.Encode()
		require.Empty(n.t, requireCall(n, shardapi.Push, push).Result)
	}
	return tip
}

func TestCheckpoint_storesEveryBatchOfEffects(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	const fileBytes = model.MaxInlinePackBytes - 1024
	n.pushRandomFiles(target, object.ID{}, (5<<20)/fileBytes, fileBytes) // A batch has 4 MiB.
	version := n.getState(target).GetLayerID()
	require.NoError(t, n.runCheckpoint(n))
	require.NoError(t, repodb.Verify(n.directory, version))
}
