package owner

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// refuseProposals returns a StepHook that refuses each catalog.Command in which field is set.
func refuseProposals(field string) kernel.StepHook {
	return func(kind kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		if kind == kernel.ProposalStep && slices.Contains(strings.Fields(describeProposal(entry)), field) {
			return false, status.Errorf(status.Overloaded, "injected refusal of %s", field)
		}
		return true, nil
	}
}

// startTwoRefusingShards is startTwoShards with refuseProposals.
func startTwoRefusingShards(t *testing.T, field string) (first, second leader) {
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{2})
	c.stepHook = refuseProposals(field)
	firstNode, secondNode := c.startNode(1), c.startNode(2)
	return firstNode.waitForLeader(1), secondNode.waitForLeader(2)
}

func newForkRecord(parent model.RepoID, layers ...model.LayerID) model.Repository {
	return model.Repository{ParentID: parent, State: model.RepoState{Lineage: model.Lineage{Ancestors: layers}}}
}

func getRecord(t *testing.T, l leader, id model.RepoID) *model.Repository {
	return queryCatalog(t, l, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
}

func listSeqsOfPin(t *testing.T, l leader, parent, fork model.RepoID) []uint64 {
	return queryCatalog(t, l, func(c *catalog.Catalog) []uint64 { return c.ListSeqsOfPin(catalog.PinKey{Parent: parent, Fork: fork}) })
}

// The fork reads only its grandparent, which the pin on its deleted parent keeps.
func TestReleaseAncestors_keepsThePinOnTheParentUnlessEveryStepSucceeds(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for _, obstacle := range []string{"FreezeLineage", "RecordPins", "RebuildPins", "dropped version", "fork of unknown lineage", "running recovery"} {
		t.Run(obstacle, func(t *testing.T) {
			t.Parallel()
			ancestors, forks := startTwoRefusingShards(t, obstacle)
			root := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
			record := newForkRecord(root.Repo, root)
			record.CreatedAt = 1 // Otherwise it counts as restored from a backup, and an earlier RecordPins is refused.
			parent := addRecord(t, ancestors, record)
			addPins(t, ancestors, root.Repo, parent)
			if obstacle == "dropped version" {
				root.Seq++
			}
			fork := addRecord(t, forks, newForkRecord(parent, root))
			addPins(t, ancestors, parent, fork)
			switch obstacle {
			case "fork of unknown lineage":
				child := addRecord(t, forks, newForkRecord(fork))
				requireCommand(t, forks, catalog.Command{RebuildPins: []catalog.PinClaim{{Key: catalog.PinKey{Parent: fork, Fork: child}}}})
			case "running recovery":
				addRecord(t, forks, model.Repository{ParentID: fork, Phase: model.PendingFork}) // The recovery waits for it.
				requireCommand(t, forks, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1, Phase: catalog.RebuildingPins}})
			}
			requireCommand(t, ancestors, catalog.Command{Delete: &parent})
			// A new replica is no copy yet, which alone would keep the pin.
			waitUntil(t, func() bool { return forks.asExtents().CheckCopies(t.Context(), forks.Group.GetStatus().Voters) == nil })
			t.Log(forks.asGC().ReviewLineage(getRecord(t, forks, fork)))
			require.NotEmpty(t, listSeqsOfPin(t, ancestors, parent, fork))
		})
	}
}

