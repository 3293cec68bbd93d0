package catalogdb

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestCheckContinuity_findsLostMiddleCheckpoint(t *testing.T) {
	db := openTestDB(t)
	shard := db.GetShard(1)
	for _, index := range []uint64{0, 1, 1, 2, 3} {
		writeRows(t, shard, index, nil)
		require.NoError(t, db.checkContinuity())
	}
	// Without checkpoint 2, the link of checkpoint 1 is never deleted.
	require.NoError(t, db.pebble.Set([]byte(shard.prefix+makeLinkKey(1)), nil, nil))
	require.True(t, isDamage(db.checkContinuity()))
}

// Pebble takes a damaged end of its manifest or log for a torn write. It then opens without the
// tables or batches that were there, and still replays later logs.
func TestOpen_neverLoadsCheckpointWithMissingRows(t *testing.T) {
	prerequisite.SkipIfShort(t)
	original := t.TempDir()
	for index := uint64(1); index <= 2; index++ { // Each start moves the previous log into a table.
		db, err := Open(original)
		require.NoError(t, err)
		writeRows(t, db.GetShard(1), index, map[string][]byte{fmt.Sprint("row", index): []byte("value")})
		require.NoError(t, db.Close())
	}
	entries, err := os.ReadDir(filepath.Join(original, directoryName))
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		for size := info.Size() - 1; size > 0; size -= max(info.Size()/6, 1) {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			require.NoError(t, os.Truncate(filepath.Join(directory, directoryName, entry.Name()), size))
			t.Run(fmt.Sprintf("%s at %d bytes", entry.Name(), size), func(t *testing.T) {
				db, err := Open(directory)
				require.NoError(t, err)
				defer db.Close()
				position, err := db.GetShard(1).GetPosition()
				require.NoError(t, err)
				require.Len(t, maps.Collect(db.GetShard(1).Scan("row", "row")), int(position.Index))
			})
		}
	}
}
