package pack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

func TestIndex_roundTripsInMemoryAndSpilled(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	// The prefixes that the lookup rows hold are unique, shared by a few ids, or shared by many.
	generateID := func() object.ID {
		hash := make([]byte, 20)
		_, _ = source.Read(hash[4*random.IntN(2):])
		if random.IntN(2) == 0 {
			hash[0], hash[1], hash[2] = 0, 0, 0
		}
		return object.NewID(hash)
	}
	for _, count := range []uint32{0, 1, 15, 16, 3000} {
		space := &spill.Space{Directory: t.TempDir(), MaxMemoryBytes: 4096, MaxDiskBytes: 1 << 20}
		builder := NewIndexBuilder(object.SHA1, count, space)
		ids, entries, offset := make([]object.ID, count), make([]Entry, count), int64(HeaderSize)
		for position := range count {
			ids[position], entries[position] = generateID(), Entry{
				Offset: offset, Length: random.Int64N(1 << 24), HeaderLength: random.IntN(MaxEntryHeaderSize + 1),
				Kind: OffsetDelta + Kind(random.IntN(2)), DataSize: random.Int64N(MaxBlobBytes), Size: random.Int64N(MaxBlobBytes),
				Type: object.TypeTree + object.Type(random.IntN(3)), Base: random.Uint32(), Depth: random.IntN(MaxDeltaDepth),
			}
			offset += entries[position].Length
			builder.Add(ids[position].Bytes(), &entries[position])
		}
		externalID := generateID()
		externalLink := builder.AddExternal(externalID.Bytes())
		built, err := builder.Finish(offset, nil)
		require.NoError(t, err)
		var encoded bytes.Buffer
		_, err = built.WriteTo(&encoded)
		require.NoError(t, err)
		require.Equal(t, built.Encode(), encoded.Bytes())
		builder.Release()

		index, err := ParseIndex(encoded.Bytes())
		require.NoError(t, err)
		require.Equal(t, externalID, index.GetID(externalLink))
		for expected := range count {
			position, found := index.Find(ids[expected])
			require.True(t, found)
			require.Equal(t, expected, position)
			require.Equal(t, entries[position], index.GetEntry(position))
			_, found = index.Find(generateID())
			require.False(t, found)
		}
		requireSweepMatchesFind(t, index, append(ids, externalID, generateID(), generateID()))
		_, err = ParseIndex(encoded.Bytes()[:encoded.Len()-1])
		require.ErrorContains(t, err, "expected")
		encoded.Bytes()[4]++
		_, err = ParseIndex(encoded.Bytes())
		require.ErrorContains(t, err, "version 2")
	}
}

func requireSweepMatchesFind(t *testing.T, index *Index, ids []object.ID) {
	if index.Len() == 0 {
		return // FindAll never sweeps an empty index.
	}
	resultCounts := make([]int, len(ids))
	queries := Queries{GetHash: func(query int) []byte { return ids[query].Bytes() }}
	queries.AcceptResult = func(query int, position uint32, found bool) error {
		expectedPosition, expectedFound := index.Find(ids[query])
		require.Equal(t, expectedFound, found)
		require.Equal(t, expectedPosition, position)
		resultCounts[query]++
		return nil
	}
	require.NoError(t, index.sweepIndex(queries, 0, make([]uint64, 2)))
	require.NoError(t, index.sweepIndex(queries, 2, make([]uint64, len(ids)-2)))
	require.Equal(t, slices.Repeat([]int{1}, len(ids)), resultCounts)
}

func TestParseIndex_reportsLaterVersionWithAnotherHeader(t *testing.T) {
	_, err := ParseIndex([]byte("GFIX\x63\x00short"))
	require.ErrorContains(t, err, "format version 99")
}
