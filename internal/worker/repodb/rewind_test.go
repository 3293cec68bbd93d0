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

func TestCheckpoint_refusesToRewindToAPrunedVersion(t *testing.T) {
	const storedSeq = housekeeping.RecentVersionCount + 2
	h := newHistory(t, 1, storedSeq, 20, 3)
	require.NoError(t, h.checkpoint(1, storedSeq))
	stored := h.readFile()
	h.replaceEffects(1)
	require.Equal(t, status.Corrupt, status.GetCode(h.checkpoint(2, storedSeq-1)))
	require.True(t, bytes.Equal(stored, h.readFile()), "the refused checkpoint changed the file")
}

func TestCheckpoint_rewindsTablesWithPrunedEvents(t *testing.T) {
	const keptSeq, storedSeq = housekeeping.RetainedEventCount, housekeeping.RetainedEventCount + 8
	h := newHistory(t, 1, storedSeq, 20, 3)
	require.NoError(t, h.checkpoint(1, storedSeq))
	h.replaceEffects(keptSeq)
	oldestCursor := housekeeping.GetOldestCursor(storedSeq)
	for _, seq := range []uint64{keptSeq + 1, keptSeq + 2} {
		require.NoError(t, h.checkpoint(seq, seq))
		require.NoError(t, Verify(h.directory, h.layers[seq].GetSnapshot(h.repo)))
		require.NoError(t, h.compareVersion(seq))
		require.Equal(t, status.Unavailable, status.GetCode(CheckVersions(h.directory, h.layers[keptSeq-10].GetSnapshot(h.repo), nil)))

		var eventCount uint64
		countEvent := func(model.RefEvent) bool {
			eventCount++
			return true
		}
		require.NoError(t, ReadEvents(nil, h.directory, h.repo, oldestCursor, seq, countEvent))
		require.Equal(t, seq-oldestCursor, eventCount)
		require.Equal(t, status.Invalid, status.GetCode(ReadEvents(nil, h.directory, h.repo, oldestCursor-1, seq, countEvent)))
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
