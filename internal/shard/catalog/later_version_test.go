package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func newSkipCommand(id model.RepoID, expectedSeq uint64, extents ...model.Extent) Command {
	later := model.LaterVersion{Layer: model.LayerID{Repo: id, Seq: 20, EffectID: 7}, SizeBytes: 100, Extents: extents}
	return Command{Version: model.ClusterVersion5, SkipEffects: &SkipEffects{ExpectedSeq: expectedSeq, Version: later}}
}

func TestSkipEffects_replacesTheVersionAndItsExtents(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	retired, kept, added := model.Extent{ID: model.ExtentID{1}}, model.Extent{ID: model.ExtentID{2}}, model.Extent{ID: model.ExtentID{3}}
	change := model.Change{AddedExtents: []model.Extent{retired, kept}, MayLeaveGarbage: true}
	applyNext(t, c, Command{Commit: &Commit{Repo: id, Effect: Effect{Change: change}}})
	applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: 1}})

	require.ErrorIs(t, applyNext(t, c, newSkipCommand(id, 0)).Err, ErrStale)
	require.NoError(t, applyNext(t, c, newSkipCommand(id, 1, kept, added)).Err)
	repository := c.GetRepository(id)
	require.Equal(t, model.LayerID{Repo: id, Seq: 20, EffectID: 7}, repository.State.GetLayerID())
	require.EqualValues(t, 100, repository.SizeBytes)
	require.Equal(t, []model.Extent{kept, added}, listExtents(c))
	require.Equal(t, []uint64{20}, c.ListPinnedSeqs(id, 0, 10), "no database has the version of the earlier garbage mark")
}

func TestSkipEffects_keepsLaterEffectsBeyondARunningCheckpoint(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applyNext(t, c, Command{Commit: &Commit{Repo: id}})
	checkpoint := c.BeginCheckpoint()
	require.NoError(t, applyNext(t, c, newSkipCommand(id, 1)).Err)
	index := applyNext(t, c, Command{Commit: &Commit{Repo: id, ExpectedSeq: 20}}).Index
	c.FinishCheckpoint(checkpoint)
	logged := c.GetLoggedEffects(c.GetRepository(id))
	require.EqualValues(t, 21, logged.FirstSeq)
	require.Equal(t, []uint64{index}, logged.Indexes)
}

func TestSkipEffects_dropsNoEffectOfARecoveryEpoch(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: 1}})
	applyNext(t, c, Command{Commit: &Commit{Repo: id}})
	require.ErrorIs(t, applyNext(t, c, newSkipCommand(id, 1)).Err, ErrStale)
}
