package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

const dataLossUsage = "confirm that acknowledged writes may be lost"

func newForceRecoverCommand() *cobra.Command {
	var lost []string
	var survivors string // The status prints a placeholder, which needs a better error than that of an integer flag.
	var acceptsDataLoss bool
	command := newClientCommand("force-recover", "Continue every shard without the lost nodes, and ban their disks", func(s *session, _ []string) error {
		if len(lost) == 0 {
			return errors.New("--lost is missing: expected the names of the nodes whose disks are given up")
		}
		if !acceptsDataLoss {
			return fmt.Errorf("acknowledged writes that only %s store will be lost: confirm with --accept-data-loss", strings.Join(lost, " and "))
		}
		survivorCount, err := strconv.Atoi(survivors)
		if err != nil || survivorCount < 1 {
			return errors.New("--survivors is missing or invalid: expected the number of nodes that are running on their own disks. " +
				"Count your machines, because the status of a node that was down may omit some")
		}
		result, err := s.client.ForceRecover(s.ctx, survivorCount, lost...)
		if err != nil {
			return err
		}
		return s.printResult(result, func(table io.Writer) { printRecoveryResult(table, lost, result) })
	})
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			return errors.New("force-recover takes no shard. Name the lost nodes: gitfleet force-recover --lost NODE[,NODE] --survivors COUNT --accept-data-loss")
		}
		return nil
	}
	command.Flags().StringSliceVar(&lost, "lost", nil, "names of the nodes whose disks are given up")
	command.Flags().StringVar(&survivors, "survivors", "", "`COUNT` of nodes that are running on their own disks")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, dataLossUsage)
	return command
}

func printRecoveryResult(table io.Writer, lost []string, result *api.RecoveryResult) {
	fmt.Fprintf(table, "banned disks\t%s\nrecovery id\t%s\n", strings.Join(lost, ","), result.RecoveryID)
	for _, shard := range result.LostShards {
		fmt.Fprintf(table, "lost shard\t%d (run `gitfleet recreate-shard %[1]d`)\n", shard)
	}
	for _, name := range result.UnreadableRepositories {
		fmt.Fprintf(table, "unreadable\t%s\n", name)
	}
	printSetAsideCopies(table, result.SetAside)
	fmt.Fprintf(table, "\nSet the recovery id as %s in each load balancer. `gitfleet salvage` exports a banned disk.\n", api.RecoveryIDHeader)
	if len(result.SetAside)+len(result.UnreadableRepositories) > 0 {
		fmt.Fprintln(table, "Salvage the disks of the surviving nodes before you purge a repository.")
	}
}

func printSetAsideCopies(table io.Writer, copies []api.SetAsideCopy) {
	for _, stored := range copies {
		if stored.ID == "" {
			fmt.Fprintf(table, "set aside\tunknown, because node %s does not answer\n", stored.Node)
		} else {
			fmt.Fprintf(table, "set aside\t%s on node %s\n", cmp.Or(stored.Name, "repository "+stored.ID), stored.Node)
		}
	}
}
