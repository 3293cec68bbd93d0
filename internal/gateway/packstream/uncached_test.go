package packstream

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
)

func TestSend_needsNoSpaceInTheCache(t *testing.T) {
	content := make([]byte, 20*chunkfile.ChunkBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	sendPack := func(f *fixture) []byte {
		plan := f.writePlan(t, content, true)
		plan.Extents = append(plan.Extents, f.writePlan(t, content[1:], false).Extents...)
		plan.Segments = append(plan.Segments, model.Segment{Offset: 7, Length: 9}, model.Segment{ExtentIndex: 1, Offset: 7, Length: 9},
			model.Segment{Inline: []byte("inline")}, model.Segment{ExtentIndex: 1, Offset: 100, Length: 2 * chunkfile.ChunkBytes})
		var sent bytes.Buffer
		_, err := f.sendPlan(plan, &sent, true)
		require.NoError(t, err)
		return sent.Bytes()
	}
	expected := sendPack(newFixture(t))
	for _, cachedChunkCount := range []int64{0, 12} {
		disk := diskspace.NewFixedMonitor(diskspace.MinForReads + cachedChunkCount*chunkfile.ChunkBytes)
		require.True(t, bytes.Equal(expected, sendPack(newFixtureWithDisk(t, disk))), "space for %d chunks", cachedChunkCount)
	}
}
