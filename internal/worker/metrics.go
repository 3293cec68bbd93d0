package worker

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"

	"gitfleet/internal/worker/actorapi"
)

// scrapeTimeout bounds the wait for a busy or paused worker's statistics.
const scrapeTimeout = time.Second

// usageCollector asks the workers for their counters at scrape time, so that an idle
// worker needs no timer.
type usageCollector struct {
	metrics   []prometheus.Collector
	processes sync.Map // of *process
	peakBytes atomic.Int64
}

var (
	usage usageCollector

	cpuSeconds    = usage.addCounter("gitfleet_worker_cpu_seconds_total", "User and system CPU time of running and exited workers.")
	startCount    = usage.addCounter("gitfleet_worker_starts_total", "Worker processes started.")
	crashCount    = usage.addCounter("gitfleet_worker_crashes_total", "Workers that exited without being stopped by the node.")
	hangCount     = usage.addCounter("gitfleet_worker_hangs_total", "Workers that the node killed because they made no progress.")
	oomKillCount  = usage.addCounter("gitfleet_worker_oom_kills_total", "Workers killed at the memory limit of their cgroup.")
	exclusiveJobs = usage.addCounter("gitfleet_worker_exclusive_calls_total", "Calls that ran in an exclusive worker.")
	actorMoves    = usage.addCounter("gitfleet_actor_moves_total", "Times that a shared worker found an actor too large, which then runs in exclusive workers for a minute.")
	refusalCount  = usage.addCounter("gitfleet_worker_refusals_total", "Calls refused because a worker queue was full or too slow.")
	activations   = usage.addCounter("gitfleet_actor_activations_total", "Actors loaded into a worker.")
	evictions     = usage.addCounter("gitfleet_actor_evictions_total", "Actors dropped to stay within a worker's budget.")
	processCount  = usage.addGauge("gitfleet_workers", "Running worker processes.")
	actorCount    = usage.addGauge("gitfleet_active_actors", "Actors in the memory of workers.")
	residentBytes = usage.addGauge("gitfleet_actor_resident_bytes", "Estimated memory of active actors and inherited layers.")
	cgroupPeak    = usage.addGauge("gitfleet_worker_peak_bytes", "Highest memory charge of any worker's cgroup, page cache included.")
)

func init() { prometheus.MustRegister(&usage) }

func (c *usageCollector) addCounter(name, help string) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	c.metrics = append(c.metrics, counter)
	return counter
}

func (c *usageCollector) addGauge(name, help string) prometheus.Gauge {
	gauge := prometheus.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	c.metrics = append(c.metrics, gauge)
	return gauge
}

func (c *usageCollector) recordPeak(size int64) {
	for peak := c.peakBytes.Load(); size > peak && !c.peakBytes.CompareAndSwap(peak, size); {
		peak = c.peakBytes.Load()
	}
}

// Describe implements prometheus.Collector.
func (c *usageCollector) Describe(output chan<- *prometheus.Desc) {
	for _, metric := range c.metrics {
		metric.Describe(output)
	}
}

// Collect implements prometheus.Collector.
func (c *usageCollector) Collect(output chan<- prometheus.Metric) {
	var reports sync.WaitGroup
	for p := range c.processes.Range {
		reports.Go(p.(*process).reportUsage)
	}
	reports.Wait()
	cgroupPeak.Set(float64(c.peakBytes.Load()))
	for _, metric := range c.metrics {
		metric.Collect(output)
	}
}

// reportedUsage holds the last values of one worker that were added to the metrics.
type reportedUsage struct {
	mutex      sync.Mutex
	isFinal    bool
	cpuSeconds float64
	actors     actorStatistics
}

func (r *reportedUsage) setCPUSeconds(seconds float64) {
	if seconds > r.cpuSeconds {
		cpuSeconds.Add(seconds - r.cpuSeconds)
		r.cpuSeconds = seconds
	}
}

func (r *reportedUsage) setActors(current actorStatistics) {
	activations.Add(float64(current.ActivationCount - r.actors.ActivationCount))
	evictions.Add(float64(current.EvictionCount - r.actors.EvictionCount))
	actorCount.Add(float64(current.ActorCount - r.actors.ActorCount))
	residentBytes.Add(float64(current.ResidentBytes - r.actors.ResidentBytes))
	r.actors = current
}

func (p *process) reportStart() {
	startCount.Inc()
	processCount.Inc()
	usage.processes.Store(p, nil)
}

// ReadCPUSeconds returns the CPU time of the running and exited workers of this process. It wakes none of them.
func ReadCPUSeconds() float64 {
	for key := range usage.processes.Range {
		p := key.(*process)
		if p.reported.mutex.Lock(); !p.reported.isFinal {
			p.reportCPUSeconds()
		}
		p.reported.mutex.Unlock()
	}
	var sample dto.Metric
	_ = cpuSeconds.Write(&sample) // A counter without an exemplar never fails.
	return sample.GetCounter().GetValue()
}

// reportCPUSeconds needs p.reported.mutex.
func (p *process) reportCPUSeconds() {
	if directory, err := procfs.NewProc(p.getPID()); err == nil {
		if stat, err := directory.Stat(); err == nil {
			p.reported.setCPUSeconds(stat.CPUTime())
		}
	}
}

func (p *process) reportUsage() {
	// The timeout includes the wait for the mutex, so that concurrent scrapes time out together.
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	p.reported.mutex.Lock()
	defer p.reported.mutex.Unlock()
	if p.reported.isFinal {
		return
	}
	p.reportCPUSeconds()
	if p.group != nil {
		usage.recordPeak(p.group.ReadUsage().PeakBytes)
	}
	if current, err := statisticsMethod.Call(ctx, p.conn, &actorapi.Empty{}); err == nil {
		p.reported.setActors(*current)
	}
}

// reportExit runs after the process has been reaped and before its cgroup is removed.
func (p *process) reportExit() {
	usage.processes.Delete(p)
	processCount.Dec()
	state, wasOOMKilled := p.exitState, false
	if p.group != nil {
		final := p.group.ReadUsage()
		usage.recordPeak(final.PeakBytes)
		if wasOOMKilled = final.OOMKillCount > 0; wasOOMKilled {
			oomKillCount.Inc()
			p.wasKilledAtLimit = p.group.WasKilledAtLimit()
		}
	}
	if !p.wasStopped.Load() {
		crashCount.Inc()
		slog.Warn("worker exited", "pid", p.getPID(), "state", state.String(), "oom_killed", wasOOMKilled)
	}
	reported := &p.reported
	reported.mutex.Lock()
	defer reported.mutex.Unlock()
	reported.isFinal = true
	reported.setCPUSeconds((state.UserTime() + state.SystemTime()).Seconds())
	reported.setActors(actorStatistics{ActivationCount: reported.actors.ActivationCount, EvictionCount: reported.actors.EvictionCount})
}
