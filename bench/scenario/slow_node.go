package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/deployment"
	"gitfleet/bench/report"
	"gitfleet/internal/support/wait"
)

// SlowNode is the main job in one open loop, during part of which some nodes lose most of their CPU time.
type SlowNode struct {
	Session
	// LoadFraction is the rate relative to that of a closed loop, which runs first unless Rate is set.
	LoadFraction float64
	SlowCount    int
	// Speed is the fraction of its CPUs that a slow node keeps.
	Speed float64
	// The slow phase lasts Duration, and follows the healthy one and the onset.
	HealthyDuration, OnsetDuration, RecoveryDuration time.Duration

	output io.Writer
}

// slowNodePhase has the requests that were scheduled before end and after the previous phase.
type slowNodePhase struct {
	name   string
	isSlow bool
	end    time.Time
	// other and slowed are the requests through the gateways that are never slow, and through the rest.
	other, slowed report.Series
	// counters are the increases of slowNodeCounters on all nodes.
	counters [len(slowNodeCounters)]float64
}

var slowNodeCounters = [...]string{"gitfleet_raft_elections_won_total", "gitfleet_raft_demotions_total", "gitfleet_actor_activations_total", `gitfleet_router_retries_total{code="witness"}`}

// SetOutput implements SelfReporting.
func (s *SlowNode) SetOutput(output io.Writer) { s.output = output }

// Execute implements Scenario.
func (s *SlowNode) Execute(ctx context.Context, run *Run) error {
	nodes := run.Deployment.Nodes
	if s.SlowCount > len(nodes) || nodes[0].PID <= 1 || s.Speed <= 0 || s.Speed > 1 {
		return fmt.Errorf("expected at least %d nodes on this machine, and a speed above 0 and up to 1", s.SlowCount)
	}
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		step := func(_ int, start time.Time) error { return sessions.runStep(run, start) }
		if load.Rate == 0 {
			if err := run.applyLoad(ctx, Load{Warmup: load.Warmup, Duration: s.HealthyDuration, ClientCount: min(load.ClientCount, 2*maxSetupClients)}, step); err != nil {
				return err
			}
			load.Rate = s.LoadFraction * run.Recorder.GetReport().GetThroughput()
			run.startNextReport("with slow nodes")
		}
		return s.measurePhases(ctx, run, load, step, nodes[len(nodes)-s.SlowCount:])
	})
}

func (s *SlowNode) measurePhases(ctx context.Context, run *Run, load Load, step stepFunc, slowNodes []*deployment.Node) error {
	start := time.Now().Add(load.Warmup)
	phases, end := []*slowNodePhase{{name: "healthy"}, {name: "onset", isSlow: true}, {name: "slow", isSlow: true}, {name: "recovery"}}, start
	for index, duration := range []time.Duration{s.HealthyDuration, s.OnsetDuration, s.Duration, s.RecoveryDuration} {
		end = end.Add(duration)
		phases[index].end, phases[index].other, phases[index].slowed = end, *report.NewSeries(), *report.NewSeries()
	}
	var mutex sync.Mutex
	run.observeRequest = func(request *report.Request) {
		index := slices.IndexFunc(phases, func(phase *slowNodePhase) bool { return request.Start.Before(phase.end) })
		if index < 0 || request.Start.Before(start) || request.IsAuxiliary {
			return
		}
		series := &phases[index].other
		if slices.ContainsFunc(slowNodes, func(node *deployment.Node) bool { return node.ID == request.Node }) {
			series = &phases[index].slowed
		}
		mutex.Lock()
		defer mutex.Unlock()
		series.AddRequest(request)
	}
	var tasks errgroup.Group
	tasks.Go(func() error { return s.withholdCPUs(ctx, slowNodes, phases[0].end, phases[2].end) })
	tasks.Go(func() error { return readPhaseCounters(ctx, run.Deployment, start, phases) })
	load.Duration = end.Sub(start)
	err := errors.Join(run.applyLoad(ctx, load, step), tasks.Wait())
	run.observeRequest = nil
	s.printPhases(load.Rate, phases, run.Recorder.GetReport())
	return err
}

func (s *SlowNode) withholdCPUs(ctx context.Context, nodes []*deployment.Node, start, end time.Time) error {
	if s.Speed == 1 || !wait.Sleep(ctx, time.Until(start)) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	var tasks errgroup.Group
	for _, node := range nodes {
		tasks.Go(func() error { return node.WithholdCPUs(ctx, s.Speed) })
	}
	return tasks.Wait()
}

// readPhaseCounters attributes the counts of a node that does not answer to the next phase after which it does.
func readPhaseCounters(ctx context.Context, d *deployment.Deployment, start time.Time, phases []*slowNodePhase) error {
	readings := make([][len(slowNodeCounters)]float64, len(d.Nodes))
	for _, phase := range slices.Concat([]*slowNodePhase{{end: start}}, phases) {
		if err := sleepUntil(ctx, phase.end); err != nil {
			return err
		}
		for nodeIndex, node := range d.Nodes {
			metrics := d.ReadMetrics(node)
			for index, name := range slowNodeCounters {
				increase := max(metrics[name]-readings[nodeIndex][index], 0)
				phase.counters[index] += increase
				readings[nodeIndex][index] += increase
			}
		}
	}
	return nil
}

func (s *SlowNode) printPhases(rate float64, phases []*slowNodePhase, result *report.Report) {
	fmt.Fprintf(s.output, "%s: %.0f operations/s offered; %d slow at speed %.2f\n", result.Target, rate, s.SlowCount, s.Speed)
	table := tabwriter.NewWriter(s.output, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "phase\tgateways\tcompleted\trefused\tfailed\tp50 ms\tp99 ms\telections, demotions, activations, repeated reads")
	for _, phase := range phases {
		all := report.NewSeries()
		all.Merge(&phase.other)
		all.Merge(&phase.slowed)
		printRow := func(gateways string, series *report.Series, counters string) {
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%.1f\t%.1f\t%s\n", phase.name, gateways, series.Outcomes[report.Completed], series.Outcomes[report.Refused],
				series.Outcomes[report.Failed], series.Latency.GetQuantile(0.5).Seconds()*1e3, series.Latency.GetQuantile(0.99).Seconds()*1e3, counters)
		}
		printRow("all", all, fmt.Sprintf("%.0f", phase.counters))
		if phase.isSlow {
			printRow("healthy", &phase.other, "")
			printRow("slow", &phase.slowed, "")
		}
	}
	table.Flush()
	fmt.Fprintf(s.output, "server CPU: %.0f us/operation\n", result.SumServerCores()/result.GetThroughput()*1e6)
}
