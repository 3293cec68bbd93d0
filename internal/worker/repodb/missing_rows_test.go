package repodb

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// deleteSecondRow leaves the database with valid pages and records.
func (h *history) deleteSecondRow(table string) {
	path := filepath.Join(h.t.TempDir(), "copy.db")
	require.NoError(h.t, os.WriteFile(path, h.readFile(), 0o600))
	copied, err := sql.Open("sqlite3", path)
	require.NoError(h.t, err)
	_, err = copied.ExecContext(h.t.Context(), "DELETE FROM "+table+" WHERE rowid = (SELECT rowid FROM "+table+" ORDER BY rowid LIMIT 1 OFFSET 1)")
	require.NoError(h.t, errors.Join(err, copied.Close(), os.Rename(path, GetPath(h.directory, h.repo))))
}

func TestDatabase_missingEventOrChunkIsCorrupt(t *testing.T) {
	h := newHistory(t, 1, 3, 6*chunkBytes, 1000)
	require.NoError(t, h.checkpoint(1, 3))
	for table, read := range map[string]func() error{
		"chunks": func() error { return h.compareChunks(h.listRowExtents(1)[0], 0) },
		"events": func() error {
			return ReadEvents(nil, h.directory, h.repo, 0, 2, func(model.RefEvent) bool { return true })
		},
	} {
		require.NoError(t, read(), table)
		h.deleteSecondRow(table)
		require.Equal(t, status.Corrupt, status.GetCode(read()), table)
	}
}

// A journal has no bytes of a row extent, which would be lost with the log.
func TestCreateWithJournal_refusesARowExtent(t *testing.T) {
	h := newHistory(t, 1, 1, 2*chunkBytes, 1)
	require.NoError(t, CreateShardDirectory(GetShardDirectory(h.directory, h.repo.Shard())))
	isCreated, err := CreateWithJournal(h.directory, h.newRequest(1, 1))
	require.NoError(t, err)
	require.False(t, isCreated)
}
