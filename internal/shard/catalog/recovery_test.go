package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// replaceExtent commits a compaction that leaves the extent numbered by the new seq.
func replaceExtent(t *testing.T, c *Catalog, id model.RepoID) {
	seq := c.GetRepository(id).State.Seq
	change := model.Change{AddedExtents: []model.Extent{{ID: model.ExtentID{byte(seq + 1)}}}, RetiredExtents: []model.ExtentID{{byte(seq)}}}
	require.NoError(t, applyNext(t, c, Command{Commit: &Commit{Repo: id, ExpectedSeq: seq, Effect: Effect{Change: change}}}).Err)
}

func releaseRecoveryPins(t *testing.T, c *Catalog) {
	applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: c.GetPinRebuild().Epoch, Phase: ReleasingPins}})
	for _, key := range c.ListPins(PinKey{}, 100) {
		if key.GetKind() == RecoveryReference {
			applyNext(t, c, Command{Unpin: &key})
		}
	}
}

func TestRecovery_retainsVersionOfEachEpochUntilItIsClaimed(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	replaceExtent(t, c, id)
	for epoch := range model.RecoveryEpoch(2) {
		applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: epoch + 1}})
		replaceExtent(t, c, id)
		replaceExtent(t, c, id)
	}
	applyNext(t, c, Command{Delete: &id})
	require.Equal(t, []uint64{1, 3}, c.ListPinnedSeqs(id, 0, 10))
	require.Equal(t, model.EpochStarts{{Epoch: 1, Seq: 2}, {Epoch: 2, Seq: 4}}, c.GetRepository(id).State.Epochs)

	kept, dropped := PinKey{Parent: id, Fork: model.RepoID{2}}, PinKey{Parent: id, Fork: model.RepoID{3}}
	applyNext(t, c, Command{RebuildPins: []PinClaim{{Key: kept, Seq: 1}, {Key: kept, Seq: 1}, {Key: dropped, Seq: 4}}})
	releaseRecoveryPins(t, c)
	require.Equal(t, []uint64{0, 1}, c.ListPinnedSeqs(id, 0, 10))
	require.Equal(t, []model.Extent{{ID: model.ExtentID{1}}}, listExtents(c))

	applyNext(t, c, Command{Unpin: &kept})
	applyNext(t, c, Command{Unpin: &dropped})
	require.True(t, IsReleased(c.GetRepository(id)))
	require.Empty(t, listExtents(c))
}

func TestRecovery_survivesCheckpointAndNeverGoesBack(t *testing.T) {
	store := MemoryStore{}
	c, expected := New(store, 0, nullObserver{}), PinRebuild{Epoch: 7, Phase: AwaitingShards}
	for _, recovery := range []PinRebuild{expected, {Epoch: 7}, {Epoch: 6, Phase: Recovered}} {
		applyNext(t, c, Command{PinRebuild: &recovery})
	}
	for key, value := range c.BeginCheckpoint().ListRows() {
		store[key] = value
	}
	require.Equal(t, expected, New(store, c.GetAppliedIndex(), nullObserver{}).GetPinRebuild())
}

func TestListParentClaims_findsLayerThatOnlyDescendantsInherit(t *testing.T) {
	c, id := New(MemoryStore{}, 0, nullObserver{}), model.RepoID{3}
	root, parent := model.LayerID{Repo: model.RepoID{1}, Seq: 5}, model.LayerID{Repo: model.RepoID{2}, Seq: 9}
	creation := newCreateCommand(3, "a/fork", model.Live)
	creation.Create.ParentID, creation.Create.State.Lineage.Ancestors = parent.Repo, []model.LayerID{root, parent}
	applyNext(t, c, creation)
	applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{{4}}}})
	flattening := Effect{Change: model.Change{Lineage: new(model.Lineage)}}
	require.NoError(t, applyNext(t, c, Command{Commit: &Commit{Repo: id, Effect: flattening}}).Err)

	require.Equal(t, []PinClaim{{Key: PinKey{parent.Repo, id}, Seq: parent.Seq}}, c.ListParentClaims(c.GetRepository(id)))
	require.Equal(t, []PinClaim{{Key: PinKey{root.Repo, id}, Seq: root.Seq}}, c.ListAncestorClaims(c.GetRepository(id)))
}

func TestAdmitAttempt_refusesBaseInDroppedEntries(t *testing.T) {
	c, _ := newCatalogWithRepository(t)
	refusal := status.Convert(c.CheckAttemptStart(model.Attempt{Nonce: 1, BaseIndex: c.GetAppliedIndex() + 1}))
	require.Equal(t, status.AttemptExpired, refusal.Code)
	require.NoError(t, c.CheckAttemptStart(model.Attempt{Nonce: 2, BaseIndex: refusal.Index}))
}
