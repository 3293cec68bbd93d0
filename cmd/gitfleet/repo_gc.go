package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"gitfleet/api"
)

func newRepoGCCommand() *cobra.Command {
	var input api.GarbageCollectionRequest
	command := newRepositoryCommand("gc NAMESPACE/NAME", "Remove the objects that no ref reaches", func(s *session, name string, _ []string) error {
		result, err := s.client.CollectGarbage(s.ctx, name, input)
		if err != nil {
			return err
		}
		return s.printResult(result, func(table io.Writer) {
			fmt.Fprintf(table, "removed\t%d objects, %s\n", result.RemovedObjects, humanize.IBytes(uint64(result.RemovedBytes)))
			fmt.Fprintf(table, "size\t%s\n", humanize.IBytes(uint64(result.SizeBytes)))
			fmt.Fprintf(table, "forks that may have removed objects\t%d\n", result.RetainingForks)
			for _, fork := range result.RetainingForkNames {
				fmt.Fprintf(table, "\t%s\n", fork)
			}
			for _, fork := range result.RetainingDeletedForks {
				fmt.Fprintf(table, "\t%s\n", formatPurgeTarget(fork))
			}
		})
	})
	command.Flags().StringVar(&input.Prune, "prune", api.PruneExpired, `"now" removes every unreachable object, and "expired" those whose retention has ended`)
	return command
}
