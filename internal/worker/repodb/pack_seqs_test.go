package repodb

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// listSeqs returns the numbers from 1 to lastSeq for which isIncluded holds.
func listSeqs(lastSeq uint64, isIncluded func(seq uint64) bool) (seqs []uint64) {
	for seq := uint64(1); seq <= lastSeq; seq++ {
		if isIncluded(seq) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

// Checkpoints with and without enough pins for packSeqs alternate, as during a rolling upgrade.
func TestLoad_servesEveryPinnedVersionWithAndWithoutPackSeqs(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const lastSeq, batchSize = 1500, 100
	for seed, packBytes := range []int{100, 100, 100, 47_000} {
		h, random := newHistory(t, uint64(seed), lastSeq, packBytes, 3+20*seed), rand.New(rand.NewPCG(uint64(seed), 0))
		var pinnedSeqs []uint64
		for firstSeq := uint64(1); firstSeq < lastSeq; firstSeq += batchSize {
			keptCount := []int{len(pinnedSeqs), len(pinnedSeqs), 10}[random.IntN(3)]
			pinnedSeqs = append(pinnedSeqs[:min(keptCount, len(pinnedSeqs))], listSeqs(firstSeq+batchSize-1, func(seq uint64) bool { return seq >= firstSeq && random.IntN(2) == 0 })...)
			require.NoError(t, h.checkpoint(firstSeq, firstSeq+batchSize-1, pinnedSeqs...))
		}
		require.NoError(t, h.verify(lastSeq))
		for _, seq := range append(pinnedSeqs, lastSeq) {
			require.NoError(t, h.compareVersion(seq), "seed %d", seed)
		}
	}
}

func TestLoad_pagesReadAreIndependentOfTheNumberOfPins(t *testing.T) {
	prerequisite.SkipIfShort(t)
	countPages := func(pinCount uint64) (meanCount float64) {
		const sampleCount = 50
		h := newHistory(t, 1, int(pinCount), 1000, 20)
		require.NoError(t, h.checkpoint(1, pinCount, listSeqs(pinCount, func(uint64) bool { return true })...))
		for sample := range uint64(sampleCount) {
			require.NoError(t, withReader(h.directory, h.repo, pinCount, func(r *reader) error {
				layerID := model.LayerID{Repo: h.repo, Seq: pinCount - sample*pinCount/sampleCount}
				chosen, err := r.chooseVersion(layerID.Seq)
				require.NoError(t, err)
				loaded, err := r.readLayer(nil, chosen)
				require.Equal(t, h.layers[layerID.Seq].Packs, loaded.Packs)
				meanCount += float64(r.pages.GetReadCount()) / sampleCount
				return err
			}))
		}
		return meanCount
	}
	expected, actual := countPages(3000), countPages(30_000)
	t.Logf("%.0f and %.0f pages for each version", expected, actual)
	require.Less(t, actual, 2*expected)
}
