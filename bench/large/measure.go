// Package large pushes and clones large repositories with real git, verifies the
// clones, and measures the servers' time and memory.
package large

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
)

// Timing is the cost of one phase.
type Timing struct {
	Elapsed time.Duration
	// ServerCPU is the sum over all nodes and their child processes.
	ServerCPU time.Duration
}

// Result describes the pushes of one dataset and a clone of it.
type Result struct {
	Push, Clone Timing
	// NodeGrowthBytes is the largest increase of a node's resident set.
	NodeGrowthBytes int64
	// ChildBytes is the largest anonymous memory of one worker or git process.
	ChildBytes int64
	// CgroupPeakBytes includes reclaimable page cache. It is 0 for stock git.
	CgroupPeakBytes int64
	OOMKillCount    int
	Increments      []Increment
}

// TableHeader is the header of the rows that FormatRow returns.
const TableHeader = "| dataset | target | push s | push CPU s | clone s | clone CPU s | process MiB | cgroup peak MiB | OOM kills | node growth MiB |\n" +
	"|---|---|--:|--:|--:|--:|--:|--:|--:|--:|"

// FormatRow returns the result as a row of a Markdown table.
func (r *Result) FormatRow(datasetName, targetName string) string {
	return fmt.Sprintf("| %s | %s | %.1f | %.1f | %.1f | %.2f | %d | %d | %d | %d |", datasetName, targetName,
		r.Push.Elapsed.Seconds(), r.Push.ServerCPU.Seconds(), r.Clone.Elapsed.Seconds(), r.Clone.ServerCPU.Seconds(),
		r.ChildBytes>>20, r.CgroupPeakBytes>>20, r.OOMKillCount, r.NodeGrowthBytes>>20)
}

// Run is one measurement on a new, resolved, local deployment.
type Run struct {
	Deployment *deployment.Deployment
	// SourceDirectory is the bare repository to push.
	SourceDirectory string
	// CloneDirectory is an absolute path that Measure creates and removes.
	CloneDirectory string
	// PushCount is the number of repositories that receive the source at the same time.
	PushCount int
	// FetchDistances selects the measurement of Result.Increments, unless it is empty.
	FetchDistances []int
}

// Measure pushes every ref and clones the first repository through another node.
// It fails unless the clone has the refs of the source and passes git fsck.
func (r Run) Measure(ctx context.Context) (*Result, error) {
	defer os.RemoveAll(r.CloneDirectory)
	for number := range r.PushCount {
		api := gitclient.API{Endpoint: r.Deployment.Nodes[0].Endpoint, Token: r.Deployment.AdminToken}
		if _, err := api.CreateRepository(formatName(number)); err != nil {
			return nil, err
		}
	}
	memory := newMemorySampler(r.Deployment)
	samplingCtx, stopSampling := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	sampling.Go(func() { memory.sampleUntilDone(samplingCtx) })
	var result Result
	err := r.timePhase(&result.Push, r.pushSource)
	if err == nil {
		err = r.timePhase(&result.Clone, r.cloneRepository)
	}
	stopSampling()
	sampling.Wait()
	if err != nil {
		return nil, err
	}
	result.NodeGrowthBytes, result.ChildBytes = memory.nodeGrowthBytes, memory.childBytes
	for _, node := range r.Deployment.Nodes {
		result.CgroupPeakBytes = max(result.CgroupPeakBytes, int64(r.Deployment.SumMetrics(node, "gitfleet_worker_peak_bytes")))
		result.OOMKillCount += int(r.Deployment.SumMetrics(node, "gitfleet_worker_oom_kills_total"))
	}
	if err = r.verifyClone(); err == nil && len(r.FetchDistances) > 0 {
		result.Increments, err = r.measureIncrements()
	}
	return &result, err
}

func (r Run) timePhase(timing *Timing, runPhase func() error) error {
	meter, start := r.Deployment.NewCPUMeter(), time.Now()
	err := runPhase()
	timing.Elapsed += time.Since(start)
	for _, used := range meter.Update() {
		timing.ServerCPU += used
	}
	return err
}

func formatName(number int) string { return fmt.Sprint("large/repository", number) }

func (r Run) formatRemote(repositoryNumber, nodeNumber int) string {
	return r.Deployment.Nodes[nodeNumber%len(r.Deployment.Nodes)].FormatRemote(formatName(repositoryNumber), r.Deployment.AdminToken)
}

func (r Run) pushSource() error {
	var pushes errgroup.Group
	for number := range r.PushCount {
		pushes.Go(func() error {
			_, err := stockgit.Run(r.SourceDirectory, nil, "push", "--quiet", "--mirror", r.formatRemote(number, number))
			return err
		})
	}
	return pushes.Wait()
}

func (r Run) cloneRepository() error {
	_, err := stockgit.Run("", nil, "clone", "--quiet", "--mirror", r.formatRemote(0, 1), r.CloneDirectory)
	return err
}

func (r Run) verifyClone() error {
	expected, sourceErr := stockgit.Run(r.SourceDirectory, nil, "show-ref", "--dereference")
	actual, cloneErr := stockgit.Run(r.CloneDirectory, nil, "show-ref", "--dereference")
	if err := errors.Join(sourceErr, cloneErr); err != nil {
		return err
	}
	if actual != expected {
		return errors.New("the refs of the clone differ from those of the source")
	}
	_, err := stockgit.Run(r.CloneDirectory, nil, "fsck", "--full", "--strict")
	return err
}
