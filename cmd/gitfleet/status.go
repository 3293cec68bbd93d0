package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"gitfleet/api"
)

// maxPrintedShards keeps the summary and the recovery command on the screen.
const maxPrintedShards = 10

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
	fmt.Fprintf(table, "shards\t%d data + 1 system, %d leaderless, %d unknown, %d under-replicated, %d moving\n",
		cluster.ShardCount, cluster.LeaderlessShards, cluster.UnknownShards, cluster.UnderReplicatedShards, recovery.MovingShards)
	fmt.Fprintf(table, "replicas\t%d of %d full\n", recovery.FullReplicas, recovery.ExpectedReplicas)
	fmt.Fprintf(table, "placement leader\t%s\n", formatPlacementLeader(cluster))
	fmt.Fprintf(table, "cluster version\t%s\n", formatVersion(cluster.ClusterVersion))
	printTotals(table, cluster.Nodes)
	printKeys(table, cluster)
	fmt.Fprintln(table, "\nNODE\tSTATE\tZONE\tLEADERS\tREPLICAS\tURL\tVERSION\tDISK FREE\tCPUS USED\tREPOSITORIES")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\n",
			node.ID, node.State, cmp.Or(node.Zone, "-"), node.LeaderCount, node.ReplicaCount, node.URL, formatVersion(node.SupportedVersion), formatCapacity(node.Capacity))
	}
	for _, node := range cluster.Nodes {
		if node.Fault != "" {
			fmt.Fprintf(table, "\n%s\n", node.Fault)
		}
		if node.Maintenance {
			fmt.Fprintf(table, "%s is in maintenance until %s\n", node.ID, formatTime(node.RepairDeferredUntil))
		} else if node.RepairDeferredUntil != nil {
			fmt.Fprintf(table, "%s failed with its zone, and keeps its replicas until %s\n", node.ID, formatTime(node.RepairDeferredUntil))
		}
	}
	if waiting := cluster.WaitingShards; waiting != nil {
		fmt.Fprintf(table, "\n%d shards wait for %s. Start those nodes. If their disks are lost, run:\n  %s\n",
			waiting.ShardCount, strings.Join(waiting.MissingNodes, ", "), waiting.ResumeCommand)
	}
	if len(cluster.UnhealthyShards) > 0 {
		fmt.Fprintln(table, "\nUNHEALTHY SHARD\tLEADER\tREPLICAS\tFULL REPLICAS")
	}
	for _, shard := range cluster.UnhealthyShards[:min(len(cluster.UnhealthyShards), maxPrintedShards)] {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", shard.Shard, formatLeader(shard), strings.Join(shard.Replicas, ","), strings.Join(shard.FullReplicas, ","))
	}
	if len(cluster.UnhealthyShards) > maxPrintedShards {
		fmt.Fprintln(table, "More shards are unhealthy; --json lists up to 100.")
	}
}

// printTotals omits the disks and CPUs, which the nodes of one machine share.
func printTotals(table io.Writer, nodes []api.Node) {
	var repositoryCount, repositoryBytes int64
	qualifier := ""
	for _, node := range nodes {
		if node.Capacity == nil {
			qualifier = "at least "
			continue
		}
		repositoryCount, repositoryBytes = repositoryCount+node.Capacity.RepositoryCount, repositoryBytes+node.Capacity.RepositoryBytes
	}
	fmt.Fprintf(table, "repositories\t%s%d, %s before replication\n", qualifier, repositoryCount, humanize.IBytes(uint64(repositoryBytes)))
}

func formatCapacity(capacity *api.NodeCapacity) string {
	if capacity == nil {
		return "-\t-\t-"
	}
	return fmt.Sprintf("%s of %s\t%.1f of %d\t%d",
		humanize.IBytes(uint64(capacity.DiskFreeBytes)), humanize.IBytes(uint64(capacity.DiskTotalBytes)), capacity.CPUUsed, capacity.CPUCount, capacity.RepositoryCount)
}

func formatLeader(shard api.UnhealthyShard) string {
	if shard.Unknown {
		return "unknown"
	}
	return cmp.Or(shard.Leader, "none")
}

// formatPlacementLeader relies on a leaderless shard 0 being the first unhealthy shard.
func formatPlacementLeader(cluster *api.Cluster) string {
	if shards := cluster.UnhealthyShards; len(shards) > 0 && shards[0].Shard == 0 {
		return formatLeader(shards[0])
	}
	return cmp.Or(cluster.PlacementLeader, "unknown")
}

func formatVersion(version int) string {
	if version == 0 {
		return "-"
	}
	return strconv.Itoa(version)
}
