package lfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/prerequisite"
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

func TestDecodePointer_agreesWithGitLFS(t *testing.T) {
	prerequisite.RequireProgram(t, "git-lfs")
	random, hash := rand.New(rand.NewPCG(1, 0)), "sha256:"+OID{1}.String()
	canonical := []string{"version " + currentVersion, "oid " + hash, "size 5"}
	others := append([]string{"", " ", "size 0", "size +5", "size 5\r", "ext-0-a " + hash, "ext-0-b " + hash, "ext-1-b " + hash, "ext-1-b text", "ext-10-a " + hash}, canonical...)
	counts := map[bool]int{}
	for range 150 {
		lines := slices.Clone(canonical)
		for range 1 + random.IntN(2) {
			index := random.IntN(len(lines) + 1)
			lines = slices.Replace(lines, index, min(index+random.IntN(3)/2, len(lines)), others[random.IntN(len(others))])
		}
		blob := []byte(strings.Join(lines, []string{"\n", "\r\n"}[random.IntN(2)]) + "\n")
		check := exec.CommandContext(t.Context(), "git-lfs", "pointer", "--check", "--stdin")
		check.Dir, check.Stdin = t.TempDir(), bytes.NewReader(blob)
		pointer, isPointer := DecodePointer(blob)
		require.Equal(t, check.Run() == nil, isPointer, "%q", blob)
		if counts[isPointer]++; isPointer && pointer.Size > 0 {
			linked, isLink := ParseLink(blob)
			require.True(t, isLink && linked == pointer, "a collection would remove the object of %q", blob)
		}
	}
	require.Len(t, counts, 2)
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
