package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestPrintCluster_limitsUnhealthyShards(t *testing.T) {
	cluster := &api.Cluster{}
	for shard := range uint32(100) {
		cluster.UnhealthyShards = append(cluster.UnhealthyShards, api.UnhealthyShard{Shard: shard + 1, Replicas: []string{"git-1"}})
	}
	var output strings.Builder
	printCluster(&output, cluster)
	require.Equal(t, 10, strings.Count(output.String(), "git-1"))
	require.Contains(t, output.String(), "--json")
}
