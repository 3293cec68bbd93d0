package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/deployment"
	"gitfleet/bench/report"
	"gitfleet/bench/scenario"
)

// runner runs one scenario on each selected target and prints the results.
type runner struct {
	name     string
	scenario scenario.Scenario
	output   io.Writer
	reports  []*report.Report

	launcher        launcher
	clusterFile     string
	urls            []string
	certificateFile string
	timeout         time.Duration
	seed            uint64
	startAt         int64
	startFile       string
	echoPort        int
	jsonPath        string
	printsTimeline  bool
	proxies         deployment.ProxyConfig

	isPostQuantum, poolsConnections, checksReadiness bool
}

const tokenVariable = "GITFLEET_TOKEN"

func newScenarioCommand(name, summary string, s scenario.Scenario, addScenarioFlags func(*pflag.FlagSet)) *cobra.Command {
	r := &runner{name: name, scenario: s}
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		r.output = command.OutOrStdout()
		return r.runAll(command.Context())
	}
	flags := command.Flags()
	flags.SortFlags = false
	addScenarioFlags(flags)
	r.launcher.addFlags(flags)
	flags.StringVar(&r.clusterFile, "cluster", "", "use the running local cluster that this cluster.json describes")
	flags.StringSliceVar(&r.urls, "urls", nil, "use the running cluster with these node URLs and the admin token in $"+tokenVariable)
	flags.StringVar(&r.certificateFile, "ca-file", "", "absolute path of the certificate authorities of a running cluster")
	flags.StringVar(&r.proxies.Program, "proxy-program", "", "reach a running cluster through proxies of this gitfleet binary, started on this machine")
	addCountFlag(flags, &r.proxies.Count, "proxies", 8, "proxies of a +proxy target or of --proxy-program; each repository uses one")
	addCountFlag(flags, &r.proxies.FirstPort, "proxy-port", 8700, "port of the first proxy")
	flags.BoolVar(&r.proxies.HasPackCache, "proxy-cache", true, "give each proxy a pack cache in $TMPDIR, as its systemd unit does")
	flags.DurationVar(&r.timeout, "timeout", 2*time.Minute, "timeout of one operation")
	flags.BoolVar(&r.isPostQuantum, "post-quantum", false, "negotiate X25519MLKEM768 instead of X25519")
	flags.BoolVar(&r.poolsConnections, "pool-connections", false, "reuse connections between operations, as a proxy does")
	flags.BoolVar(&r.checksReadiness, "check-readiness", false, "avoid unready nodes, as a load balancer does")
	flags.Uint64Var(&r.seed, "seed", 0, "seed of all content (default: random)")
	flags.Int64Var(&r.startAt, "start-at", 0, "Unix time at which load starts, for runs from several machines")
	flags.StringVar(&r.startFile, "start-file", "", "instead of --start-at: create this file after the setup, and start at the Unix time that is then written to it")
	flags.IntVar(&r.echoPort, "echo-port", 0, "also time eight bare round trips to the echo command on this port of the nodes' machines")
	flags.StringVar(&r.jsonPath, "json", "", "write the full results to this file")
	flags.BoolVar(&r.printsTimeline, "timeline", false, "print a row for each second")
	command.MarkFlagsMutuallyExclusive("cluster", "urls", "targets")
	return command
}

func (r *runner) runAll(ctx context.Context) error {
	if r.seed == 0 {
		r.seed = rand.Uint64()
	}
	fmt.Fprintf(r.output, "seed %d\n", r.seed)
	if summarizer, ok := r.scenario.(scenario.SelfReporting); ok {
		summarizer.SetOutput(r.output)
		r.output = io.Discard
	}
	err := r.runTargets(ctx)
	if err == nil && len(r.reports) > 1 {
		report.PrintComparison(r.output, r.reports)
	}
	if r.jsonPath != "" {
		err = errors.Join(err, report.WriteFile(r.jsonPath, r.reports))
	}
	return err
}

func (r *runner) runTargets(ctx context.Context) (err error) {
	running := target{name: "cluster", certificateFile: r.certificateFile, proxyProgram: r.proxies.Program}
	switch token := os.Getenv(tokenVariable); {
	case r.clusterFile != "":
		running.deployment, err = deployment.ReadClusterFile(r.clusterFile)
	case len(r.urls) == 0:
		return r.launcher.launchTargets(ctx, r.runTarget)
	case token == "":
		err = fmt.Errorf("--urls needs the admin token in $%s", tokenVariable)
	default:
		running.deployment = deployment.NewRemote(r.urls, token)
	}
	if err != nil {
		return err
	}
	return r.runTarget(ctx, running)
}

func (r *runner) runTarget(ctx context.Context, t target) error {
	roots, err := deployment.ReadCertificates(t.certificateFile)
	if err != nil {
		return err
	}
	if err := t.deployment.Resolve(r.timeout, roots); err != nil {
		return err
	}
	for _, node := range t.deployment.Nodes {
		if r.isPostQuantum {
			node.Endpoint.UsePostQuantumKeyExchange()
		}
		if r.poolsConnections {
			node.Endpoint.PoolConnections()
		}
	}
	if r.checksReadiness {
		defer t.deployment.StartHealthChecks(ctx)()
	}
	run := scenario.Run{
		Deployment: t.deployment, Recorder: report.NewRecorder(r.name, t.name), Seed: r.seed,
		CertificateFile: t.certificateFile, SkipCleanup: t.isTemporary, Start: scenario.Start{File: r.startFile},
	}
	if config := r.proxies; t.proxyProgram != "" {
		config.Program, config.CertificateFile, config.Timeout = t.proxyProgram, t.certificateFile, r.timeout
		if run.Proxies, err = t.deployment.StartProxies(ctx, config); err != nil {
			return err
		}
		defer run.Proxies.Stop()
	}
	if r.startAt != 0 {
		run.Start.Time = time.Unix(r.startAt, 0)
	}
	if r.echoPort != 0 {
		run.AddRoundTripControl(r.echoPort)
	}
	err = run.Execute(ctx, r.scenario)
	for _, result := range run.ListReports() {
		r.reports = append(r.reports, result)
		printReport(r.output, result, r.printsTimeline)
	}
	return err
}

func printReport(output io.Writer, result *report.Report, printsTimeline bool) {
	if printsTimeline {
		result.PrintTimeline(output)
	}
	result.Print(output)
}
