package repodb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// compareChunks fails the test if the database returns wrong bytes of extent, and returns its error otherwise.
func (h *history) compareChunks(extent model.Extent, start int64) error {
	actual, err := ReadChunks(h.directory, extent, start, extent.Size)
	if err == nil {
		seq, _ := extent.GetRowKey()
		require.True(h.t, slices.Equal(h.rows[seq][start:], actual), "extent of seq %d from offset %d", seq, start)
	}
	return err
}

func (h *history) listRowExtents(seqs ...uint64) (extents []model.Extent) {
	for _, seq := range seqs {
		for _, pack := range h.layers[seq].Packs {
			if pack.IsRows() && !slices.Contains(extents, *pack.DataExtent) {
				extents = append(extents, *pack.DataExtent)
			}
		}
	}
	return extents
}

func TestReadChunks_servesExactlyTheRetainedVersions(t *testing.T) {
	const lastSeq, pinnedSeq = 120, 30
	for seed := range uint64(3) {
		h := newHistory(t, seed, lastSeq, 100_000, 6)
		require.NoError(t, h.checkpoint(1, 1))
		require.EqualValues(t, initialSchemaVersion, sqlitefile.ReadUserVersion(h.readFile()), "the first pack is inline")
		require.False(t, h.appendEffects(2, 2), "a row extent never enters the journal")
		for seq := uint64(2); seq <= lastSeq; seq += 17 {
			require.NoError(t, h.checkpoint(seq, seq+16, pinnedSeq))
		}
		require.NoError(t, h.verify(lastSeq))

		retainedSeqs, allSeqs := []uint64{pinnedSeq}, []uint64(nil)
		for seq := uint64(1); seq <= lastSeq; seq++ {
			if allSeqs = append(allSeqs, seq); seq > lastSeq-housekeeping.RecentVersionCount {
				retainedSeqs = append(retainedSeqs, seq)
				require.NoError(t, h.compareVersion(seq))
			}
		}
		retained, retainedBytes := h.listRowExtents(retainedSeqs...), int64(0)
		for _, extent := range h.listRowExtents(allSeqs...) {
			if !slices.Contains(retained, extent) {
				require.Equal(t, status.Unavailable, status.GetCode(h.compareChunks(extent, 0)))
				continue
			}
			require.NoError(t, h.compareChunks(extent, 0))
			require.NoError(t, h.compareChunks(extent, chunkBytes))
			retainedBytes += extent.Size
		}
		require.Less(t, int64(len(h.readFile())), 2*retainedBytes)

		other := retained[0]
		other.ID[15]++
		require.Equal(t, status.Unavailable, status.GetCode(h.compareChunks(other, 0)), "the same seq in another history")
	}
}

func TestReadChunks_damageIsHarmlessOrCorrupt(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const lastSeq = 4
	h := newHistory(t, 1, lastSeq, 120_000, 1000)
	require.NoError(t, h.checkpoint(1, lastSeq))
	intact, random, detectedCount := h.readFile(), rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		damaged := slices.Clone(intact)
		// The start of a page has its pointers.
		offset := random.IntN(len(intact)/chunksPageSize-1)*chunksPageSize + chunksPageSize + random.IntN(1<<(3+random.IntN(12)))
		damaged[offset] ^= 1 << random.IntN(8)
		h.writeFile(damaged)
		for _, extent := range h.listRowExtents(lastSeq) {
			if err := h.compareChunks(extent, 0); err != nil {
				detectedCount++
				require.Equal(t, status.Corrupt, status.GetCode(err), "offset %d: %v", offset, err)
				require.Equal(t, status.Corrupt, status.GetCode(h.verify(lastSeq)), "offset %d: %v", offset, err)
			}
		}
	}
	require.Greater(t, detectedCount, 100)
}
