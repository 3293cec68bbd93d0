package chunkcache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/chunkfile"
)

func TestCache_ReadWithoutCaching_returnsTheSameBytesOnEveryNode(t *testing.T) {
	nodes := startNodes(t, 2)
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	for index, node := range nodes {
		for _, offset := range []int64{0, chunkfile.ChunkBytes} {
			output := make([]byte, extent.Size-offset)
			require.NoError(t, node.ReadWithoutCaching(t.Context(), extent, output, offset))
			require.True(t, bytes.Equal(testContent[offset:], output), "node %d, offset %d", index, offset)
		}
	}
	require.Zero(t, nodes[1].countFiles())
}
