package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
)

func TestWriteFile_isDurableAndAtomic(t *testing.T) {
	durabletest.RequireDurableOrError(t, func(directory string) func() error {
		return func() error { return WriteFile(filepath.Join(directory, "file"), []byte("new")) }
	})

	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, WriteFile(path, []byte("old")))
	durabletest.FailSyncs(t)
	require.Error(t, WriteFile(path, []byte("new")))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}
