package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/node"
	"gitfleet/internal/support/logqueue"
)

const defaultSecretFile = "/etc/gitfleet/secret"

type nodeOptions struct {
	node.Config
	cgroup *choice
	log    logOptions
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: "Run one node of a cluster. An empty node joins through its seeds, or waits for `gitfleet init`.\n" +
			environmentHelp,
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			options.UseCgroups = options.cgroup.value == "on"
			options.LogOutput = logqueue.NewWriter(os.Stderr)
			defer options.LogOutput.FlushUnlessDiskIsFull()
			if hasIncompleteLine(os.Stderr) {
				_, _ = options.LogOutput.Write([]byte("\n")) // Write never fails.
			}
			slog.SetDefault(options.log.newLogger(options.Name, options.LogOutput))
			for _, variable := range listUnknownVariables(command.Root()) {
				slog.Warn("ignoring a variable that names no flag; see gitfleet node --help", "variable", variable)
			}
			options.Seeds = trimElements(options.Seeds)
			if err := options.log.exportVariables(options.Name); err != nil {
				return err
			}
			if err := raiseTimerSlack(); err != nil {
				slog.Warn("continuing with the default timer slack", "error", err)
			}
			return node.Run(cancelOnSignal(command.Context()), options.Config)
		},
	}
	hostName, _ := os.Hostname() // Without a host name, validation asks for --name.
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", hostName, "unique and permanent name of the node")
	flags.StringVar(&options.Zone, "zone", "", "failure domain; the replicas of a shard go to distinct zones")
	flags.StringVar(&options.DataDirectory, "data-dir", "/var/lib/gitfleet", "data directory, on a local disk")
	flags.StringVar(&options.SecretFile, "secret-file", defaultSecretFile, "file with the cluster secret, outside the data directory")
	flags.StringVar(&options.ListenAddress, "listen", ":8400", "address for Git and REST clients")
	flags.StringVar(&options.PeerListenAddress, "peer-listen", ":8401", "address for other nodes")
	flags.StringVar(&options.MonitorListenAddress, "monitor-listen", "", "additional plain HTTP address for /healthz, /readyz and /metrics")
	flags.StringVar(&options.AdvertiseAddress, "advertise", "", "HOST:PORT at which other nodes reach this one (default --peer-listen)")
	flags.StringSliceVar(&options.Seeds, "seeds", nil, "peer addresses of a few nodes to join through")
	flags.AddFlagSet(options.newSharedFlags())
	return command
}

// newSharedFlags returns the flags that `cluster` passes to each of its nodes.
func (o *nodeOptions) newSharedFlags() *pflag.FlagSet {
	o.cgroup = newChoice("on", "off")
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.StringVar(&o.PublicURL, "public-url", "", "base of the Git URLs in responses (default the request's host)")
	flags.Var((*addressRanges)(&o.TrustedProxies), "trusted-proxies", "addresses or CIDR ranges of the proxies whose X-Forwarded-For names the client in the audit log")
	flags.StringVar(&o.TLSCertificateFile, "tls-certificate", "", "PEM certificate chain; enables HTTPS for clients")
	flags.StringVar(&o.TLSKeyFile, "tls-key", "", "PEM private key of --tls-certificate")
	flags.Var(o.cgroup, "cgroup", "hold each worker to 128 MB with a memory cgroup")
	flags.IntVar(&o.CPUCount, "cpus", 0, "CPUs that a node is sized for (default all, or an equal share in a local cluster)")
	flags.IntVar(&o.WorkerCount, "workers", 0, "shared worker processes (default from half of --cpus, and more while actors are evicted)")
	flags.IntVar(&o.ActorsPerWorker, "actors-per-worker", 0, "1 gives each active repository its own cgroup (default as many as fit)")
	flags.Var(newByteSize(&o.MemoryBytes, 0), "memory-bytes", "memory of a node and its workers (default that of the machine or container, or an equal share in a local cluster)")
	flags.Var(newByteSize(&o.HeapBytes, 0), "heap-bytes", "soft memory limit of the node process, without its workers (default a third of --memory-bytes, up to 4GiB)")
	flags.Var(newByteSize(&o.CacheBytes, 10<<30), "cache-bytes", "disk space of the chunk cache")
	flags.Var(newByteSize(&o.CheckpointBytes, multiraft.DefaultCheckpointBytes), "checkpoint-bytes", "size of the Raft log that triggers checkpoints")
	flags.DurationVar(&o.GracePeriod, "grace-period", 30*time.Second, "how long a node is down before its replicas are replaced")
	flags.DurationVar(&o.ZoneGracePeriod, "zone-grace-period", 30*time.Minute, "replaces --grace-period when most nodes of a zone fail together")
	flags.Var(newByteSize(&o.MaxRepositoryBytes, 100<<30), "max-repository-bytes", "limit on the own bytes of each repository that has no max_bytes")
	flags.DurationVar(&o.IdleTimeout, "idle-timeout", 16*time.Minute, "how long a connection stays open between requests; exceed the load balancer's idle timeout")
	flags.DurationVar(&o.SlowRequestThreshold, "slow-request-threshold", time.Second, "duration from which a request is logged with its stages")
	flags.DurationVar(&o.UnreachableRetention, "unreachable-retention", 24*time.Hour, "how long an object that no ref reaches stays readable before it is collected")
	flags.DurationVar(&o.LFSProtection, "lfs-protection", 24*time.Hour, "how long an LFS object is kept after its upload although no commit points to it")
	flags.DurationVar(&o.FeedRetention, "feed-retention", 24*time.Hour, "how long the feed of a namespace keeps its events")
	flags.Var(newByteSize(&o.FeedMaxBytes, 0), "feed-max-bytes", "size beyond which the feed of a namespace drops its oldest events (default 4GiB, at most an eighth of the disk)")
	flags.DurationVar(&o.RestoreWindow, "restore-window", time.Hour, "how long a deleted or expired repository can be restored; 0s collects it at once")
	flags.IntVar(&o.MaxMoves, "max-moves", 8, "moving shards that one node may hold or receive")
	flags.DurationVar(&o.ShutdownDelay, "shutdown-delay", 2*time.Second, "how long an unready node accepts new requests after SIGTERM")
	flags.DurationVar(&o.ShutdownTimeout, "shutdown-timeout", time.Minute, "how long running requests may continue after --shutdown-delay")
	o.log.addFlags(flags)
	return flags
}

// cancelOnSignal returns a context that the first SIGINT or SIGTERM ends. Later signals are
// ignored, so that one sent to both a process and its group does not abort the shutdown.
func cancelOnSignal(parent context.Context) context.Context {
	ctx, _ := signal.NotifyContext(parent, syscall.SIGINT, syscall.SIGTERM)
	return ctx
}
