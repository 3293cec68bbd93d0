package model

import (
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardTable_keepsConcurrentStoresAndListsThemInOrder(t *testing.T) {
	var table ShardTable[ShardID]
	expected := []ShardID{SystemShard, 1, 255, 256, 257, MaxShardCount}
	var writers sync.WaitGroup
	for _, shard := range append([]ShardID{2}, expected...) {
		writers.Go(func() { table.GetSlot(shard).Store(&shard) })
	}
	writers.Wait()
	table.GetSlot(2).Store(nil)
	var actual []ShardID
	for shard, value := range table.Range {
		require.Equal(t, shard, *value)
		require.Same(t, value, table.Load(shard))
		actual = append(actual, shard)
	}
	require.Equal(t, expected, actual)
	for _, absent := range []ShardID{2, 1000, MaxShardCount + 1, math.MaxUint32} {
		require.Nil(t, table.Load(absent))
	}
}
