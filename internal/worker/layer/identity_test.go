package layer

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// A compaction gives its result the ordinal of a pack that it replaces.
func TestLayer_ComputeDelta_replacesAPackThatDiffersInAnyField(t *testing.T) {
	packs := []*Pack{
		{Data: []byte{1}, Index: []byte{1}}, {Data: []byte{2}, Index: []byte{1}}, {Data: []byte{1}, Index: []byte{2}},
		{Data: []byte{1}, Index: []byte{1}, Ordinal: 1},
		{DataExtent: &model.Extent{ID: model.ExtentID{1}}}, {DataExtent: &model.Extent{ID: model.ExtentID{2}}},
	}
	for _, replaced := range packs {
		for _, expected := range packs {
			base := New(&Contents{Summary: Summary{EffectID: 1}, Packs: []*Pack{replaced}})
			actual, err := base.ApplyDelta(New(&Contents{Packs: []*Pack{expected}}).ComputeDelta(base))
			require.NoError(t, err)
			require.Equal(t, []*Pack{expected}, actual.Packs)
		}
	}
}

// A gateway advertises its cached run for any hash that it knows.
func TestRefs_ExportRuns_identifiesALargeRunByItsContent(t *testing.T) {
	knownHashes := map[model.RefRunHash]bool{}
	exportRun := func(idByte byte) model.RefRun {
		ref := model.Ref{Name: strings.Repeat("a", maxUnhashedRunBytes), ID: object.NewID(bytes.Repeat([]byte{idByte}, object.SHA1.Size()))}
		refs := Refs{}.WithChanges([]RefChange{{Entry: RefEntry{Ref: ref}}})
		exported := refs.ExportRuns(func(hash model.RefRunHash) bool { return !knownHashes[hash] })[0]
		knownHashes[exported.Hash] = true
		return exported
	}
	require.NotEmpty(t, exportRun(1).Data)
	require.Empty(t, exportRun(1).Data)
	require.NotEmpty(t, exportRun(2).Data)
}
