package housekeeping

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/layer"
)

func TestPlanMerge_boundsPacksAndRewrites(t *testing.T) {
	prerequisite.SkipIfShort(t)
	newExtentPack := func(size int64) *layer.Pack { return &layer.Pack{DataExtent: &model.Extent{Size: size}} }
	content, repo := make([]byte, model.MaxInlinePackBytes), model.NewRepoID(1)
	for name, maxSizeBits := range map[string]int{"small": 13, "inline": 16, "rows": 20, "mixed": 27} {
		random := rand.New(rand.NewPCG(1, 1))
		own := new(layer.Layer)
		var pushedBytes, rewrittenBytes int64
		for pushCount := 0; pushCount < 50_000 && pushedBytes < 8<<30; pushCount++ {
			pushed := newExtentPack(300 + random.Int64N(1<<random.IntN(maxSizeBits+1)))
			if size := pushed.GetSize(); size <= model.MaxInlinePackBytes {
				pushed = &layer.Pack{Data: content[:size]}
			} else if size <= model.MaxRowPackBytes {
				pushed.DataExtent.Repo = repo
			}
			pushedBytes += pushed.GetSize()
			packs := append(slices.Clip(own.Packs), pushed)
			for _, isMajor := range []bool{false, true} {
				for chosen, isDue := PlanMerge(packs, isMajor); isDue; chosen, isDue = PlanMerge(packs, isMajor) {
					merged := newExtentPack(0)
					for _, input := range packs[chosen.First:chosen.End] {
						merged.DataExtent.Size += input.GetSize()
					}
					if merged.GetSize() <= model.MaxRowMergeBytes && (chosen.End-chosen.First > 1 || packs[chosen.First].IsInline()) {
						merged.DataExtent.Repo = repo
					}
					rewrittenBytes += merged.GetSize()
					packs = slices.Replace(packs, chosen.First, chosen.End, merged)
				}
			}
			own = layer.New(&layer.Contents{Packs: packs})
			require.Less(t, int64(len(own.Packs)), 2*CompactionPackCount+16+3*pushedBytes/sealedBytes, name)
			require.Less(t, own.InlineBytes, int64(2*compactionInlineBytes), name)
			require.Less(t, own.RowBytes, int64(5*compactionRowBytes/2), name)
		}
		t.Logf("%s: %d MB pushed, %d packs, each byte rewritten %.1f times", name, pushedBytes>>20, len(own.Packs), float64(rewrittenBytes)/float64(pushedBytes))
		require.Less(t, rewrittenBytes, 10*pushedBytes, name)
	}
}

func TestPlanMerge_rewritesSmallFilesOnce(t *testing.T) {
	for _, size := range []int64{model.MaxSmallPushBytes + 1, 500_000, model.MaxRowPackBytes - 1} {
		var packs []*layer.Pack
		chosen, isDue := MergeRange{}, false
		for !isDue {
			packs = append(packs, &layer.Pack{DataExtent: &model.Extent{Size: size}})
			chosen, isDue = PlanMerge(packs, false)
		}
		require.GreaterOrEqual(t, int64(chosen.End-chosen.First)*size, int64(sealedBytes), "files of %d bytes", size)
		require.LessOrEqual(t, len(packs), CompactionPackCount)
	}
}
