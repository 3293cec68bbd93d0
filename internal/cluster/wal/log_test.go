package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

const testSegmentBytes = 8 << 10

type openedLog struct {
	*Log
	replayed        [][]byte
	corruptionCount int
}

func openLog(t require.TestingT, directory string) *openedLog {
	opened := &openedLog{replayed: [][]byte{}}
	var err error
	opened.Log, err = Open(Config{Directory: directory, SegmentBytes: testSegmentBytes,
		OnRecord: func(_ Location, record []byte) error {
			opened.replayed = append(opened.replayed, bytes.Clone(record))
			return nil
		},
		OnCorruption: func(uint64) { opened.corruptionCount++ }})
	require.NoError(t, err)
	return opened
}

func (l *openedLog) writeBatch(t require.TestingT, records ...string) (locations []Location) {
	for _, record := range records {
		locations = append(locations, l.Append(nil, []byte(record)))
	}
	_, err := l.Sync()
	require.NoError(t, err)
	return locations
}

func (l *openedLog) damageRecord(t *testing.T, location Location) {
	_, source := l.findRecord(location)
	_, err := source.file.WriteAt([]byte{0xff}, source.getFileOffset(location.GetEnd()-1))
	require.NoError(t, err)
}

func (l *openedLog) requireReplay(t *testing.T, expected string, expectedCorruptionCount int) *openedLog {
	require.NoError(t, l.Close())
	reopened := openLog(t, l.directory)
	t.Cleanup(func() { require.NoError(t, reopened.Close()) })
	require.Equal(t, expected, string(bytes.Join(reopened.replayed, nil)))
	require.Equal(t, expectedCorruptionCount, reopened.corruptionCount)
	return reopened
}

func TestLog_replaysSyncedRecordsAcrossRecycling(t *testing.T) {
	parent := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		log := openLog(t, directory)
		records, locations, syncedCount := [][]byte{}, []Location{}, 0
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				record := bytes.Repeat([]byte{byte(len(records))}, rapid.SampledFrom([]int{1, 100, 3000, 9000}).Draw(t, "size"))
				records, locations = append(records, record), append(locations, log.Append(record[:1], record[1:]))
			},
			"sync": func(t *rapid.T) {
				log.writeBatch(t)
				syncedCount = len(records)
			},
			"truncate": func(t *rapid.T) {
				_, end := log.GetRange()
				offset := rapid.Uint64Range(0, end).Draw(t, "offset")
				start := log.Truncate(offset)
				require.NoError(t, log.ReleaseSegments())
				for len(locations) > 0 && locations[0].Offset < start {
					require.Less(t, locations[0].Offset, offset)
					_, err := log.Read(locations[0])
					require.ErrorIs(t, err, ErrTruncated)
					records, locations, syncedCount = records[1:], locations[1:], syncedCount-1
				}
			},
			"reopen": func(t *rapid.T) {
				require.NoError(t, log.Close())
				log, records, locations = openLog(t, directory), records[:syncedCount], locations[:syncedCount]
				require.Equal(t, records, log.replayed)
				require.Zero(t, log.corruptionCount)
			},
			"": func(t *rapid.T) {
				for index, location := range locations {
					record, err := log.Read(location)
					require.NoError(t, err)
					require.Equal(t, records[index], record)
				}
			},
		})
		require.NoError(t, log.Close())
	})
}

func TestOpen_dropsTornBatchFromFirstDamagedFrame(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	log.damageRecord(t, log.writeBatch(t, "b", "c", "d")[1])
	log = log.requireReplay(t, "ab", 0)
	log.writeBatch(t, "e")
	log.requireReplay(t, "abe", 0)
}

func TestOpen_reportsDamageBeforeLaterBatchAsCorruption(t *testing.T) {
	log := openLog(t, t.TempDir())
	damaged := log.writeBatch(t, "a", "b", "c")[1]
	log.writeBatch(t, "d")
	log.damageRecord(t, damaged)
	_, err := log.Read(damaged)
	require.ErrorIs(t, err, ErrCorrupt)
	log.requireReplay(t, "ad", 1)
}

