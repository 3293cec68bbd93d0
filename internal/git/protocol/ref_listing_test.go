package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestRefListing_Compact_keepsOnlyMatchingPrefixes(t *testing.T) {
	id := object.NewID([]byte("01234567890123456789"))
	refs := SortedRefs([]model.Ref{{Name: "refs/heads/main", ID: id}, {Name: "refs/tags/v1", ID: id, Peeled: id}})
	unmatched := strings.Repeat("a", 60_000)
	for _, prefixes := range [][]string{nil, {unmatched}, {"HE", unmatched}, {"refs/tags/", unmatched, "refs/", "refs/" + unmatched}} {
		listing := NewRefListing(&UploadRequest{Format: object.SHA1, Symrefs: true, Peel: true, RefPrefixes: prefixes}, refs, "main")
		compacted, prefixBytes := listing.Compact()
		var expected, actual strings.Builder
		require.NoError(t, listing.WriteChunks(&expected))
		require.NoError(t, compacted.WriteChunks(&actual))
		require.Equal(t, expected.String(), actual.String())
		require.Less(t, prefixBytes, 100)
		require.Nil(t, compacted.request.RefPrefixes)
	}
}
