package repodb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

func TestCheckpoint_erasesCollectedObjectsWhileALaterCollectionIsRetained(t *testing.T) {
	const secretSeq, retainedSeq, firstCollectionSeq, lastSeq = 45, 46, 51, 52
	for name, test := range map[string]struct {
		packBytes                      int
		isJournalOnly, wasSecretPinned bool
	}{
		"journal only":   {packBytes: 300, isJournalOnly: true},
		"appended pages": {packBytes: 20_000},
		"released pin":   {packBytes: 20_000, wasSecretPinned: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, 1, firstCollectionSeq-1, test.packBytes, 1<<30)
			for _, packSeq := range []int64{secretSeq, retainedSeq} {
				parentID := uint64(len(h.effects))
				collection := layer.Effect{ID: parentID + 1, ParentID: parentID, RetiredPacks: layer.OrdinalRange{Start: packSeq - 1, End: packSeq}}
				h.effects = append(h.effects, layer.Encode(&collection))
			}
			hasPack := func(seq byte) bool { return bytes.Contains(h.readFile(), bytes.Repeat([]byte{seq - 1}, 32)) }
			pruneIfDue := func(pinnedSeqs ...uint64) bool {
				request := h.newRequest(lastSeq+1, lastSeq, pinnedSeqs...)
				request.Collected = model.CollectedVersions{Start: secretSeq, End: lastSeq}
				isDue, err := NeedsPruning(h.directory, request)
				require.NoError(t, err)
				if isDue {
					require.NoError(t, Checkpoint(h.directory, request, h.readRows))
				}
				return isDue
			}
			if test.isJournalOnly {
				require.NoError(t, CreateShardDirectory(GetShardDirectory(h.directory, 1)))
				isCreated, err := CreateWithJournal(h.directory, h.newRequest(1, lastSeq))
				require.NoError(t, err)
				require.True(t, isCreated)
			} else {
				require.NoError(t, h.checkpoint(1, firstCollectionSeq-1))
				require.True(t, h.appendEffects(firstCollectionSeq, lastSeq))
			}
			if test.wasSecretPinned {
				pruneIfDue(secretSeq, firstCollectionSeq)
			}
			require.True(t, hasPack(secretSeq))

			pruneIfDue(firstCollectionSeq)
			require.False(t, hasPack(secretSeq), "the file has the bytes of the first collection")
			require.True(t, hasPack(retainedSeq))
			require.False(t, pruneIfDue(firstCollectionSeq), "the erasure is repeated")
			require.NoError(t, CheckVersions(h.directory, model.LayerID{Repo: h.repo}, []uint64{firstCollectionSeq}))
			require.NoError(t, h.verify(lastSeq))
		})
	}
}
