package odb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/propertytest"
)

func TestCache_evictsLeastRecentlyUsedBytes(t *testing.T) {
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

func TestCache_returnsOnlyWhatWasAddedWithinItsBudget(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		cache := NewCache(1000, "")
		// Keys that differ only in their last byte have the same digest.
		drawObject := func(t *rapid.T) (pack.Key, uint32, []byte) {
			parts := rapid.SliceOfN(rapid.ByteMax(2), 3, 3).Draw(t, "key")
			return pack.Key{0: parts[0], 15: parts[1]}, uint32(parts[2]), parts
		}
		t.Repeat(map[string]func(*rapid.T){
			"add":    func(t *rapid.T) { cache.Add(drawObject(t)) },
			"resize": func(t *rapid.T) { cache.SetExtraBytes(rapid.Int64Range(0, 1000).Draw(t, "size")) },
			"get and remove": func(t *rapid.T) {
				key, position, expected := drawObject(t)
				if actual, found := cache.Get(key, position); found {
					require.Equal(t, expected, actual)
				}
				cache.removeObject(key, position)
				_, found := cache.Get(key, position)
				require.False(t, found)
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, cache.usedBytes, cache.maxBytes+cache.extraBytes)
				require.Len(t, cache.slots, len(cache.slotIndexes)+len(cache.freeSlots))
			},
		})
	})
}
