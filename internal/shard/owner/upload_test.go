package owner

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// indexFileObjectCount objects have an index that is a file of its own.
const indexFileObjectCount = 2000

// spoolPack moves the pack of call to a spool, as a gateway does with a large one.
func (n *testNode) spoolPack(call *shardapi.PushCall) *shardapi.PushCall {
	spool, err := n.extents.CreateSpool()
	require.NoError(n.t, err)
	n.t.Cleanup(spool.Remove)
	_, err = spool.Write(call.Request.Pack)
	spool.Finish(err)
	call.Request.Pack, call.Request.Spool = nil, new(spool.Extent())
	return call
}

func (n *testNode) uploadPack(target shardapi.Target) *shardapi.PushCall {
	call := n.spoolPack(newPushCall(target, object.ID{}, 0))
	call.Upload = requireCall(n, shardapi.Upload, call).Upload
	return call
}

func TestUpload_needsPackAndIndexOnASecondNode(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	n, follower := c.startNode(1), c.startNodeWithoutMethods(2)
	var storesPack, storesIndex atomic.Bool
	var packID atomic.Value
	replica.PullExtent.Handle(follower.network.Mux(), func(_ context.Context, call *replica.PullExtentCall) (*actorapi.Empty, error) {
		if call.Source.Size == model.UnknownSize {
			packID.Store(call.ID)
		}
		if isPack := packID.Load() == call.ID; isPack && storesPack.Load() || !isPack && storesIndex.Load() {
			return nil, nil
		}
		return nil, status.Errorf(status.Overloaded, "the disk is full")
	})
	n.takeLeadership(follower)
	target := n.createTarget("a/b")
	for _, stores := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
		storesPack.Store(stores[0])
		storesIndex.Store(stores[1])
		_, err := callNode(n, shardapi.Upload, n.spoolPack(newPushCall(target, object.ID{}, indexFileObjectCount)))
		if stores[0] && stores[1] {
			require.NoError(t, err)
		} else {
			require.Equal(t, status.Unavailable, status.GetCode(err), "the follower stores pack and index: %v", stores)
		}
	}
}

func TestUpload_needsTheOwnersCopyToBeDurable(t *testing.T) {
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	n.uploadPack(target)
	durabletest.FailSyncs(t, filepath.Join(n.directory, "blobs", "1"))
	require.Equal(t, status.Unavailable, getCallCode(n, shardapi.Upload, n.spoolPack(newPushCall(target, object.ID{}, 0))))
}

func TestUpload_isNotPublishedAfterItsSecondHolderHasLeft(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	n, voterWithoutCopy, learner := c.startNode(1), c.startNodeWithoutMethods(2), c.startNode(3)
	l := n.takeLeadership(voterWithoutCopy)
	require.NoError(t, learner.host.Join(1))
	require.NoError(t, l.Group.AddLearner(t.Context(), 3))
	target := n.createTarget("a/b")
	call := n.uploadPack(target)
	require.NoError(t, l.Group.RemoveReplica(t.Context(), 3))
	require.Equal(t, status.Unavailable, getCallCode(n, shardapi.Push, call))
	require.Zero(t, n.getState(target).Seq)
}

func TestUpload_isNotPublishedWhileTheVotersChange(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	call := n.uploadPack(n.createTarget("a/b"))
	codes := make(chan status.Code, 1)
	var isPublishedEarly bool
	waitUntil(t, func() bool {
		return nil == n.GuardMembership(t.Context(), 1, []model.NodeID{1}, func() error {
			go func() { codes <- getCallCode(n, shardapi.Push, call) }()
			time.Sleep(300 * time.Millisecond) // A slow machine can only hide an early publication.
			isPublishedEarly = len(codes) > 0
			return nil
		})
	})
	require.False(t, isPublishedEarly)
	require.Empty(t, <-codes)
}

func TestUpload_isPublishedOnceAndOnlyInItsRepository(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target, other := n.createTarget("a/b"), n.createTarget("a/other")
	call := n.uploadPack(target)
	for index, expected := range []status.Code{status.Unavailable, "", status.Unavailable} {
		call.Attempt, call.Request.Target = newAttempt(), []shardapi.Target{other, target, target}[index]
		require.Equal(t, expected, getCallCode(n, shardapi.Push, call))
	}
}
