package odb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pack"
)

func TestCache_EvictsLeastRecentlyUsedBytes(t *testing.T) {
	const maxBytes = 100_000
	cache, key := NewCache(maxBytes, ""), pack.Key{1}
	isCached := func(packKey pack.Key, position uint32) bool {
		_, found := cache.Get(packKey, position)
		return found
	}
	for position := range uint32(100) {
		cache.Add(key, position, make([]byte, 5000))
		require.True(t, isCached(key, 0))
		require.LessOrEqual(t, cache.usedBytes, int64(maxBytes))
	}
	cache.Add(key, 100, make([]byte, maxBytes/2))
	require.True(t, isCached(key, 99))
	require.False(t, isCached(key, 1))
	require.False(t, isCached(key, 100))
	require.False(t, isCached(pack.Key{2}, 99))
}
