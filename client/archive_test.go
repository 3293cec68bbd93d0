package client

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyArchive_failsAtEveryTruncation(t *testing.T) {
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	_, err := compressor.Write(bytes.Repeat([]byte("content"), 10_000))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	for size := range archive.Len() + 1 {
		stream := verifyArchive(io.NopCloser(bytes.NewReader(archive.Bytes()[:size])))
		content, err := io.ReadAll(stream)
		require.Equal(t, size == archive.Len(), err == nil, "%d bytes: %v", size, err)
		require.Equal(t, archive.Bytes()[:size], content)
		require.NoError(t, stream.Close())
	}
}
