package revwalk

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/odb"
)

func TestSet_matchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Set
	expected := map[odb.Location]bool{}
	for range 300 {
		var operand Set
		var dense denseSet
		expectedOperand := map[odb.Location]bool{}
		packCount := 1 + random.IntN(5)
		for range random.IntN(200) {
			location := odb.Location{Pack: random.IntN(packCount), Position: random.Uint32N(100) << (random.IntN(2) * 12)}
			require.Equal(t, expected[location], set.Contains(location))
			require.Equal(t, !expectedOperand[location], operand.Add(location))
			require.Equal(t, !expectedOperand[location], dense.add(location))
			expectedOperand[location] = true
			if random.IntN(4) == 0 {
				require.Equal(t, expected[location], set.Remove(location))
				delete(expected, location)
			}
		}
		if random.IntN(2) == 0 {
			operand = dense.convertToSet()
		}
		if random.IntN(2) == 0 {
			set.AddAll(&operand)
			maps.Copy(expected, expectedOperand)
		} else {
			set.RemoveAll(&operand)
			maps.DeleteFunc(expected, func(location odb.Location, _ bool) bool { return expectedOperand[location] })
		}
		encoded, err := set.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, set.UnmarshalBinary(encoded))
		require.Equal(t, len(expected), set.Len())
		require.Equal(t, slices.SortedFunc(maps.Keys(expected), func(a, b odb.Location) int {
			return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Position, b.Position))
		}), slices.Collect(set.All()))
		packIndex := random.IntN(6)
		inPack := slices.DeleteFunc(slices.Collect(set.All()), func(location odb.Location) bool { return location.Pack != packIndex })
		require.True(t, slices.Equal(inPack, slices.Collect(set.IteratePack(packIndex))))
	}
}
