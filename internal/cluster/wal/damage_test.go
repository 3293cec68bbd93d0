package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeSegment returns the path and the content of a closed log's only segment, which has one record.
func writeSegment(t *testing.T) (path string, content []byte) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "record")
	path = log.segments[0].path
	require.NoError(t, log.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, content
}

// With a wrong salt, every frame would look like a torn batch.
func TestOpen_reportsDamageInEachByteOfASegmentHeader(t *testing.T) {
	path, content := writeSegment(t)
	for offset := range 24 {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 0x80
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		log := openLog(t, filepath.Dir(path))
		require.NoError(t, log.Close())
		require.Equal(t, 1, log.corruptionCount, "offset %d", offset)
	}
}

func TestOpen_failsAndKeepsTheSegmentIfARecordIsRefused(t *testing.T) {
	path, _ := writeSegment(t)
	_, err := Open(Config{Directory: filepath.Dir(path), OnRecord: func(Location, []byte) error { return errors.ErrUnsupported }})
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.FileExists(t, path)
}

func TestLog_Sync_failsIfTheWriteFails(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	writable := log.active.file
	readOnly, err := os.Open(log.active.path)
	require.NoError(t, err)
	defer readOnly.Close()
	log.active.file = readOnly
	location := log.Append(nil, []byte("b"))
	offset, err := log.Sync()
	require.ErrorIs(t, err, syscall.EBADF)
	require.Equal(t, location.Offset, offset)
	log.active.file = writable
	log.writeBatch(t)
	log.requireReplay(t, "ab", 0)
}
