package wal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
)

func TestLog_Sync_isDurableInOpenNewAndRecycledSegments(t *testing.T) {
	fullSegment := strings.Repeat("x", testSegmentBytes)
	for _, earlierBatches := range [][]string{nil, {"a"}, {fullSegment, fullSegment}} {
		durabletest.RequireDurableOrError(t, func(directory string) func() error {
			log := openLog(t, directory)
			t.Cleanup(func() { require.NoError(t, log.Close()) })
			for _, record := range earlierBatches {
				log.Truncate(log.writeBatch(t, record)[0].Offset)
			}
			require.NoError(t, log.ReleaseSegments())
			return func() error {
				location := log.Append(nil, []byte("record"))
				offset, err := log.Sync()
				_, end := log.GetRange()
				require.Equal(t, end, offset)
				require.Equal(t, err == nil, offset == location.GetEnd())
				return err
			}
		})
	}
}

func TestLog_Sync_reportsOnlyTheBatchThatItWrote(t *testing.T) {
	log := openLog(t, t.TempDir())
	written := log.Append(nil, []byte("a"))
	log.takeBatch()
	log.Append(nil, []byte("appended during the sync"))
	offset, err := log.Sync()
	require.NoError(t, err)
	require.Equal(t, written.GetEnd(), offset)
	log.requireReplay(t, "a", 0)
}

// The process that wrote the records may have been killed before its sync.
func TestOpen_syncsWhatItReplays(t *testing.T) {
	source := openLog(t, t.TempDir())
	source.writeBatch(t, "a")
	require.NoError(t, source.Close())
	durabletest.RequireDurableOrError(t, func(parent string) func() error {
		return func() error {
			directory := filepath.Join(parent, "log")
			require.NoError(t, os.CopyFS(directory, os.DirFS(source.directory)))
			log, err := Open(Config{Directory: directory, OnRecord: func(Location, []byte) error { return nil }})
			if err != nil {
				return err
			}
			return log.Close()
		}
	})
}

func TestLog_Read_verifiesTheChecksum(t *testing.T) {
	log := openLog(t, t.TempDir())
	location := log.writeBatch(t, "record")[0]
	log.damageRecord(t, location)
	_, err := log.Read(location)
	require.ErrorIs(t, errors.Join(err, log.Close()), ErrCorrupt)
}

func TestOpen_ignoresTheOldFramesOfARecycledSegment(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, strings.Repeat("x", testSegmentBytes))
	kept := strings.Repeat("y", testSegmentBytes)
	location := log.writeBatch(t, kept)[0]
	log.Truncate(location.Offset)
	require.NoError(t, log.ReleaseSegments())
	_, err := log.startSegment(location.GetEnd()) // The process ends before the segment's first batch.
	require.NoError(t, err)
	log.requireReplay(t, kept, 0)
}

// After a failed sync, a batch may be only in clean pages of the page cache, which the kernel evicts at any time.
func TestOpen_writesTheLastBatchAgain(t *testing.T) {
	source := openLog(t, t.TempDir())
	defer source.Close()
	source.writeBatch(t, "a")
	evicted := source.writeBatch(t, "b", "c")
	log, err := Open(Config{Directory: source.directory, OnRecord: func(location Location, _ []byte) error {
		if slices.Contains(evicted, location) {
			source.damageRecord(t, location)
		}
		return nil
	}})
	require.NoError(t, err)
	require.NoError(t, log.Close())
	reopened := openLog(t, source.directory)
	defer reopened.Close()
	require.Equal(t, [][]byte{[]byte("a"), []byte("b"), []byte("c")}, reopened.replayed)
}
