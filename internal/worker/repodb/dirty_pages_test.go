package repodb

import (
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/layer"
)

// Dirty pages count against the memory of a worker, so their number must not follow the size of a database.
func TestCheckpoint_boundsItsDirtyBytes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const refCount, maxDirtyBytes = 1500, 3 << 20
	h := newHistory(t, 1, 0, 0, 1)
	addEffect := func(effect layer.Effect) {
		seq := uint64(len(h.effects))
		effect.ID, effect.ParentID = seq+1, seq
		next, err := h.layers[seq].Apply([]layer.Effect{effect})
		require.NoError(t, err)
		h.effects, h.layers = append(h.effects, layer.Encode(&effect)), append(h.layers, next)
	}
	for version := range 2 {
		var effect layer.Effect
		for index := range refCount {
			ref := model.Ref{Name: fmt.Sprintf("refs/heads/%01000d", index), ID: object.NewID(fmt.Appendf(nil, "%020d", version))}
			effect.CopiedRefs = append(effect.CopiedRefs, layer.RefEntry{Ref: ref})
		}
		addEffect(effect)
	}
	h.rows[3] = make([]byte, 2*chunkBytes)
	extent := model.NewRowExtent(model.LayerID{Repo: h.repo, Seq: 3, EffectID: 3}, 0, 2*chunkBytes)
	addEffect(layer.Effect{AddedPacks: []*layer.Pack{{DataExtent: &extent, Index: []byte{1}}}})

	for index, name := range []string{"new database", "appended pages", "copy with another page size"} {
		t.Run(name, func(t *testing.T) {
			seq := uint64(index + 1)
			totalBytes, dirtyBytes := durabletest.MeasureWrites(t, func() error { return h.checkpoint(seq, seq, 1, 2) })
			require.Greater(t, totalBytes, maxDirtyBytes)
			require.LessOrEqual(t, dirtyBytes, maxDirtyBytes)
			require.NoError(t, h.compareVersion(seq))
		})
	}
	content, err := os.ReadFile(GetPath(h.directory, h.repo))
	require.NoError(t, err)
	const pageSizeOffset = 16
	require.EqualValues(t, chunksPageSize, binary.BigEndian.Uint16(content[pageSizeOffset:]))
}