func TestOpen_continuesAfterMissingSegment(t *testing.T) {
	log := openLog(t, t.TempDir())
	for _, record := range []string{"a", "b", "c"} {
		log.Shrink()
		log.writeBatch(t, record)
	}
	require.NoError(t, os.Remove(log.segments[1].path))
	log.requireReplay(t, "ac", 1)
}

func TestOpen_skipsSegmentWithDamagedHeader(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	require.NoError(t, log.active.writeDurably([]byte("damage"), 2))
	log = log.requireReplay(t, "", 1)
	log.writeBatch(t, "b")
	log.requireReplay(t, "b", 0)
}

func TestOpen_refusesUnknownVersion(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	header := log.active.encodeHeader()[:20]
	header[4]++
	require.NoError(t, log.active.writeDurably(binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable)), 0))
	require.NoError(t, log.Close())
	_, err := Open(Config{Directory: log.directory})
	require.ErrorContains(t, err, "format version 2, expected 1")
}

func TestOpen_keepsSegmentOfLaterVersionWithAnotherHeader(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	path := log.active.path
	require.NoError(t, log.active.writeDurably([]byte("\x63\x00\x00\x00other header fields"), 4))
	require.NoError(t, log.Close())
	_, err := Open(Config{Directory: log.directory, OnCorruption: func(uint64) { t.Error("the segment counts as corrupt") }})
	require.ErrorContains(t, err, path+" has format version 99")
	require.FileExists(t, path)
}

func TestLog_Sync_rewritesBatchAfterFailure(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	readOnly, err := os.Open(log.active.path)
	require.NoError(t, err)
	defer readOnly.Close()
	writable := log.active.file
	log.active.file = readOnly
	location := log.Append(nil, []byte("b"))
	offset, err := log.Sync()
	require.Error(t, err)
	require.Equal(t, location.Offset, offset)
	log.Append(nil, []byte("c"))
	log.active.file = writable
	log.writeBatch(t)
	log.writeBatch(t)
	log.requireReplay(t, "abc", 0)
}

func TestLog_Shrink_leavesOneSmallFile(t *testing.T) {
	log := openLog(t, t.TempDir())
	for range 10 {
		log.Truncate(log.writeBatch(t, slices.Repeat([]string{"filler"}, 1000)...)[0].Offset)
		require.NoError(t, log.ReleaseSegments())
	}
	require.NotEmpty(t, log.spares)
	log.Shrink()
	log.Truncate(log.writeBatch(t, "a")[0].Offset)
	require.NoError(t, log.ReleaseSegments())
	paths, err := filepath.Glob(filepath.Join(log.directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	information, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.EqualValues(t, pageSize, information.Size())
	log.requireReplay(t, "a", 0)
}

// A node that starts on a full disk creates a segment, fails to write to it, and calls Shrink.
func TestLog_Shrink_keepsRecordsAfterFailedFirstBatch(t *testing.T) {
	log := openLog(t, t.TempDir())
	failing, err := log.startSegment(0)
	require.NoError(t, err)
	require.NoError(t, failing.file.Close())
	failing.file, err = os.Open(failing.path)
	require.NoError(t, err)
	log.Append(nil, []byte("a"))
	_, err = log.Sync()
	require.Error(t, err)

	log.Shrink()
	log.writeBatch(t)
	log.Truncate(0)
	require.NoError(t, log.ReleaseSegments())
	log.writeBatch(t, "b")
	log.requireReplay(t, "ab", 0)
}

func TestLog_Shrink_leavesNoEarlierRecordInABusyLog(t *testing.T) {
	log := openLog(t, t.TempDir())
	fillSegment := func(record string) uint64 {
		return log.writeBatch(t, slices.Repeat([]string{record}, 1000)...)[0].Offset
	}
	for range 5 {
		fillSegment("a long secret")
	}
	log.Truncate(fillSegment("a long secret"))
	require.NoError(t, log.ReleaseSegments())
	log.Append(nil, []byte("a buffered secret"))
	log.Shrink()
	for range 3 {
		fillSegment("filler")
	}
	log.Truncate(fillSegment("filler"))
	require.NoError(t, log.ReleaseSegments())
	require.NotEmpty(t, log.spares, "later segments are recycled")
	paths, err := filepath.Glob(filepath.Join(log.directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, []byte("secret")), path)
	}
	require.NoError(t, log.Close())
}
