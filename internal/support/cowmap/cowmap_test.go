package cowmap

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMap_GetOrCreate_createsEachValueOnce(t *testing.T) {
	const keyCount = 100
	var values Map[int, int]
	var callers sync.WaitGroup
	createdCount := 0
	for range 4 {
		callers.Go(func() {
			for key := range keyCount {
				assert.Equal(t, key, *values.GetOrCreate(key, func() *int {
					createdCount++
					return &key
				}))
			}
		})
	}
	callers.Wait()
	require.Equal(t, keyCount, createdCount)
	require.Len(t, values.GetEntries(), keyCount)
	require.Zero(t, testing.AllocsPerRun(10, func() { values.GetOrCreate(1, func() *int { return new(int) }) }))
}
