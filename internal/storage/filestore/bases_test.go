package filestore

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
)

func TestKeepShardAsBase_hidesAFileUntilAPullHasVerifiedIt(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	store, path := stores[0], stores[0].getPath(testID)
	pullBase := func(change func()) (isSameFile bool) {
		before, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, store.KeepShardAsBase(1))
		require.False(t, store.Has(testID))
		change()
		require.NoError(t, store.Pull(t.Context(), testID, testExtent))
		require.True(t, hasContent(store, testContent))
		after, err := os.Stat(path)
		require.NoError(t, err)
		return os.SameFile(before, after)
	}
	require.True(t, pullBase(func() {}), "an intact base is not copied")
	pullBase(func() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[chunkBytes+1] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	})

	foreignID, foreignContent := model.UploadID{Shard: 1, Index: 9}.NewExtentID(0), filetest.GenerateContent(len(testContent))
	foreignContent[0] ^= 1
	spool := createSpool(t, store, foreignContent)
	spool.Finish(nil)
	require.NoError(t, store.Pull(t.Context(), foreignID, spool.Extent()))
	pullBase(func() { require.NoError(t, os.Rename(store.getPath(foreignID), path)) })
}

func TestKeepShardAsBase_hidesAFileAfterARestart(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	require.NoError(t, stores[0].KeepShardAsBase(1))
	reopenStore := func() *Store {
		store, err := Open(stores[0].directory, new(transporttest.Cluster).StartNetwork(t, 1), new(transporttest.Cluster))
		require.NoError(t, err)
		t.Cleanup(store.Close)
		return store
	}
	stores[0].removeBaseMarkers()
	restarted := reopenStore()
	require.False(t, restarted.Has(testID))

	require.NoError(t, restarted.Pull(t.Context(), testID, testExtent), "an intact base needs no other node")
	require.True(t, restarted.Has(testID))
	restarted.removeBaseMarkers()
	require.True(t, reopenStore().Has(testID))
}

func TestPullLimited_verifiesEachChunkOfABaseUnderItsRateLimit(t *testing.T) {
	const availableBytes = 1 << 30
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	store, path := stores[0], stores[0].getPath(testID)
	store.baseLimiter = rate.NewLimiter(1e-6, availableBytes)
	require.NoError(t, store.KeepShardAsBase(1))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged := slices.Clone(intact)
	damaged[chunkBytes+1] ^= 1
	require.NoError(t, os.WriteFile(path, damaged, 0o600))

	require.NoError(t, store.PullLimited(t.Context(), testID, testExtent))
	require.InDelta(t, availableBytes-len(testContent), store.baseLimiter.Tokens(), 1)
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, slices.Equal(intact, stored), "the pull has repaired the file")

	require.NoError(t, store.KeepShardAsBase(1))
	require.NoError(t, store.Pull(t.Context(), testID, testExtent))
	require.InDelta(t, availableBytes-len(testContent), store.baseLimiter.Tokens(), 1, "a push waits for that call")
}
