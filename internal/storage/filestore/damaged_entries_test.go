package filestore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable/durabletest"
)

var intactID = testID.UploadID().NewExtentID(1)

// createUnremovableEntry stores the extent intactID, and a directory with an entry at the path of
// testID. Like a damaged inode, that can be neither read, unlinked nor replaced.
func createUnremovableEntry(t *testing.T, store *Store) {
	spool := createSpool(t, store, testContent)
	spool.Finish(nil)
	require.NoError(t, store.Pull(t.Context(), intactID, spool.Extent()))
	require.NoError(t, os.MkdirAll(filepath.Join(store.getPath(testID), "entry"), 0o700))
}

func requireExtents(t *testing.T, store *Store, expectedIDs ...model.ExtentID) {
	ids, err := store.listFiles(1)
	require.NoError(t, err)
	require.ElementsMatch(t, expectedIDs, ids)
	for _, id := range ids {
		require.True(t, store.hasReadableCopy(id, testExtent.Size), "extent %s", id)
	}
	links, err := filepath.Glob(filepath.Join(store.directory, "*", "*", intactID.String()))
	require.NoError(t, err)
	require.Empty(t, links, "a hard link would keep the bytes of a purged repository")
}

func TestPull_replacesAnUnremovableEntry(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores[1:]...)
	createUnremovableEntry(t, stores[0])
	require.NoError(t, stores[0].Pull(t.Context(), testID, testExtent))
	require.True(t, hasContent(stores[0], testContent))
	requireExtents(t, stores[0], testID, intactID)
}

func TestScrub_detectsADamagedInode(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	defer durabletest.FailLookups(t, store.getPath(testID))()
	require.False(t, store.Has(testID))
	require.NoError(t, store.scrubExtents(unlimited))
	require.Equal(t, []model.ExtentID{testID}, store.ListUnreliable(1))
}

func TestSweep_quarantinesAnUnremovableEntry(t *testing.T) {
	store := startStores(t)[0]
	createUnremovableEntry(t, store)
	store.Retire(testID)
	store.sweep(time.Now().Add(retiredRetention))
	require.False(t, store.isRetired(testID))
	requireExtents(t, store, intactID)
}
