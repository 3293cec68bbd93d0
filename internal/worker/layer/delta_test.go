package layer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func newBranchEntries(count int) (entries []RefEntry) {
	for index := range count {
		entries = append(entries, RefEntry{Ref: model.Ref{Name: fmt.Sprint("refs/heads/", index), ID: newTestID(index)}})
	}
	return entries
}

func applyEffect(t *testing.T, own *Layer, effect Effect) *Layer {
	effect.ID, effect.ParentID = own.Seq+1, own.EffectID
	next, err := own.Apply([]Effect{effect})
	require.NoError(t, err)
	return next
}

// generateEffect returns a push, or a compaction that reuses an ordinal.
func generateEffect(random *rand.Rand, own *Layer, refs Refs) Effect {
	ordinal := int64(own.Seq)
	if random.IntN(8) == 0 {
		start, extent := random.Int64N(ordinal+1), &model.Extent{Size: ordinal}
		return Effect{RetiredPacks: OrdinalRange{start, ordinal}, AddedPacks: []*Pack{{Ordinal: start, DataExtent: extent, IndexExtent: extent}}}
	}
	value := model.Ref{Name: fmt.Sprint("refs/heads/", random.IntN(40))}
	if random.IntN(3) > 0 {
		value.ID = newTestID(random.IntN(1000))
	}
	current, _ := refs.Find(value.Name)
	content := fmt.Append(nil, ordinal)
	return Effect{Changes: []RefChange{refs.NewChange(value, current.ID)}, AddedPacks: []*Pack{{Ordinal: ordinal, Data: content, Index: content}}}
}

func TestLayer_ApplyDelta_reachesOlderAndNewerVersions(t *testing.T) {
	inherited := InheritRefs([]*Layer{applyEffect(t, new(Layer), Effect{CopiedRefs: newBranchEntries(20)})})
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		versions := []*Layer{new(Layer)}
		for seq := range 100 {
			own := versions[seq]
			versions = append(versions, applyEffect(t, own, generateEffect(random, own, inherited.WithLayer(own))))
		}
		actual := new(Layer)
		for range 100 {
			expected := versions[random.IntN(len(versions))]
			var err error
			actual, err = actual.ApplyEncodedDelta(Encode(expected.ComputeDelta(versions[actual.Seq])))
			require.NoError(t, err)
			require.Equal(t, Encode(expected.GetContents()), Encode(actual.GetContents()), "seed %d", seed)
			require.Equal(t, expected.InlineBytes, actual.InlineBytes)
			require.Equal(t, slices.Collect(inherited.WithLayer(expected).Iterate("")), slices.Collect(inherited.WithLayer(actual).Iterate("")))
		}
	}
}

func TestLayer_ComputeDelta_sizeIsIndependentOfLayerSize(t *testing.T) {
	base := applyEffect(t, new(Layer), Effect{CopiedRefs: newBranchEntries(50_000), AddedPacks: []*Pack{{Data: make([]byte, 1<<20)}}})
	next := applyEffect(t, base, Effect{CopiedRefs: []RefEntry{{Ref: model.Ref{Name: "refs/heads/7", ID: newTestID(8)}}}, AddedPacks: []*Pack{{Ordinal: 1}}})
	encoded := Encode(next.ComputeDelta(base))
	require.Less(t, len(encoded), 200)
	applied, err := base.ApplyEncodedDelta(encoded)
	require.NoError(t, err)
	require.Less(t, applied.EstimateUnsharedBytes(base), int64(1000))

	_, err = next.ApplyEncodedDelta(encoded)
	require.Equal(t, status.Corrupt, status.GetCode(err))
}
