package repack_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/support/status"
)

func TestRewrite_refusesRebuiltContentWithAnotherID(t *testing.T) {
	t.Parallel()
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, []byte("base"))
	builder.AddOffsetDelta(gittest.EncodeDelta(4, 1, " and suffix"))
	store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 1<<20), builder.Encode())
	var selection repack.Selection
	selection.Copies.Add(odb.Location{Position: 1})
	rewriteWithCachedBase := func(base string) error {
		cache := odb.NewCache(1<<20, t.TempDir())
		cache.Add(store.GetNewestIndex().GetKey(), 0, []byte(base))
		return repack.Rewrite(t.Context(), odb.NewStore(object.SHA1, cache, store.ListPacks()), &selection, repack.Unlimited, io.Discard, io.Discard)
	}
	require.NoError(t, rewriteWithCachedBase("base"))
	require.Equal(t, status.Inconsistent, status.GetCode(rewriteWithCachedBase("bas\x00")))
}
