package lfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

func TestParsePointer_acceptsWhatGitLFSDownloads(t *testing.T) {
	pointer := Pointer{OID: OID{0xab}, Size: 1}
	canonical := string(pointer.Encode())
	replace := func(old, replacement string) string { return strings.ReplaceAll(canonical, old, replacement) }
	for _, text := range []string{
		canonical, "\n " + canonical + "\n", replace("\n", "\r\n"), strings.TrimSpace(replace(currentVersion, versions[2])),
		replace("\noid", "\next-0-crypt sha256:"+OID{1}.String()+"\noid"),
	} {
		parsed, isPointer := ParsePointer([]byte(text))
		require.True(t, isPointer, text)
		require.Equal(t, pointer, parsed)
		require.GreaterOrEqual(t, len(text), MinPointerBytes)
	}
	for _, text := range []string{
		"A pointer:\n" + canonical, canonical + "text\n", replace("v1", "v2"), replace("size 1", "size 0"), replace("size 1", "size -1"),
		replace("size 1\n", ""), replace(":ab", ":AB"), replace(":ab", ":a"), canonical + strings.Repeat("\n", MaxPointerBytes),
	} {
		_, isPointer := ParsePointer([]byte(text))
		require.False(t, isPointer, text)
	}
}

func TestParsePointer_neverInventsAnObject(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		blob := Pointer{OID: OID{byte(random.Uint32())}, Size: random.Int64()}.Encode()
		blob[random.IntN(len(blob))] = byte(random.Uint32())
		blob = blob[:len(blob)-random.IntN(3)*random.IntN(20)]
		if pointer, isPointer := ParsePointer(blob); isPointer {
			require.Contains(t, string(blob), pointer.OID.String())
			require.Positive(t, pointer.Size)
		}
	}
}

func TestWrite_BuildIndex_describesEveryPartAndProtection(t *testing.T) {
	for size, partCount := range map[int64]uint32{0: 1, 5: 1, PartBytes: 1, PartBytes + 1: 2, MaxObjectBytes: 124} {
		write := &Write{Pointers: []Pointer{{OID: OID{1}, Size: size}}, HasContent: true, Format: object.SHA256, ProtectedUntil: 1 << 31}
		encoded, err := write.BuildIndex()
		require.NoError(t, err)
		index, err := pack.ParseIndex(encoded)
		require.NoError(t, err)
		reader, packBytes := write.NewPackReader(strings.NewReader("12345"))
		require.Equal(t, packBytes, index.GetPackSize())
		require.Less(t, packBytes, int64(pack.MaxPackBytes))
		require.Equal(t, partCount+1, index.Len())
		key, total := OID{1}.GetKey(object.SHA256), int64(0)
		for position := range partCount {
			require.Equal(t, GetPartID(key, int(position)), index.GetID(position))
			total += index.GetEntry(position).Size
		}
		require.Equal(t, size, total)
		require.Equal(t, key, MaskProtection(index.GetID(partCount), index.GetLFSTag(partCount)))
		index.MarkConnected()
		require.False(t, index.IsConnected(), "a fetch would send the parts")
		if size <= 5 {
			data, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.NoError(t, index.MatchPack(bytes.NewReader(data), int64(len(data))))
		}
	}
}
