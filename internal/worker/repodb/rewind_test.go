package repodb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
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
	prerequisite.SkipIfShort(t)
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
			require.NoError(t, Verify(h.directory, model.LayerID{Repo: h.repo, Seq: lastSeq}))
			for seq := uint64(lastSeq - housekeeping.RecentVersionCount + 1); seq <= lastSeq; seq++ {
				require.NoError(t, h.compareVersion(seq))
			}
		}
	}
}

func TestCheckpoint_refusesToRewindAfterPruning(t *testing.T) {
	for name, test := range map[string]struct{ keptSeq, storedSeq uint64 }{
		"version": {1, housekeeping.RecentVersionCount + 2},
		"events":  {housekeeping.RetainedEventCount, housekeeping.RetainedEventCount + 2},
	} {
		h := newHistory(t, 1, int(test.storedSeq), 20, 3)
		require.NoError(t, h.checkpoint(1, test.storedSeq))
		stored := h.readFile()
		h.replaceEffects(test.keptSeq)
		require.Equal(t, status.Corrupt, status.GetCode(h.checkpoint(test.keptSeq+1, test.storedSeq-1)), name)
		require.True(t, bytes.Equal(stored, h.readFile()), "%s: the refused checkpoint changed the file", name)
	}
}

func TestCheckpoint_detectsDroppedHistoryOfPrunedVersion(t *testing.T) {
	const storedSeq = housekeeping.RecentVersionCount + 4
	h := newHistory(t, 1, storedSeq, 20, 3)
	require.NoError(t, h.checkpoint(1, storedSeq))
	require.NoError(t, h.checkpoint(2, 2), "the database is ahead in the same history")
	h.replaceEffects(1)
	require.Equal(t, status.Corrupt, status.GetCode(h.checkpoint(2, 2)))
}