func TestClaimPins_completesOnlyOnceEveryLayerIsPinned(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for _, refusedField := range []string{"none", "RebuildPins", "RecordPins"} {
		t.Run(refusedField, func(t *testing.T) {
			t.Parallel()
			recovered, intact := startTwoRefusingShards(t, refusedField)
			root := addEmptyEffect(t, recovered, addRecord(t, recovered, model.Repository{}), 1)
			// Both parents are in the intact shard. One has no record, and the other is no longer pinned.
			orphaned := addRecord(t, intact, newForkRecord(model.NewRepoID(2), root))
			frozen := addRecord(t, intact, newForkRecord(addRecord(t, intact, model.Repository{}), root))
			requireCommand(t, intact, catalog.Command{FreezeLineage: &frozen})
			_, err := intact.asRecovery().ClaimPins(t.Context(), &recovery.ClaimPinsCall{Shard: 2, Recovered: 1})
			if refusedField != "none" {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			for _, fork := range []model.RepoID{orphaned, frozen} {
				require.Equal(t, []uint64{1}, listSeqsOfPin(t, recovered, root.Repo, fork))
				require.Contains(t, getRecord(t, intact, fork).PinnedAncestors, root.Repo)
			}
		})
	}
}

func TestRecovery_failsAStepWhoseProposalIsRefused(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	recovered, intact := startTwoRefusingShards(t, "RebuildPins")
	addRecord(t, intact, newForkRecord(addRecord(t, recovered, model.Repository{})))
	_, err := intact.asRecovery().ClaimPins(t.Context(), &recovery.ClaimPinsCall{Shard: 2, Recovered: 1})
	require.Error(t, err)

	recovered, _ = startTwoRefusingShards(t, "Revoke")
	require.Error(t, recovered.asRecovery().RestoreRevocations([]model.TokenID{model.NewTokenID(model.SystemShard)}))

	recovered, _ = startTwoRefusingShards(t, "PinRebuild")
	recovered.Term = model.RecoveryEpoch(1).GetFirstTerm()
	for range 2 {
		require.Error(t, recovered.EnterEpoch())
	}
}

func TestCopyRevocations_doesNotRelyOnASourceThatIsRestoringItsOwn(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{2})
	l, source := c.startNode(1).waitForLeader(1), c.startNodeWithoutMethods(2)
	var callCount atomic.Int64
	token := model.NewTokenID(model.SystemShard)
	recovery.ListRevocationsMethod.Handle(source.network.Mux(), func(_ context.Context, call *recovery.RevocationsCall) (*recovery.RevocationsResponse, error) {
		switch {
		case callCount.Add(1) == 1:
			return nil, status.Errorf(status.Overloaded, "injected refusal")
		case call.After.IsZero():
			return &recovery.RevocationsResponse{Tokens: slices.Repeat([]model.TokenID{token}, recovery.RevocationPageSize)}, nil
		}
		return &recovery.RevocationsResponse{Recovery: catalog.PinRebuild{Phase: catalog.Recovered}}, nil
	})
	require.NoError(t, l.asRecovery().CopyRevocations(t.Context(), 2, l.asRecovery().RestoreRevocations), "the first page may have been incomplete")
	require.True(t, queryCatalog(t, l, func(c *catalog.Catalog) bool { return c.IsRevoked(token) }))
}

func TestAcceptExtentLoss_marksNothingAfterCancellation(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	requireCall(n, shardapi.Push, n.uploadPack(n.createTarget("a/b")))
	require.NoError(t, n.extents.RemoveShard(1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	lostCount, err := n.AcceptExtentLoss(ctx, 1)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, lostCount)
}

func TestCheckRedundant_failsUnlessTheFormerReplicaDeniesHavingALostExtent(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	n, former := c.startNode(1), c.StartNetwork(t, 2)
	n.waitForLeader(1)
	requireCall(n, shardapi.Push, n.uploadPack(n.createTarget("a/b")))
	require.NoError(t, n.extents.RemoveShard(1))
	_, err := n.AcceptExtentLoss(t.Context(), 1)
	require.NoError(t, err)
	var answer atomic.Value
	answer.Store("missing")
	replica.FindMissingExtents.Handle(former.Mux(), func(_ context.Context, requested *replica.ExtentList) (*replica.ExtentList, error) {
		switch answer.Load() {
		case "missing":
			return requested, nil
		case "stored but unreadable":
			return &replica.ExtentList{}, nil
		}
		return nil, status.Errorf(status.Unavailable, "the node is faulty")
	})
	waitUntil(t, func() bool { return n.CheckRedundant(t.Context(), 1, 2) == nil })
	for _, name := range []string{"faulty", "stored but unreadable"} {
		answer.Store(name)
		require.Error(t, n.CheckRedundant(t.Context(), 1, 2), name)
	}
}

func TestFinishPush_failsOnlyAPushOfWhichNothingWasApplied(t *testing.T) {
	t.Parallel()
	l := startSingleOwner(t).waitForLeader(1)
	call := &shardapi.PushCall{Request: shardapi.PushRequest{Updates: make([]model.RefUpdate, 2), FollowsAdvertisement: true, MayBeResent: true}}
	for _, firstReason := range []string{"", protocol.StaleReason} {
		result, err := (&model.PushResult{Rejections: []string{firstReason, protocol.StaleReason}}).MarshalMsg(nil)
		require.NoError(t, err)
		toDeletedRepository := &push.QueuedWrite{Call: call, Checked: &push.CheckedPush{Push: push.DescribePush(&call.Request)}}
		response, err := l.asPush().FinishPush(t.Context(), toDeletedRepository, &shardapi.WriteResponse{Result: result}, nil)
		require.Equal(t, firstReason == "", err == nil)
		if err == nil {
			require.Contains(t, string(response.Result), protocol.PossibleCopyReason)
		}
	}
}
