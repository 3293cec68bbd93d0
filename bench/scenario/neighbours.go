package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/deployment"
	"gitfleet/bench/neighbour"
	"gitfleet/bench/report"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/support/wait"
)

const (
	// maxSlowdown is the largest acceptable ratio of the main job's p99 beside a tenant to that without it.
	maxSlowdown = 2
	// saturatingClientCount is the closed loop that finds the peak.
	saturatingClientCount = 128
	neighbourRowFormat    = "%-20s %6v %8v %8v %6v %7v %6v | %7v %7v %7v %6v %8v\n"
)

// probeShapes are pushed to new repositories and cloned beside each tenant. Their packs have about
// 80 KB, 500 KB and 2.5 MB, so they need the resources that the small operations of a session do not.
var probeShapes = []workload.Shape{{FileCount: 48, CommitCount: 2}, {FileCount: 300, CommitCount: 2}, {FileCount: 1500, CommitCount: 2}}

// Neighbours runs sessions at a fraction of their peak throughput, alone and then beside each abusive tenant.
type Neighbours struct {
	Session
	Tenants []string
	// LoadFraction sets Session.Rate if that is 0.
	LoadFraction float64
	// Scale is neighbour.Config.Scale.
	Scale                  float64
	UsesSeparateNamespaces bool
	output                 io.Writer
}

// SetOutput implements SelfReporting.
func (s *Neighbours) SetOutput(output io.Writer) { s.output = output }

// neighbourResult describes the main job and one tenant.
type neighbourResult struct {
	isolated, contended, probed *report.Report
	slowestProbe                time.Duration
	deathCount                  int
	progress                    neighbour.Progress
}

// Execute implements Scenario.
func (s *Neighbours) Execute(ctx context.Context, run *Run) error {
	for _, name := range s.Tenants {
		if _, err := neighbour.FindTenant(name); err != nil {
			return err
		}
	}
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		measure := func(ctx context.Context, label string, load Load) (*report.Report, error) {
			run.startNextReport(label)
			err := run.applyLoad(ctx, load, func(_ int, start time.Time) error { return sessions.runStep(run, start) })
			return run.Recorder.GetReport(), err
		}
		// This also runs with a given rate, or the first tenant would be compared with the sessions' cold start.
		peak, err := measure(ctx, "at its peak", Load{Warmup: load.Warmup, Duration: load.Duration, ClientCount: min(saturatingClientCount, load.ClientCount)})
		if err != nil {
			return err
		}
		load.Rate = cmp.Or(load.Rate, s.LoadFraction*peak.GetThroughput())
		fmt.Fprintf(s.output, "main job at %.0f of %.0f operations/s on %s\n", load.Rate, peak.GetThroughput(), peak.Target)
		fmt.Fprintf(s.output, neighbourRowFormat, "tenant", "failed", "p99 ms", "alone ms", "ratio", "probe s", "deaths", "done", "MB", "refused", "failed", "refusal s")
		var missed []string
		for _, name := range s.Tenants {
			result, err := s.runTenant(ctx, run, name, load, measure)
			if err != nil {
				return err
			}
			if !s.printResult(name, result) {
				missed = append(missed, name)
			}
		}
		fmt.Fprintf(s.output, "%d of %d tenants left the main job without a failure, a dead worker or a p99 above %dx; the others: %v\n",
			len(s.Tenants)-len(missed), len(s.Tenants), maxSlowdown, missed)
		run.startNextReport("final checks")
		return nil
	})
}

// measureFunc runs the sessions under a new report.
type measureFunc func(ctx context.Context, label string, load Load) (*report.Report, error)

