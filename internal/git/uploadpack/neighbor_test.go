package uploadpack_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/support/prerequisite"
)

// cloneWithNeighbors returns the pack of a depth-1 clone from a new derivation, and that derivation's result.
func (s *server) cloneWithNeighbors(neighbors []*uploadpack.DerivedPack, arguments ...string) ([]byte, *uploadpack.DerivedPack) {
	clear(s.derived)
	s.neighbors = neighbors
	response, err := s.serve(encodeFetch(append(arguments, "deepen 1", "done")...), true)
	require.NoError(s.t, err)
	require.Len(s.t, s.derived, 1)
	derived := &uploadpack.DerivedPack{}
	for _, encoded := range s.derived {
		_, err = derived.UnmarshalMsg(encoded)
		require.NoError(s.t, err)
	}
	return s.encodePack(response.Plan), derived
}

func TestDerivation_Build_batchStoresFewBytesAndChangesNone(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 4000, 1000)
	for range 4 {
		s.source.AddCommits(9, 2, 1000)
	}
	s.pushMain()
	random := rand.New(rand.NewPCG(1, 2))
	var results []*uploadpack.DerivedPack
	var separateBytes, sharedBytes int64
	chooseNeighbors := func() []*uploadpack.DerivedPack {
		if len(results) == 0 {
			return nil
		}
		return []*uploadpack.DerivedPack{results[len(results)-1], results[random.IntN(len(results))]}
	}
	for index := range 24 {
		arguments := []string{"want " + s.resolveHex(fmt.Sprint("main~", index)), "ofs-delta"}[:1+min(random.IntN(6), 1)]
		expected, separate := s.cloneWithNeighbors(nil, arguments...)
		neighbors := chooseNeighbors()
		actual, derived := s.cloneWithNeighbors(neighbors, arguments...)
		require.True(t, slices.Equal(expected, actual), "clone %d", index)
		var referencedBytes int64
		for _, spool := range derived.SharedSpools {
			referencedBytes += spool.Size
		}
		require.Less(t, referencedBytes, 5*derived.Size)
		results, separateBytes, sharedBytes = append(results, derived), separateBytes+separate.Spool.Size, sharedBytes+derived.Spool.Size
	}
	require.Less(t, sharedBytes, separateBytes/2)

	// A clone after a push uses a subset of the entries of a result that shares spools.
	_, derived := s.cloneWithNeighbors(results[:2], "want "+s.resolveHex("main"), "ofs-delta")
	require.NotEmpty(t, derived.SharedSpools)
	s.source.AddCommits(1, 5, 1000)
	s.requireClone("main -1", "want "+s.pushMain(), "ofs-delta", "deepen 1")
	require.Len(t, s.derived, 1)
}

func TestDerivation_Build_sharesNoSpoolWithObjectsOfLaterPacks(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 4000, 1000)
	s.source.AddCommits(20, 2, 1000)
	s.pushMain()
	older := "want " + s.resolveHex("main~10")
	_, sibling := s.cloneWithNeighbors(nil, "want "+s.resolveHex("main~9"), "ofs-delta")
	s.source.AddCommits(1, 300, 1000)
	_, later := s.cloneWithNeighbors([]*uploadpack.DerivedPack{sibling}, "want "+s.pushMain(), "ofs-delta")
	require.NotEmpty(t, later.SharedSpools)
	_, derived := s.cloneWithNeighbors([]*uploadpack.DerivedPack{later}, older, "ofs-delta")
	require.Empty(t, derived.SharedSpools)
}
