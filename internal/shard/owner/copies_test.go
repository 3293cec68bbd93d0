package owner

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func TestMembership_changesOnlyIfEveryVoterIsACopy(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, report := range map[string]*replica.Status{
		"a copy":         {AppliedIndex: math.MaxUint64, Complete: true},
		"missing a pack": {AppliedIndex: math.MaxUint64},
		"out of space":   {AppliedIndex: math.MaxUint64, IsDiskFull: true},
		"behind the log": {AppliedIndex: 1, Complete: true},
		"unverified":     {AppliedIndex: math.MaxUint64, IsUnverified: true},
		"unreachable":    nil,
	} {
		t.Run("follower is "+name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, []model.NodeID{1, 2})
			n, follower := c.startNode(1), c.startNodeWithoutMethods(2)
			replica.GetStatus.Handle(follower.network.Mux(), func(context.Context, *model.ShardID) (*replica.Status, error) {
				if report == nil {
					return nil, status.Errorf(status.Unavailable, "the node is faulty")
				}
				return report, nil
			})
			n.takeLeadership(follower)
			waitUntil(t, func() bool { return n.Config.Replicas.IsComplete(1) })
			for operation, check := range map[string]func() error{
				"replacement": func() error { return n.GuardMembership(t.Context(), 1, c.voters[0], func() error { return nil }) },
				"promotion":   func() error { return n.CheckPromotion(t.Context(), 1, 2) },
				"destruction": func() error { return n.CheckRedundant(t.Context(), 1, 3) },
			} {
				if name == "a copy" || name == "unverified" && operation == "promotion" {
					waitUntil(t, func() bool { return check() == nil })
				} else {
					require.Error(t, check())
				}
			}
		})
	}
}

func TestAcceptExtentLoss_marksOnlyExtentsThatNoReplicaHas(t *testing.T) {
	t.Parallel()
	owner, follower := startTwoReplicas(t)
	requireCall(owner, shardapi.Push, owner.uploadPack(owner.createTarget("a/b")))
	countLostExtents := func(emptied ...*testNode) int {
		for _, n := range emptied {
			assert.NoError(t, n.extents.RemoveShard(1))
		}
		lostCount, err := owner.AcceptExtentLoss(t.Context(), 1)
		assert.NoError(t, err)
		return lostCount
	}
	require.Zero(t, countLostExtents(owner))
	waitUntil(t, func() bool { return countLostExtents(follower, owner) == 1 }) // A repair may still be running.
}

func TestCheckRedundant_keepsAFormerReplicaUntilEveryVoterHasItsLostExtents(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	owner, follower, former := c.startNode(1), c.startNode(2), c.startNode(3)
	l := owner.takeLeadership(follower)
	requireCall(owner, shardapi.Push, owner.uploadPack(owner.createTarget("a/b")))
	published := queryCatalog(t, l, func(c *catalog.Catalog) []catalog.PublishedExtent { return c.ListExtents(catalog.ExtentKey{}, 2) })
	require.Len(t, published, 1)
	extent := published[0].Extent
	require.NoError(t, former.extents.Pull(t.Context(), extent.ID, extent))
	waitUntil(t, func() bool { // A repair may still be running.
		assert.NoError(t, errors.Join(follower.extents.RemoveShard(1), owner.extents.RemoveShard(1)))
		lostCount, err := owner.AcceptExtentLoss(t.Context(), 1)
		return err == nil && lostCount == 1
	})
	waitUntil(t, func() bool { return l.asExtents().CheckCopies(t.Context(), c.voters[0]) == nil })

	require.Error(t, owner.CheckRedundant(t.Context(), 1, 3), "only the owner has the restored extent")
	waitUntil(t, func() bool { return owner.CheckRedundant(t.Context(), 1, 3) == nil })
	require.True(t, owner.extents.Has(extent.ID))
	require.True(t, follower.extents.Has(extent.ID))
}

