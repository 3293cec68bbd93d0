package main

import (
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/internal/proxy"
	"gitfleet/internal/support/logqueue"
)

func newProxyCommand() *cobra.Command {
	var config proxy.Config
	var log logOptions
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve a cluster's Git and REST paths to the agents on this host",
		Long: "Serve a cluster's Git and REST paths to the agents on this host, over plain HTTP and with their own tokens.\n" +
			environmentHelp,
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			output := logqueue.NewWriter(os.Stderr)
			defer output.FlushUnlessDiskIsFull()
			slog.SetDefault(log.newLogger("proxy", output))
			debug.SetMemoryLimit(proxy.MemoryLimitBytes)
			debug.SetGCPercent(proxy.GarbageCollectionPercent)
			return proxy.Run(cancelOnSignal(command.Context()), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:8480", "address for Git and REST clients, whose tokens arrive unencrypted")
	flags.StringSliceVar(&config.URLs, "url", nil, "URLs of a few nodes or of a load balancer, separated by commas")
	flags.StringVar(&config.CAFile, "ca-file", "", "PEM file of the certificate authorities for --url (default the system's)")
	flags.BoolVar(&config.IsDirect, "direct", true, "also connect to the owners of repositories that --url does not list")
	flags.StringVar(&config.StateDirectory, "state-dir", "", "directory for the pinned cluster and for spooled bodies (default no stored pin, and $TMPDIR)")
	flags.Var(newByteSize(&config.MaxSpoolBytes, 32<<30), "max-spool-bytes", "disk space of all spooled bodies")
	flags.StringVar(&config.CacheDirectory, "cache-dir", "", "directory for the packs that clones share (default no cache)")
	flags.Var(newByteSize(&config.CacheBytes, 10<<30), "cache-bytes", "disk space of --cache-dir")
	flags.DurationVar(&config.RetryTimeout, "retry-timeout", 30*time.Second, "how long to repeat a request after its first failure")
	log.addFlags(flags)
	return command
}
