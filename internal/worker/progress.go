package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	pingInterval = 2 * wait.IdlePeriod
	// While a ping is unanswered, the worker's threads are sampled every sampleInterval. A worker
	// that uses a core, or waits for a core or its node, is not hung until it has been silent for maxBusyTime.
	sampleInterval = 250 * time.Millisecond
	maxBusyTime    = time.Minute
	// maxStoppedTime applies after a stop signal, and maxBlockedTime to every other wait.
	maxStoppedTime = 500 * time.Millisecond
	maxBlockedTime = 2 * time.Second
	// A worker that hangs within maxBlockedTime+failureGap of its start is a failed replacement.
	// A series of these ends after failureGap.
	failureGap = 2 * time.Second
)

// watchProgress kills p if it hangs, and returns when p has exited or has been stopped.
func (s *supervisor) watchProgress(p *process) {
	start := time.Now()
	for {
		unanswered, endPing := context.WithCancel(context.Background())
		go func() {
			defer endPing()
			if answer, err := pingMethod.Call(unanswered, p.conn, &actorapi.Empty{}); err == nil { // An error is an answer too.
				p.recordFileHealth(answer)
			}
		}()
		if p.waitForHang(unanswered) {
			break
		}
		select {
		case <-time.After(wait.GetAlignedDelay(pingInterval)):
		case <-p.conn.Done():
			return
		}
	}
	p.stop()
	hangCount.Inc()
	if time.Since(start) < maxBlockedTime+failureGap {
		s.failures.recordFailure(start)
	}
	go slog.Warn("killed a worker that made no progress", "pid", p.getPID()) // The log may be on a disk that hangs.
	// A process that is blocked in the kernel outlives SIGKILL, and its slot stays empty.
	for sampler := (threadSampler{pid: p.getPID()}); ; p.recordSample(&sampler) {
		select {
		case <-time.After(sampleInterval):
		case <-p.exited:
			return
		}
	}
}

func answerPing(context.Context, *actorapi.Empty) (*fileHealth, error) {
	return &fileHealth{int64(diskio.SampleStall(pingInterval)), diskio.TakeFailedDirectories()}, nil
}

func (p *process) recordFileHealth(answer *fileHealth) {
	if p.hasLowPriority.Load() { // Its reads can wait for a core.
		answer.StallNanoseconds -= int64(diskio.WriteAllowance)
	}
	p.fileStall.Store(answer.StallNanoseconds)
	for _, directory := range answer.FailedDirectories {
		diskio.ReportFailure(directory)
	}
}

// GetFileStall returns for how long a file operation of a worker has been overdue.
func (p *Pool) GetFileStall() (stall time.Duration) {
	for _, running := range p.supervisor.listProcesses() {
		stall = max(stall, time.Duration(running.fileStall.Load()))
	}
	return stall
}

// waitForHang returns false when unanswered ends. It counts samples instead of elapsed time, so a
// pause of the node is not held against the worker.
func (p *process) waitForHang(unanswered context.Context) (isHung bool) {
	sampler := threadSampler{pid: p.getPID()}
	for silence := sampleInterval; wait.Sleep(unanswered, sampleInterval); silence += sampleInterval {
		stall, isStopped := p.recordSample(&sampler)
		if stall >= maxBlockedTime || isStopped && stall >= maxStoppedTime || silence >= maxBusyTime {
			return true
		}
	}
	p.stall.Store(0)
	return false
}

func (p *process) recordSample(sampler *threadSampler) (stall time.Duration, isStopped bool) {
	isBusy, isStopped := sampler.takeSample()
	// A ping and its answer queue behind large frames, which a busy node can take seconds to transfer.
	if isBusy || p.conn.IsDelayingPeer() {
		p.stall.Store(0)
		return 0, isStopped
	}
	return time.Duration(p.stall.Add(int64(sampleInterval))), isStopped
}

type threadSampler struct {
	pid       int
	cpuTicks  uint
	hasSample bool
}

// takeSample reports whether a thread is runnable or has run since the last sample, and whether
// a signal has stopped the process.
func (s *threadSampler) takeSample() (isBusy, isStopped bool) {
	threads, _ := procfs.AllThreads(s.pid) // The process may have exited.
	cpuTicks := uint(0)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			cpuTicks += stat.UTime + stat.STime
			isBusy, isStopped = isBusy || stat.State == "R", isStopped || stat.State == "T"
		}
	}
	isBusy = isBusy || s.hasSample && cpuTicks != s.cpuTicks
	s.cpuTicks, s.hasSample = cpuTicks, true
	return isBusy, isStopped
}

// failureSeries tracks workers that could not be started or hung soon after their start.
type failureSeries struct {
	mutex                            sync.Mutex
	start, firstFailure, lastFailure time.Time
	// isRepeated is set once a worker that started after firstFailure has failed too.
	isRepeated bool
}

func (f *failureSeries) recordFailure(workerStart time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if now.Sub(f.lastFailure) > failureGap {
		f.start, f.firstFailure, f.isRepeated = workerStart, now, false
	}
	f.lastFailure, f.isRepeated = now, f.isRepeated || workerStart.After(f.firstFailure)
}

func (f *failureSeries) getDuration() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isRepeated || time.Since(f.lastFailure) > failureGap {
		return 0
	}
	return time.Since(f.start)
}

// GetStall returns for how long the pool has lacked a worker that it could not replace.
func (p *Pool) GetStall() time.Duration {
	stall := p.supervisor.failures.getDuration()
	for _, running := range p.supervisor.listProcesses() {
		stall = max(stall, time.Duration(running.stall.Load()))
	}
	return stall
}
