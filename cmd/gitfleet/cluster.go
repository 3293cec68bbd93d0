package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/node/localcluster"
)

const clusterStartTimeout = 5 * time.Minute

// exampleFormat takes the URL, the admin token, the scheme and the address of a node.
// It keeps the working directory and uses its own namespace, so the README's commands can follow it.
const exampleFormat = `
Paste this into another terminal to create, push, fork and clone a repository:

export GITFLEET_URL=%[1]s GITFLEET_TOKEN=%[2]s
EXAMPLE=$(mktemp -d)
curl -sS -H "Authorization: Bearer $GITFLEET_TOKEN" "$GITFLEET_URL/v1/repos" -d '{"name": "example/base"}'
git init -q -b main "$EXAMPLE/base" && echo hello > "$EXAMPLE/base/README" && git -C "$EXAMPLE/base" add README
git -C "$EXAMPLE/base" -c user.name=demo -c user.email=demo@example.com commit -qm 'Add README'
git -C "$EXAMPLE/base" push "%[3]s://git:$GITFLEET_TOKEN@%[4]s/example/base.git" main
curl -sS -H "Authorization: Bearer $GITFLEET_TOKEN" "$GITFLEET_URL/v1/repos/example/base/forks" -d '{"name": "example/fork"}'
git clone "%[3]s://git:$GITFLEET_TOKEN@%[4]s/example/fork.git" "$EXAMPLE/fork"

`

type clusterOptions struct {
	localcluster.Config
	nodeCount, port int
}

// localShardsPerNode lets a cluster start quickly that will never grow beyond one machine.
const localShardsPerNode = 16

func newClusterCommand() *cobra.Command {
	var options clusterOptions
	sharedFlags := new(nodeOptions).newSharedFlags()
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a cluster of node processes on this machine",
		Long: "Run a cluster of node processes on loopback until SIGINT or SIGTERM. Run again on the same\n" +
			"--data-dir, it serves the same data; a larger --nodes adds nodes.\n" + environmentHelp,
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, variable := range listUnknownVariables(command.Root()) {
				fmt.Fprintf(command.ErrOrStderr(), "Ignoring the variable %s, which names no flag.\n", variable)
			}
			sharedFlags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					options.NodeFlags = append(options.NodeFlags, "--"+flag.Name+"="+flag.Value.String())
				}
			})
			if !command.Flags().Changed("shards") {
				options.ShardCount = localShardsPerNode * max(options.nodeCount, plan.ReplicationFactor)
			}
			if err := options.completeConfig(command.ErrOrStderr()); err != nil {
				return err
			}
			return runCluster(cancelOnSignal(command.Context()), options.Config, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.nodeCount, "nodes", 3, "number of nodes")
	flags.StringVar(&options.Directory, "data-dir", "gitfleet-data", "directory for the nodes' data and logs, the secret and cluster.json")
	flags.IntVar(&options.port, "port", 8400, "node i serves clients on port+i and other nodes on port+nodes+i")
	flags.IntVar(&options.ShardCount, "shards", 0, "data shards of a new cluster; 0 selects the default of init (default 16 a node, at least 48)")
	flags.AddFlagSet(sharedFlags)
	return command
}

func (o *clusterOptions) completeConfig(warnings io.Writer) (err error) {
	if o.nodeCount < 1 {
		return fmt.Errorf("--nodes is %d, expected at least 1", o.nodeCount)
	}
	if existingCount := localcluster.CountNodes(o.Directory); existingCount > o.nodeCount {
		fmt.Fprintf(warnings, "Starting %d nodes instead of %d, because %s holds the data of %[1]d.\n", existingCount, o.nodeCount, o.Directory)
		o.nodeCount = existingCount
	}
	if o.port < 1 || o.nodeCount > (math.MaxUint16+1-o.port)/2 {
		return fmt.Errorf("--port is %d, but %d nodes need two consecutive ports each between 1 and %d", o.port, o.nodeCount, math.MaxUint16)
	}
	for i := range o.nodeCount {
		o.Ports = append(o.Ports, localcluster.Ports{HTTP: o.port + i, Peer: o.port + o.nodeCount + i})
	}
	o.ShardCount = cmp.Or(o.ShardCount, placement.DefaultShardCount)
	o.Executable, err = os.Executable()
	return err
}

func runCluster(ctx context.Context, config localcluster.Config, output, warnings io.Writer) error {
	cluster, err := localcluster.Open(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if cluster.CgroupError != nil {
		fmt.Fprintf(warnings, "No memory cgroup is writable, so workers run on byte budgets without the kernel's 128 MB limit: %v\n", cluster.CgroupError)
	}
	startContext, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	if err := cluster.Start(startContext); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	first, last := cluster.Nodes[0], cluster.Nodes[len(cluster.Nodes)-1]
	fmt.Fprintf(output, "The cluster is ready. Press Ctrl-C to stop it.\n  nodes:   %d, at %s to %s\n  status:  %s/status/\n  details: %s\n",
		len(cluster.Nodes), first.URL, last.URL, first.URL, cluster.GetManifestPath())
	scheme, address, _ := strings.Cut(first.URL, "://")
	fmt.Fprintf(output, exampleFormat, first.URL, cluster.AdminToken, scheme, address)
	for _, node := range cluster.Nodes {
		go func() {
			if err := node.WaitForExit(); ctx.Err() == nil {
				fmt.Fprintf(warnings, "Node %s has exited and is not restarted (error: %v); see %s\n", node.ID, err, node.LogPath)
			}
		}()
	}
	<-ctx.Done()
	return nil
}
