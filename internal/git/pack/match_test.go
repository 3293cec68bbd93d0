package pack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

func hashBlob(t *testing.T, content string) object.ID {
	hasher := object.SHA1.NewHasher(object.TypeBlob, int64(len(content)))
	_, _ = hasher.Write([]byte(content))
	id, err := hasher.Finish()
	require.NoError(t, err)
	return id
}

// buildThinPack returns a pack with a blob of content and a delta on the external blob base, and its index.
func buildThinPack(t *testing.T, content, base string) (Bytes, *Index) {
	builder := NewIndexBuilder(object.SHA1, 2, &spill.Space{Directory: t.TempDir(), MaxMemoryBytes: 1 << 20})
	t.Cleanup(builder.Release)
	data, baseID := AppendHeader(nil, 2), hashBlob(t, base)
	addEntry := func(id object.ID, header EntryHeader, stored string, baseLink uint32) {
		header.DataSize = int64(len(stored))
		entry := Entry{
			Offset: int64(len(data)), HeaderLength: len(AppendEntryHeader(nil, header)), Kind: header.Kind,
			DataSize: header.DataSize, Type: object.TypeBlob, Size: header.DataSize, Base: baseLink,
		}
		data = AppendUncompressedEntry(data, header, []byte(stored))
		builder.Add(id.Bytes(), &entry)
	}
	addEntry(hashBlob(t, content), EntryHeader{Kind: Kind(object.TypeBlob)}, content, 0)
	addEntry(hashBlob(t, "x"), EntryHeader{Kind: RefDelta, BaseID: baseID}, "\x04\x01\x01x", builder.AddExternal(baseID.Bytes()))
	index, err := builder.Finish(int64(len(data)), nil)
	require.NoError(t, err)
	return AppendChecksum(data, object.SHA1), index
}

func TestIndex_MatchPack_refusesEveryOtherPackOfEqualSize(t *testing.T) {
	data, index := buildThinPack(t, "content", "base")
	require.NoError(t, index.MatchPack(data, int64(len(data))))
	for _, other := range [][2]string{{"CONTENT", "base"}, {"content", "BASE"}} {
		otherData, _ := buildThinPack(t, other[0], other[1])
		require.Len(t, otherData, len(data))
		require.Error(t, index.MatchPack(otherData, int64(len(data))), other)
	}
	for offset := HeaderSize; offset < len(data)-object.SHA1.Size(); offset++ {
		data[offset] ^= 1
		require.Error(t, index.MatchPack(data, int64(len(data))), "offset %d", offset)
		data[offset] ^= 1
	}
}
