package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
)

func TestQuarantineDamagedEntries_continuesAfterACrashAndRemovesNothing(t *testing.T) {
	for name, directories := range map[string][]string{
		"first call":             {"blobs/1", "blobs/2", "blobs/3"},
		"crash after the rename": {"blobs.rebuild/1", "blobs.rebuild/2", "blobs.rebuild/3"},
		"crash after one entry":  {"blobs/1", "blobs.rebuild/2", "blobs.rebuild/3"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for _, directory := range directories {
				require.NoError(t, os.MkdirAll(filepath.Join(root, directory, "entry"), 0o700))
			}
			restore := durabletest.FailLookups(t, filepath.Join(root, "blobs/2"), filepath.Join(root, "blobs.rebuild/2"))
			for range 2 {
				require.NoError(t, QuarantineDamagedEntries(filepath.Join(root, "blobs"), filepath.Join(root, "damaged")))
			}
			restore()
			for pattern, expectedCount := range map[string]int{"*": 2, "blobs/*": 2, "blobs/[13]/entry": 2, "damaged/*/*/2/entry": 1} {
				paths, err := filepath.Glob(filepath.Join(root, pattern))
				require.NoError(t, err)
				require.Len(t, paths, expectedCount, pattern)
			}
		})
	}
}
