package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"gitfleet/bench/deployment"
)

// target is a running system under test.
type target struct {
	name       string
	deployment *deployment.Deployment
	// certificateFile holds the certificate authorities of its https URLs, or is empty.
	certificateFile string
	isTemporary     bool
	// proxyProgram is the gitfleet binary whose proxies the agents use, or is empty.
	proxyProgram string
}

// launcher starts targets on this machine, one at a time and each on an empty data directory.
type launcher struct {
	targets         []string
	repeatCount     int
	nodeCount       int
	port            int
	cpus            string
	pinsNodes       bool
	parentDirectory string
	// shardCount is the text of --cluster-shards.
	shardCount string
	// clusterFlags are further flags of `gitfleet cluster`.
	clusterFlags []string
	// directory is a temporary directory beneath parentDirectory.
	directory string
}

func (l *launcher) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&l.targets, "targets", []string{"gitfleet", "peer"},
		"what to start and measure in turn: gitfleet (built from this checkout), peer, or the path of a gitfleet binary; append +tls for client TLS, and then +proxy for proxies")
	addCountFlag(flags, &l.repeatCount, "repeats", 1, "rounds through --targets")
	l.addClusterFlags(flags)
}

func (l *launcher) addClusterFlags(flags *pflag.FlagSet) {
	addCountFlag(flags, &l.nodeCount, "nodes", 3, "nodes of a started cluster")
	flags.StringVar(&l.shardCount, "cluster-shards", "", "shards of a started cluster; 0 selects the default of gitfleet init (default: that of gitfleet cluster)")
	addCountFlag(flags, &l.port, "port", 8500, "first port of a started target")
	flags.StringVar(&l.cpus, "server-cpus", "", "pin a started target to these CPUs, such as 0-7")
	flags.BoolVar(&l.pinsNodes, "pin-nodes", false, "give each node of a started cluster its own part of the servers' CPUs")
	flags.StringVar(&l.parentDirectory, "data-dir", "", "directory for the temporary data of started targets (default: $TMPDIR)")
}

func (l *launcher) launchTargets(ctx context.Context, measure func(context.Context, target) error) (err error) {
	if l.directory, err = os.MkdirTemp(l.parentDirectory, "bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.directory)
	if l.directory, err = filepath.Abs(l.directory); err != nil {
		return err
	}
	for range l.repeatCount {
		for _, name := range l.targets {
			if err := l.launchTarget(ctx, name, measure); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (l *launcher) launchTarget(ctx context.Context, name string, measure func(context.Context, target) error) error {
	program, usesProxies := strings.CutSuffix(name, "+proxy")
	program, usesTLS := strings.CutSuffix(program, "+tls")
	commandLine, err := l.buildCommandLine(ctx, program)
	if err != nil {
		return err
	}
	commandLine = append(commandLine, "--port", strconv.Itoa(l.port))
	var certificateFile string
	if usesTLS {
		certificateFile = filepath.Join(l.directory, "certificate.pem")
		if err := deployment.WriteCertificate(certificateFile); err != nil {
			return err
		}
		commandLine = append(commandLine, "--tls-certificate", certificateFile, "--tls-key", certificateFile)
	}
	dataDirectory := filepath.Join(l.directory, "data")
	defer os.RemoveAll(dataDirectory)
	process, err := deployment.Start(ctx, commandLine, dataDirectory, l.cpus)
	if err != nil {
		return err
	}
	defer process.Stop()
	if l.pinsNodes {
		if err := process.PinNodes(); err != nil {
			return err
		}
	}
	started := target{name: name, deployment: process.Deployment, certificateFile: certificateFile, isTemporary: true}
	if usesProxies {
		started.proxyProgram = commandLine[0]
	}
	if err := measure(ctx, started); err != nil {
		return fmt.Errorf("%w\nend of the servers' output:\n%s", err, process.ReadLogTail())
	}
	return nil
}

func (l *launcher) buildCommandLine(ctx context.Context, program string) ([]string, error) {
	switch program {
	case "peer":
		self, err := os.Executable()
		return []string{self, "peer"}, err
	case "gitfleet":
		var err error
		if program, err = buildGitfleet(ctx, l.directory); err != nil {
			return nil, err
		}
	}
	commandLine := []string{program, "cluster", "--nodes", strconv.Itoa(l.nodeCount)}
	if l.shardCount != "" {
		commandLine = append(commandLine, "--shards", l.shardCount)
	}
	return append(commandLine, l.clusterFlags...), nil
}

// buildGitfleet builds this checkout into directory and returns the path of the binary.
func buildGitfleet(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "gitfleet")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "gitfleet/cmd/gitfleet").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}
