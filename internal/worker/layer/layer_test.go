package layer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

func newTestID(number int) object.ID { return object.NewID(fmt.Appendf(nil, "%020d", number)) }

// applyChanges returns own after one effect with changes.
func applyChanges(t *testing.T, own *Layer, refs Refs, changes ...RefChange) *Layer {
	effect := Effect{ID: own.Seq + 1, ParentID: own.EffectID, Changes: changes, Totals: refs.WithChanges(changes).GetTotals()}
	effects, err := DecodeEffects([][]byte{Encode(&effect)})
	require.NoError(t, err)
	next, err := own.Apply(effects)
	require.NoError(t, err)
	return next
}

func requireRefs(t *testing.T, expected map[string]object.ID, refs Refs) {
	require.Equal(t, len(expected), refs.Len())
	for _, prefix := range []string{"", "refs/heads/1"} {
		var expectedRefs []model.Ref
		for _, name := range slices.Sorted(maps.Keys(expected)) {
			if strings.HasPrefix(name, prefix) {
				expectedRefs = append(expectedRefs, model.Ref{Name: name, ID: expected[name]})
			}
		}
		require.Equal(t, expectedRefs, slices.Collect(refs.Iterate(prefix)))
		imported := ImportRuns(refs.ExportRuns(func(model.RefRunHash) bool { return true }))
		require.Equal(t, expectedRefs, slices.Collect(imported.Iterate(prefix)))
	}
}

// requireMergedRefs checks the merged refs of ancestors, and their differences from the refs of each prefix.
func requireMergedRefs(t *testing.T, expected map[string]object.ID, ancestors []*Layer) {
	var merged Refs
	for _, ancestor := range ancestors {
		merged = merged.WithMergedAncestor(ancestor)
	}
	requireRefs(t, expected, merged)
	for keptCount := range ancestors {
		kept := InheritRefs(ancestors[:keptCount])
		own, err := new(Layer).Apply([]Effect{{ID: 1, CopiedRefs: slices.Collect(merged.IterateDifferences(kept)), Totals: merged.GetTotals()}})
		require.NoError(t, err)
		requireRefs(t, expected, kept.WithLayer(own))
	}
}

func TestRefs_matchMapAcrossForks(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ancestors []*Layer
		own, expected := new(Layer), map[string]object.ID{}
		for step := range 300 {
			if random.IntN(60) == 0 {
				var exported Contents
				require.NoError(t, Decode(Encode(own.GetContents()), &exported))
				ancestors, own = append(ancestors, New(&exported)), new(Layer)
				requireMergedRefs(t, expected, ancestors)
			}
			before, expectedBefore := InheritRefs(ancestors).WithLayer(own), maps.Clone(expected)
			var changes []RefChange
			for range 1 + random.IntN(3) {
				value := model.Ref{Name: fmt.Sprint("refs/heads/", random.IntN(60))}
				current, _ := before.WithChanges(changes).Find(value.Name)
				require.Equal(t, expected[value.Name], current.ID)
				if delete(expected, value.Name); random.IntN(3) > 0 {
					value.ID = newTestID(step)
					expected[value.Name] = value.ID
				}
				changes = append(changes, before.NewChange(value, current.ID))
			}
			own = applyChanges(t, own, before, changes...)
			requireRefs(t, expected, InheritRefs(ancestors).WithLayer(own))
			requireRefs(t, expectedBefore, before)
		}
	}
}

func TestRefs_FindDirectoryRef_matchesLookupOfEveryDirectory(t *testing.T) {
	names := rapid.StringMatching(`refs(/(a|a-|a0|b)){1,4}`)
	propertytest.Check(t, func(t *rapid.T) {
		var refs Refs
		for index, name := range rapid.SliceOfN(names, 0, 40).Draw(t, "toggledNames") {
			value := model.Ref{Name: name}
			current, exists := refs.Find(name)
			if !exists {
				value.ID, value.Peeled = newTestID(index), newTestID(-index)
			}
			refs = refs.WithChanges([]RefChange{refs.NewChange(value, current.ID)})
			if stored, found := refs.Find(name); found {
				require.Equal(t, value, stored)
			}
		}
		name := names.Draw(t, "name")
		var expected []string
		for ref := range refs.Iterate("") {
			if strings.HasPrefix(name, ref.Name+"/") {
				expected = append(expected, ref.Name)
			}
		}
		if found := refs.FindDirectoryRef(name); found != "" || len(expected) > 0 {
			require.Contains(t, expected, found)
		}
	})
}

func TestLayer_Apply_deletedRefsTakeNoMemory(t *testing.T) {
	own := new(Layer)
	for index := range 1000 {
		ref := model.Ref{Name: fmt.Sprint("refs/locks/", index), ID: newTestID(index)}
		own = applyChanges(t, own, Refs{}.WithLayer(own), Refs{}.NewChange(ref, object.ID{}))
		own = applyChanges(t, own, Refs{}.WithLayer(own), Refs{}.NewChange(model.Ref{Name: ref.Name}, ref.ID))
	}
	require.Empty(t, own.GetContents().Refs)
	require.Less(t, own.GetRefBytes(), int64(1000))
}

func TestLayer_Apply_rejectsEffectOfAnotherHistory(t *testing.T) {
	_, err := new(Layer).Apply([]Effect{{ID: 1}, {ID: 3, ParentID: 2}})
	require.Equal(t, status.Corrupt, status.GetCode(err))
}

func TestDecode_rejectsUnknownVersion(t *testing.T) {
	encoded := Encode(&Effect{})
	encoded[0]++
	require.ErrorContains(t, Decode(encoded, new(Effect)), "format version")
	require.Error(t, Decode(nil, new(Effect)))
}
