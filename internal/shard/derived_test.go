package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/worker/actorapi"
)

func TestFindNeighbors_choosesNearestOnEachSideInOneHistory(t *testing.T) {
	newVicinity := func(history byte, generation uint32) actorapi.Vicinity {
		return actorapi.Vicinity{FirstPack: [16]byte{history}, Generation: generation}
	}
	results := []*actorapi.DeriveResponse{{}, {Vicinity: newVicinity(2, 25)}}
	for _, generation := range []uint32{10, 40, 20, 30} {
		results = append(results, &actorapi.DeriveResponse{Vicinity: newVicinity(1, generation)})
	}
	for vicinity, expected := range map[actorapi.Vicinity][2]*actorapi.DeriveResponse{
		newVicinity(1, 25): {results[4], results[5]},
		newVicinity(1, 5):  {nil, results[2]},
		newVicinity(1, 40): {results[3], nil},
		newVicinity(3, 25): {},
		{}:                 {},
	} {
		require.Equal(t, expected, findNeighbors(slices.Values(results), vicinity), vicinity)
	}
}
