package content

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedWriter_continuesAtEveryOffset(t *testing.T) {
	content := []byte("0123456789")
	for offset := range len(content) + 1 {
		output := bytes.NewBuffer(slices.Clone(content[:offset]))
		writer := &resumedWriter{output: output, skippedBytes: int64(offset)}
		for chunk := range slices.Chunk(content, 3) {
			count, err := writer.Write(chunk)
			require.NoError(t, err)
			require.Len(t, chunk, count)
		}
		require.Equal(t, content, output.Bytes())
	}
}
