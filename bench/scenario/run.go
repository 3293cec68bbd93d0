// Package scenario defines the benchmarks. Each uses only the public interface and checks every answer.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/report"
	"gitfleet/bench/verify"
	"gitfleet/internal/support/threads"
)

const (
	mainRef = "refs/heads/main"
	// cpuSamplePeriod bounds the CPU time that is missed when a node dies.
	cpuSamplePeriod = 2 * time.Second
	// cpuSamplePeriodPerNode lengthens the period on a large cluster, whose many generators each scrape every node.
	cpuSamplePeriodPerNode = 200 * time.Millisecond
)

// Scenario is a benchmark with its parameters.
type Scenario interface {
	// Execute returns an error if it could not finish. The outcomes of requests go to run's report.
	Execute(ctx context.Context, run *Run) error
}

// SelfReporting is a Scenario that prints a summary of its many reports, which are not printed.
type SelfReporting interface {
	SetOutput(io.Writer)
}

// Run is the environment of one execution of a scenario.
type Run struct {
	Deployment *deployment.Deployment
	// Proxies, unless it is nil, carries every measured request.
	Proxies  *deployment.Proxies
	Recorder *report.Recorder
	// Seed determines all content.
	Seed  uint64
	Start Start
	// CertificateFile holds the certificate authorities for real git, or is empty.
	CertificateFile string
	// SkipCleanup leaves the repositories on a deployment that is about to be discarded.
	SkipCleanup bool
	// Background tasks start with the measured window, and their context ends with it.
	Background []func(context.Context)

	namespace   string
	labelPrefix string
	// isAuxiliary keeps every request out of the totals and the timeline.
	isAuxiliary    bool
	clones         *verify.CloneChecker
	earlierReports []*report.Report
	// separated selects the requests that are reported in rows of their own, outside the totals.
	separated ownedShards
	// observeRequest, unless it is nil, also receives each finished request.
	observeRequest func(*report.Request)
}

// Execute runs scenario in a new namespace. It fails if any answer was wrong.
func (r *Run) Execute(ctx context.Context, scenario Scenario) error {
	r.namespace, r.clones = fmt.Sprintf("bench-%08x", rand.Uint32()), verify.NewCloneChecker()
	err := scenario.Execute(ctx, r)
	verification := r.beginAttempt("clone verification", r.namespace, time.Now())
	_ = verification.recordResult(r.clones.Wait()) // Only a wrong answer fails the run.
	for _, result := range r.ListReports() {
		if count := result.RunOutcomes[report.Wrong]; count > 0 {
			err = errors.Join(err, verify.Errorf("%d in this run", count))
		}
	}
	return err
}

// ListReports returns a report for each measured window. No request may be running.
func (r *Run) ListReports() []*report.Report {
	return append(slices.Clip(r.earlierReports), r.Recorder.GetReport())
}

// startNextReport lets a scenario measure another window, which starts at once. No request may be running.
func (r *Run) startNextReport(label string) {
	previous := r.Recorder.GetReport()
	r.earlierReports = append(r.earlierReports, previous)
	r.Recorder, r.Start = report.NewRecorder(r.earlierReports[0].Scenario+" "+label, previous.Target), Start{}
}

func (r *Run) formatName(format string, arguments ...any) string {
	return r.namespace + "/" + fmt.Sprintf(format, arguments...)
}

// measureWindow runs load as the measured window.
func (r *Run) measureWindow(load func() error) error {
	readKernelThreadCPU := deployment.MeasureKernelThreads()
	meter, generatorCPU := r.Deployment.NewCPUMeter(), threads.ReadCPUTime(os.Getpid())
	if r.Proxies != nil {
		proxyMeter := r.Proxies.NewCPUMeter()
		defer func() { r.Recorder.SetProxyCPU(proxyMeter.Sum()) }()
	}
	r.Recorder.BeginWindow(time.Now())
	result := make(chan error)
	go func() { result <- r.runWithBackground(load) }()
	for {
		select {
		case <-time.After(max(cpuSamplePeriod, time.Duration(len(r.Deployment.Nodes))*cpuSamplePeriodPerNode)):
			meter.Update()
		case err := <-result:
			r.Recorder.EndWindow(time.Now(), meter.Update(), threads.ReadCPUTime(os.Getpid())-generatorCPU)
			r.Recorder.SetKernelThreadCPU(readKernelThreadCPU())
			return err
		}
	}
}

func (r *Run) runWithBackground(load func() error) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, task := range r.Background {
		tasks.Go(func() { task(ctx) })
	}
	return load()
}

// attempt is one request through a random node.
type attempt struct {
	report.Request
	run  *Run
	node *deployment.Node
}

// beginAttempt measures latency from start, which in an open loop is the scheduled time.
func (r *Run) beginAttempt(operation, repository string, start time.Time) attempt {
	node := r.Deployment.PickNode()
	if r.Proxies != nil {
		node = r.Proxies.FindProxy(repository)
	}
	return attempt{report.Request{Operation: r.labelPrefix + operation, Node: node.ID, Repository: repository, Start: start, IsAuxiliary: r.isAuxiliary}, r, node}
}

func (a *attempt) getRemote(token string) gitclient.Remote {
	return gitclient.Remote{Endpoint: a.node.Endpoint, Name: a.Repository, Token: token}
}

// getAPI returns a client whose idempotency key is the same for every retry. No name is used twice.
func (a *attempt) getAPI() gitclient.API {
	return gitclient.API{Endpoint: a.node.Endpoint, Token: a.run.Deployment.AdminToken, IdempotencyKey: a.Operation + ":" + a.Repository}
}

// stopTimer excludes the time that verification takes from the latency.
func (a *attempt) stopTimer() { a.Latency = time.Since(a.Start) }

// recordResult records the attempt and returns err.
func (a *attempt) recordResult(err error) error {
	if a.Latency == 0 {
		a.stopTimer()
	}
	if a.Outcome = classifyError(err); err != nil {
		a.Error = err.Error()
	}
	if network, ok := errors.AsType[*net.OpError](err); ok && network.Op == "dial" {
		a.node.Exclude()
	}
	if separated := &a.run.separated; separated.hasRepository(a.Repository) {
		a.Operation, a.IsAuxiliary = separated.node+": "+a.Operation, true
	}
	if a.run.observeRequest != nil {
		a.run.observeRequest(&a.Request)
	}
	a.run.Recorder.AddRequest(a.Request)
	return err
}

// classifyError relies on scenarios sending only valid requests, so that any 4xx status
// other than a refusal or a timeout is wrong.
func classifyError(err error) report.Outcome {
	switch status := gitclient.GetStatus(err); {
	case err == nil:
		return report.Completed
	case gitclient.IsRefusal(err):
		return report.Refused
	case errors.Is(err, verify.ErrWrongAnswer), errors.Is(err, gitclient.ErrProtocol), status/100 == 4 && status != http.StatusRequestTimeout:
		return report.Wrong
	}
	return report.Failed
}
