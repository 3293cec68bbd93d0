package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
)

func TestScanUnlinkedForks_findsAForkThatWasMarkedAfterAnEmptyScan(t *testing.T) {
	t.Parallel()
	l := newTestCluster(t, []model.NodeID{1}).startNode(1).waitForLeader(1)
	forkID := addRecord(t, l, model.Repository{ParentID: addRecord(t, l, model.Repository{})})
	scanForks := func() []model.RepoID {
		response, err := l.asFork().ScanUnlinkedForks(t.Context(), &fork.UnlinkedCall{Shard: 1})
		require.NoError(t, err)
		return response.Children
	}
	require.Empty(t, scanForks())
	marker := catalog.PinClaim{Key: catalog.PinKey{Parent: catalog.GetUnknownAncestorID(1), Fork: forkID}}
	requireCommand(t, l, catalog.Command{RecordPins: []catalog.PinClaim{marker}})
	for range 2 {
		require.Equal(t, []model.RepoID{forkID}, scanForks())
	}
}