// Among two voters, a majority is all of them, so this needs a third.
func TestGuardMembership_excusesOnlyAFullDiskBesideAMajorityOfCopies(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	owner, follower := c.startNode(1), c.startNode(2)
	var thirdReport atomic.Pointer[replica.Status]
	replica.GetStatus.Handle(c.StartNetwork(t, 3).Mux(), func(context.Context, *model.ShardID) (*replica.Status, error) {
		if report := thirdReport.Load(); report != nil {
			return report, nil
		}
		return nil, status.Errorf(status.Unavailable, "the node is faulty")
	})
	owner.takeLeadership(follower)
	changeVoters := func(report *replica.Status) error {
		thirdReport.Store(report)
		return owner.GuardMembership(t.Context(), 1, []model.NodeID{1, 2, 3}, func() error { return nil })
	}
	for name, report := range map[string]*replica.Status{
		"missing a pack": {AppliedIndex: math.MaxUint64},
		"unable to copy": {AppliedIndex: math.MaxUint64, IsStalled: true},
		"behind the log": {AppliedIndex: 1, Complete: true},
		"unreachable":    nil,
	} {
		waitUntil(t, func() bool {
			return changeVoters(&replica.Status{AppliedIndex: math.MaxUint64, IsDiskFull: true}) == nil
		})
		require.Error(t, changeVoters(report), name)
	}
}

// startOwnerWithReports returns the owner of a shard with two voters. Node 2 answers GetStatus with the result of
// getReport, whose argument tells whether the publication of extents is blocked.
func startOwnerWithReports(t *testing.T, getReport func(isPublicationBlocked bool) replica.Status) *testNode {
	c := newTestCluster(t, []model.NodeID{1, 2})
	owner, follower := c.startNode(1), c.startNodeWithoutMethods(2)
	var membershipMutex atomic.Pointer[sync.RWMutex]
	membershipMutex.Store(new(sync.RWMutex))
	replica.GetStatus.Handle(follower.network.Mux(), func(context.Context, *model.ShardID) (*replica.Status, error) {
		mutex := membershipMutex.Load()
		isUnlocked := mutex.TryRLock()
		if isUnlocked {
			mutex.RUnlock()
		}
		report := getReport(!isUnlocked)
		report.AppliedIndex = math.MaxUint64
		return &report, nil
	})
	membershipMutex.Store(&owner.takeLeadership(follower).asExtents().State.MembershipMutex)
	waitUntil(t, func() bool { return owner.Config.Replicas.IsComplete(1) })
	return owner
}

func TestMembership_changesWhileAReplicaCopiesTheNewestExtents(t *testing.T) {
	t.Parallel()
	const lastCopyReportCount = 2
	var blockedReportCount atomic.Int32
	owner := startOwnerWithReports(t, func(isPublicationBlocked bool) replica.Status {
		if isPublicationBlocked && blockedReportCount.Add(1) >= lastCopyReportCount {
			return replica.Status{Complete: true}
		}
		return replica.Status{CompleteIndex: math.MaxUint64 - 1}
	})
	waitUntil(t, func() bool { return owner.CheckPromotion(t.Context(), 1, 2) == nil })
	waitUntil(t, func() bool {
		l, err := owner.findLeader(1)
		return err == nil && l.asExtents().CheckCopies(t.Context(), []model.NodeID{1, 2}) == nil
	})
	waitUntil(t, func() bool {
		blockedReportCount.Store(0)
		return nil == owner.GuardMembership(t.Context(), 1, []model.NodeID{1, 2}, func() error {
			assert.GreaterOrEqual(t, int(blockedReportCount.Load()), lastCopyReportCount, "the voters changed before node 2 was complete")
			return nil
		})
	})
}

func TestMembership_neitherChangesNorBlocksPushesWhileAnEarlierExtentIsMissing(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	var hasBlockedPublication atomic.Bool
	owner := startOwnerWithReports(t, func(isPublicationBlocked bool) replica.Status {
		hasBlockedPublication.CompareAndSwap(false, isPublicationBlocked)
		return replica.Status{CompleteIndex: 1}
	})
	owner.createTarget("a/b") // The applied index now exceeds CompleteIndex.
	var checks sync.WaitGroup
	checks.Go(func() { assert.Error(t, owner.CheckPromotion(t.Context(), 1, 2)) })
	checks.Go(func() { assert.Error(t, owner.CheckRedundant(t.Context(), 1, 3)) })
	assert.Error(t, owner.GuardMembership(t.Context(), 1, []model.NodeID{1, 2}, func() error { return nil }))
	checks.Wait()
	require.False(t, hasBlockedPublication.Load())
}
