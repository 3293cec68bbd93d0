package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"gitfleet/client"
)

func newRepoEventsCommand() *cobra.Command {
	var cursor string
	var options client.FeedOptions
	const summary = "Follow the feed of a namespace until interrupted, and print each event as a line of JSON"
	command := newClientCommand("events NAMESPACE", summary, func(s *session, arguments []string) error {
		encoder := json.NewEncoder(s.output)
		for event, err := range s.client.WatchNamespaceWithOptions(s.ctx, arguments[0], cursor, options) {
			if s.ctx.Err() != nil {
				break
			}
			if err == nil {
				err = encoder.Encode(event)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	flags := command.Flags()
	flags.StringVar(&cursor, "cursor", "", "start after this event, or with 0 at the oldest one (default now)")
	flags.StringVar(&options.Partition, "partition", "", "I/N selects the I-th of N sets of repositories, counted from 0")
	flags.StringVar(&options.RefPrefix, "ref-prefix", "", "print only the updates of refs that start with this")
	flags.StringSliceVar(&options.Types, "types", nil, "any of ref_update, repo_created, repo_deleted and repo_expired (default ref_update)")
	flags.BoolVar(&options.YieldsProgress, "progress", false, "also print the cursors that follow omitted events")
	return command
}
