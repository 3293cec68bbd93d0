package tempfile

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

func TestFile_ReadAt_returnsOnlyAppendedBytes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		content := filetest.GenerateContent(rapid.IntRange(1, 4*BlockBytes).Draw(t, "size"))
		file, err := Create(directory, "test-")
		require.NoError(t, err)
		defer file.Close()
		for part := range slices.Chunk(content, rapid.IntRange(1000, 2*BlockBytes).Draw(t, "partBytes")) {
			require.NoError(t, file.Append(part))
		}
		start := rapid.IntRange(0, len(content)-1).Draw(t, "start")
		end := rapid.IntRange(start+1, len(content)).Draw(t, "end")
		output := make([]byte, end-start)
		_, err = file.ReadAt(output, int64(start))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[start:end], output))
		require.NoError(t, file.Verify())

		damagedOffset := rapid.IntRange(start, end-1).Draw(t, "damagedOffset")
		if rapid.Bool().Draw(t, "isTruncated") {
			err = file.file.Truncate(int64(damagedOffset))
		} else {
			_, err = file.file.WriteAt([]byte{^content[damagedOffset]}, int64(damagedOffset))
		}
		require.NoError(t, err)
		count, err := file.ReadAt(output, int64(start))
		require.ErrorIs(t, err, ErrDamaged)
		require.NotErrorIs(t, err, io.EOF)
		require.Equal(t, status.Unavailable, status.GetCode(err))
		require.True(t, bytes.Equal(content[start:start+count], output[:count]))
		require.ErrorIs(t, file.Verify(), ErrDamaged)
	})
}
