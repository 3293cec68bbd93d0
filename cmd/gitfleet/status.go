package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

func newStatusCommand() *cobra.Command {
	return newClientCommand("status", "Show the nodes and the health of the shards", func(s *session, _ []string) error {
		cluster, err := s.client.GetCluster(s.ctx)
		if err != nil {
			return err
		}
		return s.printResult(cluster, func(table io.Writer) { printCluster(table, cluster) })
	})
}

func printCluster(table io.Writer, cluster *api.Cluster) {
	recovery := cluster.Recovery
	fmt.Fprintf(table, "shards\t%d data + 1 system, %d leaderless, %d under-replicated, %d moving\n",
		cluster.ShardCount, cluster.LeaderlessShards, cluster.UnderReplicatedShards, recovery.MovingShards)
	fmt.Fprintf(table, "replicas\t%d of %d full\n", recovery.FullReplicas, recovery.ExpectedReplicas)
	fmt.Fprintf(table, "placement leader\t%s\n", cmp.Or(cluster.PlacementLeader, "none"))
	fmt.Fprintf(table, "cluster version\t%s\n", formatVersion(cluster.ClusterVersion))
	fmt.Fprintln(table, "\nNODE\tSTATE\tZONE\tLEADERS\tREPLICAS\tURL\tVERSION")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\n",
			node.ID, node.State, cmp.Or(node.Zone, "-"), node.LeaderCount, node.ReplicaCount, node.URL, formatVersion(node.SupportedVersion))
	}
	for _, node := range cluster.Nodes {
		if node.Fault != "" {
			fmt.Fprintf(table, "\n%s\n", node.Fault)
		}
	}
	if len(cluster.UnhealthyShards) > 0 {
		fmt.Fprintln(table, "\nUNHEALTHY SHARD\tLEADER\tREPLICAS\tFULL REPLICAS")
	}
	for _, shard := range cluster.UnhealthyShards {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", shard.Shard, cmp.Or(shard.Leader, "none"), strings.Join(shard.Replicas, ","), strings.Join(shard.FullReplicas, ","))
	}
}

func formatVersion(version int) string {
	if version == 0 {
		return "-"
	}
	return strconv.Itoa(version)
}
