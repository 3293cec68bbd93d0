package chunkfile

import (
	"bytes"
	"context"
	"hash/crc32"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"gitfleet/internal/propertytest"
)

func TestReadTrailer_detectsAnyFlippedBitOrTruncation(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(0, 2).Draw(t, "full chunks")*ChunkBytes + rapid.Int64Range(0, 100).Draw(t, "remainder")
		checksums := rapid.SliceOfN(rapid.Uint32(), CountChunks(size), CountChunks(size)).Draw(t, "checksums")
		file := append(make([]byte, size), encodeTrailer(size, checksums)...)
		actualSize, actualChecksums, err := readTrailer(bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		require.Equal(t, size, actualSize)
		require.Equal(t, checksums, actualChecksums)

		offset := rapid.Int64Range(size, int64(len(file))-1).Draw(t, "offset")
		_, _, err = readTrailer(bytes.NewReader(file[:offset]), offset)
		require.Error(t, err)
		file[offset] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		_, _, err = readTrailer(bytes.NewReader(file), int64(len(file)))
		require.Error(t, err)
	})
}

func TestReceiveChunk_rejectsInvalidFrames(t *testing.T) {
	for expected, frame := range map[string]string{
		"checksum":     "\x00\x00\x00\x01\x00\x00\x00\x00x",
		"the limit is": "\x00\x08\x00\x01\x00\x00\x00\x00",
		"EOF":          "\x00\x00\x00\x02\x00\x00\x00\x00x",
	} {
		err := receiveChunk(t.Context(), bytes.NewBufferString(frame), func(Chunk) error { return nil })
		require.ErrorContains(t, err, expected)
	}
}

func TestFile_Load_fetchesEachChunkOnce(t *testing.T) {
	const size = 20*ChunkBytes + 1
	var fetchCount atomic.Int32
	file, err := CreateSparse(t.TempDir(), size, func(_ context.Context, index int, store func(Chunk) error) error {
		fetchCount.Add(1)
		data := bytes.Repeat([]byte{byte(index)}, getChunkLength(size, index))
		return store(Chunk{Data: data, Checksum: crc32.Checksum(data, castagnoli)})
	})
	require.NoError(t, err)
	defer file.Release()
	var group errgroup.Group
	for first := range CountChunks(size) {
		group.Go(func() error { return file.Load(t.Context(), first, CountChunks(size)) })
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, CountChunks(size), fetchCount.Load())

	// Damage after a verification is found once that has expired.
	generation := file.GetGeneration()
	_, err = file.file.WriteAt([]byte{0xff}, 3*ChunkBytes)
	require.NoError(t, err)
	file.verifiedAt = time.Now().Add(-2 * verificationLifetime)
	defer file.Retain().Release()
	require.NoError(t, file.Load(t.Context(), 0, CountChunks(size)))
	require.EqualValues(t, CountChunks(size)+1, fetchCount.Load())
	require.NotEqual(t, generation, file.GetGeneration())
}

func TestRemoveAbandoned_keepsFilesOfRunningWriters(t *testing.T) {
	directory := t.TempDir()
	running, err := NewWriter(directory, DurableDirtyBytes)
	require.NoError(t, err)
	defer running.Close()
	killed, err := NewWriter(directory, DurableDirtyBytes)
	require.NoError(t, err)
	require.NoError(t, killed.file.Close())
	RemoveAbandoned(directory, time.Now().Add(time.Hour))
	require.FileExists(t, running.Path())
	require.NoFileExists(t, killed.Path())
}
