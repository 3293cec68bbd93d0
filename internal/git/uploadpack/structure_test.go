package uploadpack_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/support/prerequisite"
)

// indexPack has git index data in client. It returns the offset of each entry of data by object id.
func indexPack(t testing.TB, client *gittest.Repository, data []byte) map[string]int {
	checksum := strings.Fields(string(client.RunGitWithInput(data, "index-pack", "--stdin", "--fix-thin")))[1]
	index, err := os.ReadFile(filepath.Join(client.Directory, "objects/pack/pack-"+checksum+".idx"))
	require.NoError(t, err)
	offsets := map[string]int{}
	for line := range strings.Lines(string(client.RunGitWithInput(index, "show-index"))) {
		fields := strings.Fields(line)
		offset, err := strconv.Atoi(fields[0])
		require.NoError(t, err)
		if offset < len(data)-object.SHA1.Size() { // git appends the bases of a thin pack.
			require.NotContains(t, offsets, fields[1], "an object is sent twice")
			offsets[fields[1]] = offset
		}
	}
	return offsets
}

// requireStructure indexes data in client, and checks its deltas against the capabilities among arguments.
func requireStructure(t testing.TB, client *gittest.Repository, data []byte, arguments []string) {
	allowsOffsetDeltas, allowsThin := slices.Contains(arguments, "ofs-delta"), slices.Contains(arguments, "thin-pack")
	offsets := indexPack(t, client, data)
	for id, offset := range offsets {
		header, _, err := pack.ParseEntryHeader(object.SHA1, data[offset:])
		require.NoError(t, err)
		baseOffset, hasBase := offsets[header.BaseID.String()]
		switch {
		case header.Kind == pack.OffsetDelta:
			require.True(t, allowsOffsetDeltas, "%s is an OFS_DELTA", id)
		case header.Kind == pack.RefDelta && hasBase:
			require.False(t, allowsOffsetDeltas, "%s is a REF_DELTA on an object of the same pack", id)
			require.Less(t, baseOffset, offset, "%s precedes its base", id)
		case header.Kind == pack.RefDelta:
			require.True(t, allowsThin, "the base of %s is not in the pack", id)
		}
	}
}

// reverseEntries returns a pack without offset deltas in which the deltas precede their bases.
func (s *server) reverseEntries(data []byte) []byte {
	packs := gittest.PushPack(s.t, s.store, data).ListPacks()
	index := packs[len(packs)-1].Index
	reversed := pack.AppendHeader(nil, index.Len())
	for end := index.Len(); end > 0; end-- {
		reversed = append(reversed, data[index.GetOffset(end-1):index.GetOffset(end)]...)
	}
	return pack.AppendChecksum(reversed, object.SHA1)
}

// pushInRandomEncoding is pushMain with a pack as one of several clients would write it.
func (s *server) pushInRandomEncoding(random *rand.Rand) {
	revisions := "main"
	if len(s.refs) > 0 && random.IntN(8) > 0 {
		revisions += " ^" + s.refs[0].ID.String()
	}
	options := slices.DeleteFunc([]string{"--thin", "--delta-base-offset"}, func(string) bool { return random.IntN(3) == 0 })
	data := s.source.CreatePack(revisions, options...)
	if !slices.Contains(options, "--delta-base-offset") && random.IntN(2) == 0 {
		data = s.reverseEntries(data)
	}
	s.storePack(data)
	s.refs = refList{{Name: "refs/heads/main", ID: s.source.ResolveID("main")}}
}

// compactFrom merges the packs from index first onwards, and ends any restriction.
func (s *server) compactFrom(first int) {
	store, merged := s.store, &memoryExtent{server: s}
	var encodedIndex bytes.Buffer
	require.NoError(s.t, repack.Merge(s.t.Context(), store, first, len(store.ListPacks()), repack.Unlimited, merged, &encodedIndex))
	index, err := pack.ParseIndex(encodedIndex.Bytes())
	require.NoError(s.t, err)
	_, err = merged.Commit()
	require.NoError(s.t, err)
	s.store = odb.NewStore(object.SHA1, store.GetCache(), append(slices.Clip(store.ListPacks()[:first]), odb.NewPack(index, merged)))
	clear(s.derived)
}

// fetchRandomly clones one of tips, in full or shallow, and then fetches the last one.
func (s *server) fetchRandomly(random *rand.Rand, tips []string) {
	arguments := slices.DeleteFunc([]string{"thin-pack", "ofs-delta"}, func(string) bool { return random.IntN(4) == 0 })
	client, newest := gittest.NewRepository(s.t, object.SHA1), tips[len(tips)-1]
	cloned := []string{newest, tips[random.IntN(len(tips))]}[random.IntN(2)]
	isShallow := random.IntN(2) == 0
	if isShallow {
		s.fetchInto(client, append(arguments, "want "+cloned, "deepen 1")...)
		require.Equal(s.t, s.listExpectedObjects(cloned+" -1"), listStoredObjects(client))
		arguments = append(arguments, "shallow "+cloned, "deepen 2147483647")
	} else {
		s.fetchInto(client, append(arguments, "want "+cloned)...)
		require.Equal(s.t, s.listExpectedObjects(cloned), listStoredObjects(client))
	}
	s.fetchInto(client, append(arguments, "want "+newest, "have "+cloned)...)
	require.Equal(s.t, s.listExpectedObjects(newest), listStoredObjects(client))
}

// The structure of each pack is checked by fetchInto.
func TestServe_packStructureMatchesCapabilities(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s, random := newServer(t), rand.New(rand.NewPCG(seed, 0))
			fileCount := []int{4, 300}[seed%2]
			s.source.AddCommits(1+random.IntN(30), fileCount, fileCount)
			var tips []string
			for range 8 {
				s.pushInRandomEncoding(random)
				tips = append(tips, s.refs[0].ID.String())
				switch random.IntN(6) {
				case 0:
					s.compactFrom(random.IntN(len(s.store.ListPacks())))
				case 1:
					tips = tips[:1+random.IntN(len(tips))]
					s.restrictTo(tips[len(tips)-1])
				}
				s.fetchRandomly(random, tips)
				s.source.AddCommits([]int{1, 1, 12}[random.IntN(3)], 1+random.IntN(4), fileCount)
				if random.IntN(4) == 0 {
					commitChanges(s.source, fmt.Sprint("C module0 copy", random.IntN(3)))
				}
			}
		})
	}
}
