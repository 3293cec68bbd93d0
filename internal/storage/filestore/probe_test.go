package filestore

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestCheckDirectories_ignoresARegularFileWithTheNameOfAShard(t *testing.T) {
	store := &Store{directory: t.TempDir()}
	require.NoError(t, os.WriteFile(store.getShardDirectory(7), nil, 0o600))
	require.NoError(t, store.CheckDirectories())

	store.directory = store.getShardDirectory(7)
	require.Error(t, store.CheckDirectories())
}

func TestCheckDirectories_failsForARegularFileInPlaceOfAUsedDirectory(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, []byte("content"), store)
	shards, err := store.listShards()
	require.NoError(t, err)
	for _, path := range []string{store.GetTemporaryDirectory(), store.getShardDirectory(shards[0])} {
		require.NoError(t, store.CheckDirectories())
		require.NoError(t, errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600)))
		assert.Error(t, store.CheckDirectories(), path)
		require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".moved", path)))
	}
}

func TestCheckDirectories_failsForARegularFileInPlaceOfADirectoryOfAnEarlierProcess(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, []byte("content"), store)
	store.durableShards.Clear() // As after a restart.
	path := store.getShardDirectory(testID.UploadID().Shard)
	require.NoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	err := store.CheckDirectories()
	knownbug.ExpectFailure(t, "a node keeps its leaderships with some faults of blobs", func(t require.TestingT) { require.Error(t, err) })
}
