package snapshot

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/worker/actorapi"
)

func TestFindNeighbors_choosesNearestOnEachSideInOneHistory(t *testing.T) {
	newHistoryPosition := func(history byte, generation uint32) actorapi.HistoryPosition {
		return actorapi.HistoryPosition{FirstPack: [16]byte{history}, Generation: generation}
	}
	results := []*actorapi.DeriveResponse{{}, {HistoryPosition: newHistoryPosition(2, 25)}}
	for _, generation := range []uint32{10, 40, 20, 30} {
		results = append(results, &actorapi.DeriveResponse{HistoryPosition: newHistoryPosition(1, generation)})
	}
	for historyPosition, expected := range map[actorapi.HistoryPosition][2]*actorapi.DeriveResponse{
		newHistoryPosition(1, 25): {results[4], results[5]},
		newHistoryPosition(1, 5):  {nil, results[2]},
		newHistoryPosition(1, 40): {results[3], nil},
		newHistoryPosition(3, 25): {},
		{}:                        {},
	} {
		require.Equal(t, expected, findNeighbors(slices.Values(results), historyPosition), historyPosition)
	}
}

func TestDerivedCaches_expireUnusedResults(t *testing.T) {
	built := newDerivedCaches().built
	built.Set(derivedKey{}, &actorapi.DeriveResponse{})
	entry, found := built.GetEntry(derivedKey{})
	require.True(t, found)
	require.LessOrEqual(t, entry.ExpiresAfter(), derivedIdleTimeout)
}
