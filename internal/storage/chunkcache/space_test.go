package chunkcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/chunkfile"
)

func TestCreateLocal_keepsSharedExtentsWithinMaxBytes(t *testing.T) {
	node := startNodes(t, 1)[0]
	writeContent := func(isShared bool) (*Writer, error) {
		writer, err := node.client.CreateLocal(t.Context(), isShared)
		require.NoError(t, err)
		t.Cleanup(writer.Abort)
		_, err = writer.Write(testContent)
		return writer, err
	}
	for index := range 3 {
		writer, err := writeContent(true)
		require.NoError(t, err)
		if index > 0 { // An unfinished extent counts too.
			_, err = writer.Commit()
			require.NoError(t, err)
		}
	}
	size := int64(len(testContent))
	require.ErrorContains(t, node.client.CheckSharedSpace(t.Context(), 2*size), "no room")
	_, err := writeContent(false)
	require.NoError(t, err, "a request needs a one-off extent")
	_, err = writeContent(true)
	require.ErrorContains(t, err, "no room")
	require.Equal(t, 2, node.countFiles())

	node.evictForReservation(time.Now().Add(reclaimRetention), node.config.MaxBytes, reclaimRetention)
	require.Zero(t, node.countFiles(), "shared extents give way to other writes")
}

func TestCheckSharedSpace_evictsIdleCopies(t *testing.T) {
	nodes := startNodes(t, 2)
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	acquired, err := nodes[1].Acquire(extent)
	require.NoError(t, err)
	require.NoError(t, acquired.Load(t.Context(), 0, chunkfile.CountChunks(extent.Size)))
	require.Error(t, nodes[1].client.CheckSharedSpace(t.Context(), nodes[1].config.MaxBytes))
	acquired.Release()
	require.Eventually(t, func() bool { // A finished load may still hold its reference.
		return nodes[1].client.CheckSharedSpace(t.Context(), nodes[1].config.MaxBytes) == nil
	}, minOwnRetention/2, time.Millisecond)
}
