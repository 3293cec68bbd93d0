package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/bench/scenario"
	"gitfleet/bench/soak"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/node/localcluster"
)

// minSoakNodeCount nodes keep a majority, and a copy of everything, when one of them fails.
const minSoakNodeCount = 3

type soakOptions struct {
	soak.Config
	nodeCount, port int
}

func newSoakCommand() *cobra.Command {
	var o soakOptions
	o.Session = scenario.Session{BaselineCount: 4, ZipfExponent: 0.99, FullClonePercent: 10}
	o.Expiry.BaselinePeriod = time.Minute
	command := &cobra.Command{Use: "soak", Short: "Sessions, expiring forks and random faults, with a time series of resource use", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		o.Output = command.OutOrStdout()
		if err := o.validate(); err != nil {
			return err
		}
		return o.runSoak(command.Context())
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&o.OutputDirectory, "output-dir", "soak-output", "new directory for the results and the cluster's data, on a disk")
	flags.DurationVar(&o.Session.Duration, "duration", time.Hour, "length of the measured window")
	flags.Float64Var(&o.Session.Rate, "rate", 600, "Poisson arrivals of session operations a second")
	addCountFlag(flags, &o.Session.SessionCount, "sessions", 1000, "live sessions")
	addShapeFlags(flags, &o.Session.Shape)
	addCountFlag(flags, &o.Expiry.PairsPerBaseline, "expiring-pairs", 300, "forks, each with a fork of its own, that are left to expire each minute")
	flags.DurationVar(&o.Expiry.MaxTTL, "max-ttl", time.Minute, "longest TTL; the shortest is a quarter of it")
	flags.DurationVar(&o.FaultInterval, "fault-interval", 50*time.Second, "mean time from a recovery to the next fault")
	flags.DurationVar(&o.SampleInterval, "sample-interval", 10*time.Second, "time between samples")
	flags.StringVar(&o.Cluster.Executable, "binary", "", "gitfleet binary (default: built from this checkout)")
	addCountFlag(flags, &o.nodeCount, "nodes", 5, "nodes of the cluster")
	addCountFlag(flags, &o.port, "port", 8500, "first of two ports for each node")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the sessions and the faults (default: random)")
	return command
}

func (o *soakOptions) validate() error {
	switch {
	case o.nodeCount < minSoakNodeCount:
		return fmt.Errorf("--nodes is %d, expected at least %d", o.nodeCount, minSoakNodeCount)
	case o.Expiry.MaxTTL < time.Second:
		return fmt.Errorf("--max-ttl is %v, expected at least 1s", o.Expiry.MaxTTL)
	case o.SampleInterval < time.Second || o.SampleInterval > o.Session.Duration:
		return fmt.Errorf("--sample-interval is %v, expected at least 1s and at most --duration, %v", o.SampleInterval, o.Session.Duration)
	}
	return nil
}

func (o *soakOptions) runSoak(ctx context.Context) (err error) {
	if err := os.Mkdir(o.OutputDirectory, 0o755); err != nil {
		return fmt.Errorf("--output-dir: %w", err)
	}
	if o.Cluster.Executable == "" {
		if o.Cluster.Executable, err = buildGitfleet(ctx, o.OutputDirectory); err != nil {
			return err
		}
	}
	if o.Cluster.Executable, err = filepath.Abs(o.Cluster.Executable); err != nil {
		return err
	}
	o.Cluster.Directory, o.Cluster.ShardCount = filepath.Join(o.OutputDirectory, "cluster"), placement.DefaultShardCount
	for index := range o.nodeCount {
		o.Cluster.Ports = append(o.Cluster.Ports, localcluster.Ports{HTTP: o.port + index, Peer: o.port + o.nodeCount + index})
	}
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.Session.ClientCount, o.Expiry.Shape = o.Session.SessionCount, o.Session.Shape
	return soak.Run(ctx, o.Config)
}
