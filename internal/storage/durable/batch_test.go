package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
)

// writeBatch writes and syncs more than maxOpenFiles files while the machine seems to have dirtyBytes.
func writeBatch(directory string, dirtyBytes uint64) error {
	defer func(original func() uint64) { readDirtyBytes = original }(readDirtyBytes)
	readDirtyBytes = func() uint64 { return dirtyBytes }
	batch, err := OpenBatch(directory)
	if err != nil {
		return err
	}
	for index := range maxOpenFiles + 1 {
		path := filepath.Join(directory, fmt.Sprint(index))
		err = errors.Join(err, os.WriteFile(path, []byte("content"), 0o600))
		batch.Add(path)
	}
	batch.Add(filepath.Join(directory, "removed"))
	return errors.Join(err, batch.Sync(), batch.Close())
}

func TestBatch_Sync_isDurableWithAnyBacklog(t *testing.T) {
	for _, dirtyBytes := range []uint64{maxDirtyBytes, maxDirtyBytes + 1} {
		directory := t.TempDir()
		durabletest.RequireDurable(t, directory, func() error { return writeBatch(directory, dirtyBytes) })
	}
}

func TestBatch_Sync_syncsSeparatelyBesideABacklog(t *testing.T) {
	directory := t.TempDir()
	durabletest.FailSyncs(t, filepath.Join(directory, "0")) // A sync of the file system does not name that file.
	require.NoError(t, writeBatch(directory, maxDirtyBytes))
	require.ErrorContains(t, writeBatch(directory, maxDirtyBytes+1), "input/output error")
}
