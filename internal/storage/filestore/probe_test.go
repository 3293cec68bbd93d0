package filestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckDirectories_ignoresARegularFileWithTheNameOfAShard(t *testing.T) {
	store := &Store{directory: t.TempDir()}
	require.NoError(t, os.WriteFile(store.getShardDirectory(7), nil, 0o600))
	require.NoError(t, store.CheckDirectories())

	store.directory = store.getShardDirectory(7)
	require.Error(t, store.CheckDirectories())
}
