package repodb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

func TestCheckpoint_prunesMoreRefNamesThanFitInMemory(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const versionCount, refCount, lastSeq = 8, 3000, 30
	h := newHistory(t, 1, 0, 0, 1)
	var pinnedSeqs []uint64
	for seq := range uint64(lastSeq) {
		effect := layer.Effect{ID: seq + 1, ParentID: seq}
		for index := 0; index < refCount && seq < versionCount; index++ {
			ref := model.Ref{Name: fmt.Sprintf("refs/heads/%01000d", index), ID: object.NewID(fmt.Appendf(nil, "%020d", seq))}
			effect.CopiedRefs = append(effect.CopiedRefs, layer.RefEntry{Ref: ref})
		}
		next, err := h.layers[seq].Apply([]layer.Effect{effect})
		require.NoError(t, err)
		h.effects, h.layers, pinnedSeqs = append(h.effects, layer.Encode(&effect)), append(h.layers, next), append(pinnedSeqs, seq+1)
	}
	require.NoError(t, h.checkpoint(1, lastSeq, pinnedSeqs...))
	// The limit is below the 21 MB of unused names. It cannot be raised again, so it also applies to the later tests.
	require.NoError(t, withDatabase("limit", "mode=memory", h.repo, false, func(db *database) error {
		_, err := db.queryText(`PRAGMA hard_heap_limit = 20000000`)
		return err
	}))
	require.NoError(t, h.checkpoint(lastSeq+1, lastSeq))
	require.NoError(t, h.compareVersion(lastSeq))
	rowCount := 0
	require.NoError(t, withReader(h.directory, h.repo, lastSeq, func(r *reader) error {
		return r.verifyRefRows(func(*sqlitefile.Row) { rowCount++ })
	}))
	require.Equal(t, refCount, rowCount)
}
