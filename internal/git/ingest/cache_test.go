package ingest_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

func TestIndexSmallPack_cachesBlobsOnlyOfAFrequentlyPushedRepository(t *testing.T) {
	const cacheBytes, blobBytes = 64 << 10, 1 << 10
	empty, pushCount := gittest.NewStore(t, object.SHA1, cacheBytes), 0
	pushBlob := func(store *odb.Store) (extended *odb.Store, isCached bool) {
		pushCount++
		var builder gittest.PackBuilder
		builder.AddObject(object.TypeBlob, bytes.Repeat([]byte{byte(pushCount)}, blobBytes))
		_, extended, err := ingest.IndexSmallPack(t.Context(), store, builder.Encode())
		require.NoError(t, err)
		_, isCached = store.GetCache().Get(extended.GetNewestIndex().GetKey(), 0)
		return extended, isCached
	}
	store, _ := pushBlob(empty)
	for range cacheBytes / blobBytes {
		pushBlob(empty)
	}
	store, isCached := pushBlob(store)
	require.False(t, isCached)
	_, isCached = pushBlob(store)
	require.True(t, isCached)
}
