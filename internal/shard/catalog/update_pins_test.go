package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestUpdatePins_retainVersionsUntilTheFirstPinEnds(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	key := PinKey{Parent: id, Fork: model.RepoID{2}}
	pinUpdate := func() uint64 {
		return applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{key.Fork, key.Fork}, IsUpdate: true}}).Pins[1].Seq
	}
	replaceExtent(t, c, id)
	require.Zero(t, pinUpdate(), "a fork without a first pin")
	applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{key.Fork}}})
	for seq := range uint64(1 + MaxUpdatePins) {
		require.Equal(t, seq+1, pinUpdate())
		replaceExtent(t, c, id)
	}
	require.Zero(t, pinUpdate(), "a fork at the limit")
	applyNext(t, c, Command{Delete: &id})
	require.Len(t, listExtents(c), 1+MaxUpdatePins)
	require.Equal(t, []PinKey{key}, c.ListPins(PinKey{}, 10))

	applyNext(t, c, Command{Unpin: &key})
	require.True(t, IsReleased(c.GetRepository(id)))
	require.Empty(t, listExtents(c))
}

func TestRecovery_restoresUpdatePinsOnlyAtVersion3(t *testing.T) {
	for version, expectedSeqs := range map[model.ClusterVersion][]uint64{model.ClusterVersion2: {1}, model.ClusterVersion3: {1, 2}} {
		c, id := newCatalogWithRepository(t)
		key := PinKey{Parent: id, Fork: model.RepoID{2}}
		replaceExtent(t, c, id)
		applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{key.Fork}}})
		replaceExtent(t, c, id)
		applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: 1}})
		replaceExtent(t, c, id)
		applyNext(t, c, Command{Version: version, RebuildPins: []PinClaim{{Key: key, Seq: 2}, {Key: key, Seq: 1}, {Key: key, Seq: 9}}})
		releaseRecoveryPins(t, c)
		require.Equal(t, expectedSeqs, c.ListPinnedSeqs(id, 0, 10))
	}
}
