package repodb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// replaceEffects gives the effects after seq other ids and contents.
func (h *history) replaceEffects(seq uint64) {
	for ; seq < uint64(len(h.effects)); seq++ {
		effect := layer.Effect{ID: 1000 + seq, ParentID: h.layers[seq].EffectID,
			AddedPacks: []*layer.Pack{{Ordinal: int64(seq), Data: []byte("replacement"), Index: []byte{2}}}}
		next, err := h.layers[seq].Apply([]layer.Effect{effect})
		require.NoError(h.t, err)
		h.effects[seq], h.layers[seq+1] = layer.Encode(&effect), next
	}
}

func TestCheckpoint_replacesEffectsOfDroppedHistory(t *testing.T) {
	const storedSeq, lastSeq = 14, 18
	for _, tableSeq := range []uint64{1, 8, storedSeq - 1} {
		for keptSeq := range uint64(storedSeq) {
			h := newHistory(t, keptSeq, lastSeq, 20, 3)
			require.NoError(t, h.checkpoint(1, tableSeq))
			isAppended, err := AppendEffects(h.directory, h.newRequest(tableSeq+1, storedSeq))
			require.True(t, isAppended, "error %v", err)

			h.replaceEffects(keptSeq)
			expected := h.layers[keptSeq+1].GetSnapshot(h.repo)
			require.Equal(t, status.Corrupt, status.GetCode(Verify(h.directory, expected)))
			require.NoError(t, h.checkpoint(keptSeq+1, keptSeq+1))
			require.NoError(t, Verify(h.directory, expected))
			require.NoError(t, h.checkpoint(keptSeq+2, lastSeq))
			require.NoError(t, Verify(h.directory, model.Snapshot{Repo: h.repo, Seq: lastSeq}))
			for seq := uint64(lastSeq - housekeeping.RecentVersionCount + 1); seq <= lastSeq; seq++ {
				require.NoError(t, h.compareVersion(seq))
			}
		}
	}
}
