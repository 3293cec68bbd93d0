package chunkcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/storage/chunkfile"
)

func TestCache_evictsUnusedFilesFromALowDisk(t *testing.T) {
	nodes := startNodes(t, 2)
	config := nodes[1].config
	config.Directory, config.Network, config.minFreeBytes = t.TempDir(), config.Nodes.(*transporttest.Cluster).StartNetwork(t, 3), 1<<60
	cache, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	acquired, err := cache.Acquire(extent)
	require.NoError(t, err)
	require.NoError(t, acquired.Load(t.Context(), 0, chunkfile.CountChunks(extent.Size)))
	acquired.Release()
	require.Eventually(t, func() bool { // A finished load may still hold its reference.
		cache.evictFiles(time.Now())
		return len(cache.listEntries()) == 0
	}, minOwnRetention/2, time.Millisecond)
}
