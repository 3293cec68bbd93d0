package chunkfile

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/propertytest"
)

func TestReadTrailer_detectsAnyFlippedBitOrTruncation(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(0, 2).Draw(t, "full chunks")*ChunkBytes + rapid.Int64Range(0, 100).Draw(t, "remainder")
		checksums := rapid.SliceOfN(rapid.Uint32(), CountChunks(size), CountChunks(size)).Draw(t, "checksums")
		file := append(make([]byte, GetTableEnd(size)), encodeTrailer(size, checksums)...)
		actualSize, actualChecksums, err := readTrailer(bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		require.Equal(t, size, actualSize)
		require.Equal(t, checksums, actualChecksums)

		offset := rapid.Int64Range(GetTableEnd(size), int64(len(file))-1).Draw(t, "offset")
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
		err := Request{}.receiveChunk(t.Context(), bytes.NewBufferString(frame), func(Chunk) error { return nil })
		require.ErrorContains(t, err, expected)
	}
}

func TestFile_Load_fetchesEachChunkOnce(t *testing.T) {
	const size = 20*ChunkBytes + 1
	var fetchCount atomic.Int32
	file, err := CreateSparse(t.TempDir(), size, func(_ context.Context, index int, store func(Chunk) error) error {
		fetchCount.Add(1)
		data := bytes.Repeat([]byte{byte(index)}, getChunkLength(size, index))
		return store(newChunk(data))
	})
	require.NoError(t, err)
	defer file.Release()
	var group errgroup.Group
	for first := range CountChunks(size) {
		group.Go(func() error { return file.Load(t.Context(), first, CountChunks(size)) })
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, CountChunks(size), fetchCount.Load())
}

func newChunk(data []byte) Chunk {
	return Chunk{Data: data, Checksum: crc32.ChecksumIEEE(appendTable(nil, data))}
}

// writeFile returns a file whose repairs copy from content.
func writeFile(t testing.TB, content []byte) *File {
	writer, err := NewWriter(t.TempDir(), int64(len(content))+1)
	require.NoError(t, err)
	t.Cleanup(writer.Close)
	for part := range slices.Chunk(content, 100_003) {
		_, err = writer.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Finish())
	file, err := Open(writer.Path(), func(_ context.Context, index int, store func(Chunk) error) error {
		return store(newChunk(content[index*ChunkBytes:][:getChunkLength(int64(len(content)), index)]))
	})
	require.NoError(t, err)
	t.Cleanup(file.Release)
	return file
}

func TestFile_ReadLoaded_repairsDamageToContentOrTable(t *testing.T) {
	content := filetest.GenerateContent(2*ChunkBytes + 5000)
	file := writeFile(t, content)
	propertytest.Check(t, func(property *rapid.T) {
		start := rapid.Int64Range(0, file.size-1).Draw(property, "start")
		end := file.size - rapid.Int64Range(0, file.size-start-1).Draw(property, "bytes after the end")
		actual := make([]byte, end-start)
		require.NoError(property, ReadVerified(file.file, file.size, actual, start))

		offset := rapid.Int64Range(start, end-1).Draw(property, "damaged offset")
		if rapid.Bool().Draw(property, "damages table") {
			offset = file.size + offset/blockBytes*crc32.Size
		}
		filetest.FlipBit(t, file.Path(), offset)
		require.ErrorIs(property, ReadVerified(file.file, file.size, actual, start), ErrDamaged)
		require.NoError(property, file.ReadLoaded(actual, start, nil))
		require.True(property, bytes.Equal(content[start:end], actual))
	})
}

func TestWriter_tableAboveTheMemoryLimitIsComplete(t *testing.T) {
	file := writeFile(t, filetest.GenerateContent((maxBufferedTableBytes/chunkTableBytes+1)*ChunkBytes+1))
	stored, err := os.ReadFile(file.Path())
	require.NoError(t, err)
	require.NoError(t, VerifyMapping(stored, file.size))
}

func BenchmarkRead(b *testing.B) {
	file := writeFile(b, filetest.GenerateContent(32<<20))
	for _, length := range []int{200, 65515} {
		output := make([]byte, length)
		for name, read := range map[string]func(offset int64) error{
			"verified":   func(offset int64) error { return file.ReadLoaded(output, offset, nil) },
			"unverified": func(offset int64) error { _, err := file.file.ReadAt(output, offset); return err },
		} {
			b.Run(fmt.Sprint(name, "/", length), func(b *testing.B) {
				for offset := int64(0); b.Loop(); offset = (offset + 65515) % (31 << 20) {
					if err := read(offset); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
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

func TestFile_LoadWithPriority_fetchesExactlyItsRange(t *testing.T) {
	const size, first, end = 30*ChunkBytes + 1, 2, 29
	var fetchCount atomic.Int32
	file, err := CreateSparse(t.TempDir(), size, func(_ context.Context, index int, store func(Chunk) error) error {
		fetchCount.Add(1)
		return store(newChunk(make([]byte, getChunkLength(size, index))))
	})
	require.NoError(t, err)
	defer file.Release()
	require.NoError(t, file.Load(t.Context(), end-3, end-2))
	require.NoError(t, file.LoadWithPriority(t.Context(), first, end, Elastic))
	require.Equal(t, end, file.GetLoaded().FindMissing(first, CountChunks(size)))
	require.EqualValues(t, end-first, fetchCount.Load())
	require.Error(t, file.LoadWithPriority(t.Context(), 0, CountChunks(size)+1, Elastic))
}

func TestWriter_Write_mixesDirectAndBufferedWrites(t *testing.T) {
	content := filetest.GenerateContent(5*ChunkBytes + 1)
	writer, err := NewWriter(t.TempDir(), DurableDirtyBytes)
	require.NoError(t, err)
	defer writer.Close()
	writer.isContended, writer.bypassesCache = true, true
	// A copy of a chunk is aligned in memory unless it has padding.
	for _, part := range []struct{ padding, length int }{{0, ChunkBytes}, {1, ChunkBytes}, {0, 5}, {0, ChunkBytes - 5}, {0, 2*ChunkBytes + 1}} {
		padded := slices.Concat(make([]byte, part.padding), content[writer.Size():][:part.length])
		_, err := writer.Write(padded[part.padding:])
		require.NoError(t, err)
	}
	require.NoError(t, writer.Finish())
	file, err := Open(writer.Path(), nil)
	require.NoError(t, err)
	defer file.Release()
	actual := make([]byte, file.Size())
	require.NoError(t, ReadVerified(file.file, file.size, actual, 0))
	require.True(t, bytes.Equal(content, actual))
}
