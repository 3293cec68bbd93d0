package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireUnused(t *testing.T, space *Space) {
	t.Helper()
	require.Zero(t, space.memoryBytes.Load())
	require.Zero(t, space.diskBytes.Load())
	require.Empty(t, space.files)
	files, err := os.ReadDir(space.Directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestBuffer_keepsContentWithinTheMemoryBudget(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 200 {
		space := &Space{Directory: t.TempDir(), MaxMemoryBytes: random.Int64N(1 << random.IntN(24)), MaxDiskBytes: 1 << 30}
		expected := make([]byte, random.IntN(1<<random.IntN(23)))
		_, _ = source.Read(expected)
		buffer := space.NewBuffer(int64(len(expected) * random.IntN(3) / 2))
		for chunk := range slices.Chunk(expected, 1+random.IntN(200_000)) {
			buffer.Append(chunk)
			require.LessOrEqual(t, space.memoryBytes.Load(), space.MaxMemoryBytes)
		}
		actual, err := buffer.Map()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		buffer.Release()
		buffer.Release()
		requireUnused(t, space)
	}
}

func TestBuffer_failsBeyondTheDiskBudget(t *testing.T) {
	space := &Space{Directory: t.TempDir(), MaxMemoryBytes: 1024, MaxDiskBytes: 1 << 20}
	for _, expectedSize := range []int64{0, 2 << 20} {
		buffer := space.NewBuffer(expectedSize)
		for range 2048 {
			buffer.Append(make([]byte, 1024))
		}
		_, err := buffer.Map()
		require.ErrorIs(t, err, ErrExhausted)
		buffer.Release()
		requireUnused(t, space)
	}
}

func TestNewCheckedArray_isZeroedAfterReuse(t *testing.T) {
	for _, memoryBytes := range []int64{0, 1 << 20, 1 << 20} {
		space := &Space{Directory: t.TempDir(), MaxMemoryBytes: memoryBytes, MaxDiskBytes: 1 << 20}
		array, buffer, err := NewCheckedArray[uint32](space, 1000)
		require.NoError(t, err)
		require.Equal(t, make([]uint32, 1000), array)
		Store(buffer, &array[999], 1)
		buffer.Release()
		requireUnused(t, space)
	}
}
