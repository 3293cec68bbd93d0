package repodb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestVerifyContent_acceptsExactlyWhatVerifyAccepts(t *testing.T) {
	const lastSeq = 10
	for _, tableSeq := range []uint64{0, 8} {
		h, random := newHistory(t, 1, lastSeq, 20, 5), rand.New(rand.NewPCG(tableSeq, 0))
		if tableSeq == 0 {
			require.NoError(t, CreateShardDirectory(GetShardDirectory(h.directory, h.repo.Shard())))
			_, err := CreateWithJournal(h.directory, h.newRequest(1, lastSeq))
			require.NoError(t, err)
		} else {
			require.NoError(t, h.checkpoint(1, tableSeq))
			require.True(t, h.appendEffects(tableSeq+1, lastSeq))
		}
		layerID := model.LayerID{Repo: h.repo, Seq: lastSeq}
		intact, err := ReadContent(h.directory, h.repo, nil)
		require.NoError(t, err)
		require.NoError(t, VerifyContent(intact, layerID))
		require.Equal(t, tableSeq == 0, HasEmptyTables(intact), "only VerifyContent omits SQLite's check of such a file")
		for round := range 600 {
			damaged := slices.Clone(intact)
			offset := random.IntN(len(damaged)) >> (round % 3 * 3) // Most checks are of the first pages.
			if damaged[offset] ^= 1 << random.IntN(8); round%10 == 0 {
				damaged = damaged[:offset]
			}
			h.writeFile(damaged)
			require.Equal(t, Verify(h.directory, layerID) == nil, VerifyContent(damaged, layerID) == nil, "round %d, offset %d", round, offset)
		}
	}
}
