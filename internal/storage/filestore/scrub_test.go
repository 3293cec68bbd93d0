package filestore

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filetest"
)

var unlimited = rate.NewLimiter(rate.Inf, 0)

func TestScrub_restoresEveryPartOfAnUnreadFile(t *testing.T) {
	for part, offset := range map[string]int64{
		"first chunk": 0, "last chunk": testExtent.Size - 1, "block table": testExtent.Size + 600, "trailer": chunkfile.GetTableEnd(testExtent.Size),
		"extent id": chunkfile.GetTableEnd(testExtent.Size) + 50,
	} {
		t.Run(part, func(t *testing.T) {
			stores := startStores(t)
			replicateContent(t, testContent, stores...)
			path := stores[0].getPath(testID)
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			filetest.FlipBit(t, path, offset)
			require.NoError(t, stores[0].scrubExtents(unlimited))
			require.Eventually(t, func() bool {
				actual, _ := os.ReadFile(path)
				return bytes.Equal(expected, actual) && stores[0].Has(testID)
			}, 2*time.Minute, 10*time.Millisecond)
		})
	}
}

func TestScrub_continuesAfterChunkThatNoReplicaHas(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	for _, store := range stores {
		filetest.FlipBit(t, store.getPath(testID), 0)
	}
	filetest.FlipBit(t, stores[0].getPath(testID), 4*chunkBytes)
	require.ErrorContains(t, stores[0].scrubExtents(unlimited), "fetch chunk 0")
	stored, err := os.ReadFile(stores[0].getPath(testID))
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(stored[1:], testContent[1:]))
}
