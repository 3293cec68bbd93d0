package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

func TestSpool_stopsBeforeItsNodeRefusesWrites(t *testing.T) {
	const expectedBytes = diskspace.SpoolAllowanceBytes + chunkBytes
	store := startStores(t)[0]
	store.space.disk = diskspace.NewFixedMonitor(diskspace.MinForTemporaryFiles + expectedBytes)
	spool := createSpool(t, store, nil)
	count, err := spool.Write(make([]byte, expectedBytes+chunkBytes))
	require.Equal(t, status.Overloaded, status.GetCode(err))
	require.EqualValues(t, expectedBytes, count)
	require.NoError(t, store.space.disk.CheckFreeBytes(diskspace.MinForWrites))
	spool.Remove()
	require.Zero(t, store.space.spooledBytes.Load())
}

func TestSpool_exceedsItsWatermarkOnlyByItsAllowance(t *testing.T) {
	store := startStores(t)[0]
	store.space.disk = diskspace.NewFixedMonitor(diskspace.MinForTemporaryFiles + chunkBytes)
	count, err := createSpool(t, store, nil).Write(make([]byte, diskspace.SpoolAllowanceBytes+chunkBytes))
	require.Equal(t, status.Overloaded, status.GetCode(err))
	require.Equal(t, diskspace.SpoolAllowanceBytes, count)
}

func TestPull_stopsAtItsWatermarkAndLeavesNoFile(t *testing.T) {
	stores := startStores(t)
	spool, receiver := createSpool(t, stores[0], testContent), stores[1]
	spool.Finish(nil)
	receiver.space.disk = diskspace.NewFixedMonitor(diskspace.MinForExtents + 2*chunkBytes)
	err := receiver.Pull(t.Context(), testID, spool.Extent())
	require.ErrorContains(t, err, "nearly full")
	require.Equal(t, status.Unavailable, status.GetCode(err), "another replica may take over")
	require.True(t, receiver.HasRefusedExtent())
	requireNoTemporaryFiles(t, receiver)

	receiver.space.firstRefusal = time.Now().Add(-diskspace.OwnerChangeTimeout)
	require.Equal(t, status.Overloaded, status.GetCode(receiver.Pull(t.Context(), testID, spool.Extent())))
	require.NoError(t, receiver.PullWithWatermark(t.Context(), testID, spool.Extent(), diskspace.MinForHousekeeping))
}

func TestPull_doesNotCountTheLocalSpool(t *testing.T) {
	store := startStores(t)[0]
	store.space.disk = diskspace.NewFixedMonitor(diskspace.MinForExtents + testExtent.Size + chunkBytes)
	replicateContent(t, testContent, store)
}

func TestAccept_needsSpaceAndFreesTheReplacedFile(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	require.True(t, hasContent(store, testContent))
	require.Len(t, store.files, 1)
	candidates, err := store.OpenCandidates(t.Context(), testExtent)
	require.NoError(t, err)
	defer candidates.Close()
	store.space.disk = diskspace.NewFixedMonitor(diskspace.MinForExtents + testExtent.Size - 1)
	require.ErrorContains(t, candidates.Accept(candidates.Files[0], true), "nearly full")
	store.space.disk = diskspace.NewFixedMonitor(2 * diskspace.MinForExtents)
	require.NoError(t, candidates.Accept(candidates.Files[0], true))
	require.Empty(t, store.files)
}
