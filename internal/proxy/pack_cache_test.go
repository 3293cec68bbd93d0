package proxy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/propertytest"
)

func TestPackCache_staysBoundedAndKeepsWhatIsInUse(t *testing.T) {
	directory := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		cache, err := openPackCache(directory, 10)
		require.NoError(t, err)
		var used []*cachedPack
		for range 40 {
			switch index := rapid.IntRange(0, 7).Draw(t, "index"); {
			case index < len(used):
				require.NoError(t, used[index].file.Append([]byte("x")), "the file is open")
				cache.releasePack(used[index], rapid.Bool().Draw(t, "isIntact"))
				used = slices.Delete(used, index, index+1)
			case index == 7:
				cache.removeExpiredPacks(time.Now().Add(rapid.SampledFrom([]time.Duration{packIdleTimeout, maxPackAge}).Draw(t, "delay")))
			default:
				offer := tunnel.PackOffer{Size: rapid.Int64Range(1, 11).Draw(t, "size")}
				wasCached := cache.packs[offer] != nil
				if pack, isWriter := cache.acquirePack(offer); pack != nil {
					require.Equal(t, !wasCached, isWriter)
					used = append(used, pack)
				}
			}
			require.LessOrEqual(t, cache.getUsedBytes(), cache.maxBytes)
		}
		for _, pack := range used {
			cache.releasePack(pack, true)
		}
		cache.removeExpiredPacks(time.Now().Add(packIdleTimeout))
		require.Zero(t, cache.getUsedBytes())
		require.Empty(t, cache.packs)
	})
}
