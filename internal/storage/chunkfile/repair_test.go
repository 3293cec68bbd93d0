package chunkfile

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/storage/filetest"
)

func TestFile_Repair_durablyStoresOnlyTheOriginalContent(t *testing.T) {
	file := writeFile(t, []byte("content"))
	filetest.FlipBit(t, file.Path(), 0)
	durabletest.RequireDurable(t, file.Path(), func() error { return file.Repair(t.Context(), 0, 1) })

	filetest.FlipBit(t, file.Path(), 0)
	file.fetch = func(_ context.Context, _ int, store func(Chunk) error) error {
		return store(newChunk([]byte("foreign")))
	}
	require.ErrorContains(t, file.Repair(t.Context(), 0, 1), "different content")
}

func TestFile_everyReadPathDetectsDamage(t *testing.T) {
	content := filetest.GenerateContent(ChunkBytes + 5000)
	file := writeFile(t, content)
	_, err := file.VerifyRange(make([]byte, 100), ChunkBytes)
	require.NoError(t, err)
	filetest.FlipBit(t, file.Path(), ChunkBytes+4999)

	_, err = file.VerifyRange(make([]byte, 100), ChunkBytes)
	require.NoError(t, err, "the first block of the chunk is intact")
	_, err = file.VerifyRange(make([]byte, 5000), ChunkBytes)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = file.ReadChunk(1, make([]byte, ChunkBytes))
	require.ErrorContains(t, err, "checksum")
	stored, err := os.ReadFile(file.Path())
	require.NoError(t, err)
	require.ErrorIs(t, VerifyMapping(stored, file.size), ErrDamaged)
}