func (s *Neighbours) runTenant(ctx context.Context, run *Run, name string, load Load, measure measureFunc) (result neighbourResult, err error) {
	config := neighbour.Config{
		Tenant: name, Namespace: run.namespace, AdminToken: run.Deployment.AdminToken, CertificateFile: run.CertificateFile,
		Seed: rand.Uint64(), Scale: s.Scale,
	}
	if s.UsesSeparateNamespaces {
		config.Namespace += "-tenant"
	}
	for _, node := range run.Deployment.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	run.waitUntilIdle(ctx, load.Warmup/4)
	if result.isolated, err = measure(ctx, "before "+name, load); err != nil {
		return result, err
	}
	deathCount := run.countWorkerDeaths()
	tenant, err := neighbour.StartProcess(ctx, config)
	if err != nil {
		return result, err
	}
	defer func() {
		var stopErr error
		result.progress, stopErr = tenant.Stop()
		result.deathCount, err = run.countWorkerDeaths()-deathCount, errors.Join(err, stopErr)
	}()
	// The clients start with the measured window, so that their first requests count.
	var startErr error
	background := run.Background
	defer func() { run.Background = background }()
	run.Background = []func(context.Context){func(context.Context) { startErr = tenant.StartClients() }}
	result.contended, err = measure(ctx, "beside "+name, load)
	if err != nil || startErr != nil {
		return result, errors.Join(err, startErr)
	}
	// The probes have a window of their own, so that they do not raise the p99 that is compared.
	probing, endProbing := context.WithCancel(ctx)
	defer endProbing()
	var probes errgroup.Group
	run.Background = []func(context.Context){func(context.Context) {
		defer endProbing()
		for index, shape := range probeShapes {
			probes.Go(func() error { return run.runProbe(ctx, run.formatName("probe-%s-%d", name, index), shape) })
		}
		start := time.Now()
		_ = probes.Wait() // The report has the failures.
		result.slowestProbe = time.Since(start)
	}}
	load.Warmup, load.Duration = 0, unboundedDuration
	result.probed, _ = measure(probing, "with probes beside "+name, load) // It ends by cancellation.
	return result, ctx.Err()
}

// waitUntilIdle lets the servers finish the work of the last tenant, which would raise the p99 that the next is compared with.
func (r *Run) waitUntilIdle(ctx context.Context, samplePeriod time.Duration) {
	const maxSampleCount, maxIdleCores = 60, 0.2
	for count := 0; count < maxSampleCount && samplePeriod > 0; count++ {
		meter := r.Deployment.NewCPUMeter()
		wait.Sleep(ctx, samplePeriod)
		used := meter.Update()
		isBusy := slices.ContainsFunc(r.Deployment.Nodes, func(node *deployment.Node) bool {
			return used[node.ID].Seconds() > maxIdleCores*samplePeriod.Seconds() || r.Deployment.SumMetrics(node, `gitfleet_elastic_queued{resource="cpu"}`) > 0
		})
		if !isBusy {
			return
		}
	}
}

// runProbe pushes a new repository, forks it and clones the fork.
func (r *Run) runProbe(ctx context.Context, name string, shape workload.Shape) error {
	baseline := workload.NewBaseline(rand.Uint64(), shape)
	if _, err := r.createBaseline(ctx, name, baseline); err != nil {
		return err
	}
	fork, err := r.forkWithRetries(ctx, name, name+"-fork")
	if err != nil {
		return err
	}
	ref := ownedRef{repository: fork, name: mainRef, acknowledged: baseline.GetTip()}
	err = r.cloneRepository(cloneRequest{source: fork, kind: verify.ShallowClone, forkStart: time.Now(), checkRefs: ref.checkRefs}, time.Now())
	return errors.Join(err, r.cleanUpRepository(ctx, fork.name), r.cleanUpRepository(ctx, name))
}

// countWorkerDeaths includes exclusive workers, but not those that a node has stopped.
func (r *Run) countWorkerDeaths() (count int) {
	for _, node := range r.Deployment.Nodes {
		count += int(r.Deployment.SumMetrics(node, "gitfleet_worker_crashes_total"))
	}
	return count
}

// printResult reports whether the main job was isolated from the tenant.
func (s *Neighbours) printResult(name string, result neighbourResult) (isIsolated bool) {
	var failedCount int64
	var examples []report.Request
	for _, window := range []*report.Report{result.contended, result.probed} {
		failedCount += window.RunOutcomes[report.Refused] + window.RunOutcomes[report.Failed] + window.RunOutcomes[report.Wrong]
		examples = append(append(examples, window.WrongAnswers...), window.Errors...)
	}
	isolated, contended := result.isolated.Total.Latency.GetQuantile(0.99).Seconds(), result.contended.Total.Latency.GetQuantile(0.99).Seconds()
	format, progress := func(value float64) string { return fmt.Sprintf("%.1f", value) }, result.progress
	fmt.Fprintf(s.output, neighbourRowFormat, name, failedCount, format(1000*contended), format(1000*isolated), format(contended/isolated),
		format(result.slowestProbe.Seconds()), result.deathCount, progress.CompletedCount, format(float64(progress.TransferredBytes)/1e6),
		progress.RefusedCount, progress.FailedCount, format(progress.SlowestRefusal.Seconds()))
	if len(examples) > 0 {
		fmt.Fprintf(s.output, "    main job: %s: %.200s\n", examples[0].Operation, examples[0].Error)
	}
	if progress.FirstFailure != "" {
		fmt.Fprintf(s.output, "    tenant: %.200s\n", progress.FirstFailure)
	}
	return failedCount == 0 && result.deathCount == 0 && contended <= maxSlowdown*isolated
}
