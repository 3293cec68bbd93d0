package protocol

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestFindAlias_returnsAStorableAndUnusedName(t *testing.T) {
	for length := 248; length <= 258; length++ {
		for suffix, maxLength := range map[string]int{"": 250, "/y": 255} {
			name := BranchPrefix + strings.Repeat("x", length%3) + strings.Repeat("日", length/3) + suffix
			require.Equal(t, length > maxLength, isOverlongRefName(name), name)
			if length <= maxLength {
				continue
			}
			alias := findAlias(SortedRefs{}, name)
			require.NoError(t, ValidateNewRefName(alias))
			require.True(t, utf8.ValidString(alias))
			require.NotEqual(t, alias, findAlias(SortedRefs{}, name+"z"))
			require.NotEqual(t, alias, findAlias(SortedRefs{{Name: alias}}, name))
			require.NotEqual(t, alias, findAlias(SortedRefs{{Name: alias + "/z"}}, name))
		}
	}
}

func TestAdvertisements_haveAliasesOnlyForFetches(t *testing.T) {
	name := BranchPrefix + strings.Repeat("x", 251)
	list := &model.RefList{Refs: []model.Ref{{Name: name}}}
	var fetch, push bytes.Buffer
	require.NoError(t, WriteUploadPackAdvertisement(&fetch, object.SHA1, model.Ref{}, SortedRefs(list.Refs)))
	require.Contains(t, fetch.String(), findAlias(SortedRefs{}, name))
	require.Equal(t, fetch.Bytes(), AppendUploadPackAdvertisement(nil, object.SHA1, "main", list))
	require.NoError(t, WriteReceivePackAdvertisement(&push, object.SHA1, slices.Values(list.Refs), nil, ReceivePackOptions{}))
	require.Contains(t, push.String(), name)
}

func TestFetches_nameTheAliasOfTheDefaultBranch(t *testing.T) {
	branch := strings.Repeat("x", 251)
	refs := SortedRefs{{Name: BranchPrefix + branch}}
	alias := findAlias(refs, refs[0].Name)
	require.Contains(t, string(AppendUploadPackAdvertisement(nil, object.SHA1, branch, &model.RefList{Refs: refs})), "symref=HEAD:"+alias)
	var listing bytes.Buffer
	require.NoError(t, NewRefListing(&UploadRequest{Symrefs: true}, refs, branch).WriteChunks(&listing))
	require.Contains(t, listing.String(), "symref-target:"+alias)
}

func TestAliasedRefs_Find_resolvesOnlyListedAliases(t *testing.T) {
	name := "refs/heads/" + strings.Repeat("x", 256)
	firstAlias := findAlias(SortedRefs{}, name)
	refs := SortedRefs{{Name: firstAlias}, {Name: name}, {Name: name + "y"}}
	for index := range refs {
		refs[index].ID = object.NewID(bytes.Repeat([]byte{byte(index + 1)}, object.SHA1.Size()))
	}
	for _, expected := range refs {
		for _, requestedName := range []string{expected.Name, GetFetchedName(refs, expected.Name)} {
			ref, _ := AliasedRefs{refs}.Find(requestedName)
			require.Equal(t, expected.ID, ref.ID, requestedName)
		}
	}
	_, found := AliasedRefs{refs[1:]}.Find(findAlias(refs, name))
	require.False(t, found)
}
