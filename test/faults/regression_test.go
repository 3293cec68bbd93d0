package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestFilesOfUnassignedShardsAreRemoved(t *testing.T) {
	const shardCount = 8
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 5, ShardCount: shardCount})
	node, replicaCount := cluster.Nodes[0], 0
	for _, member := range cluster.WaitUntilBalanced().Nodes {
		replicaCount = max(replicaCount, member.ReplicaCount)
	}
	require.Less(t, replicaCount, shardCount)
	node.Kill()
	directory := filepath.Join(node.DataDirectory, "blobs")
	for shard := 1; shard <= shardCount; shard++ {
		path := filepath.Join(directory, fmt.Sprint(shard), "orphan")
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
	}
	node.Start()
	testcluster.WaitUntil(t, func() error {
		if files := node.ListFiles("blobs"); len(files) > replicaCount {
			return fmt.Errorf("a node with at most %d replicas has the files %v", replicaCount, files)
		}
		return nil
	})
}
