package report

import (
	"os"
	"sync"
	"time"
)

// Recorder builds a Report. It is safe for concurrent use.
type Recorder struct {
	mutex       sync.Mutex
	report      *Report
	isMeasuring bool
	host        string
}

// NewRecorder returns a recorder whose measured window has not begun.
func NewRecorder(scenario, target string) *Recorder {
	host, _ := os.Hostname() // The name only labels rows.
	return &Recorder{report: newReport(scenario, target), host: host}
}

// BeginWindow begins the measured window.
func (r *Recorder) BeginWindow(start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Start, r.isMeasuring = start, true
}

// EndWindow ends the measured window, in which the nodes and the generator used the given CPU time.
func (r *Recorder) EndWindow(end time.Time, serverCPU map[string]time.Duration, generatorCPU time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.End, r.isMeasuring = end, false
	r.report.GeneratorCPUSeconds = generatorCPU.Seconds()
	r.report.Hosts.Set("p50 of all operations, ms", r.host, toMilliseconds(r.report.Total.Latency.GetQuantile(0.5)))
	r.report.Hosts.Set("p99 of all operations, ms", r.host, toMilliseconds(r.report.Total.Latency.GetQuantile(0.99)))
	r.report.Hosts.Set("window, s", r.host, r.report.GetSeconds())
	for node, used := range serverCPU {
		r.report.ServerCores[node] = used.Seconds() / r.report.GetSeconds()
	}
}

// RecordPhase records that the phase name, which began at start, has ended.
func (r *Recorder) RecordPhase(name string, start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Hosts.Set(name+", s", r.host, time.Since(start).Seconds())
}

// SetProxyCPU records what the generator's proxies used in the window.
func (r *Recorder) SetProxyCPU(used time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.ProxyCPUSeconds = used.Seconds()
}

// SetKernelThreadCPU records what the kernel threads of the generator's machine used in the window.
func (r *Recorder) SetKernelThreadCPU(used time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.KernelThreadCPUSeconds = used.Seconds()
}

// AddRequest records a finished request.
func (r *Recorder) AddRequest(request Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	report.RunOutcomes[request.Outcome]++
	if request.Outcome == Wrong {
		report.WrongAnswers = appendExamples(report.WrongAnswers, request)
	} else if request.Outcome != Completed {
		report.Errors = appendExamples(report.Errors, request)
	}
	if !r.isMeasuring {
		return
	}
	getOrCreateSeries(report.Operations, request.Operation).AddRequest(&request)
	if !request.IsAuxiliary {
		report.Total.AddRequest(&request)
		getOrCreateSeries(report.Timeline, request.Start.Add(request.Latency).Unix()).AddRequest(&request)
		report.addSlowest(&request)
	}
}

// AddServerCPU attributes server CPU time to an operation that ran alone.
func (r *Recorder) AddServerCPU(operation string, used time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getOrCreateSeries(r.report.Operations, operation).ServerCPUSeconds += used.Seconds()
}

// AddIdleCPU adds to Series.IdleCPUSeconds of operation.
func (r *Recorder) AddIdleCPU(operation string, seconds float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getOrCreateSeries(r.report.Operations, operation).IdleCPUSeconds += seconds
}

// CountCompleted returns how often operation has completed in the measured window so far.
func (r *Recorder) CountCompleted(operation string) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return getOrCreateSeries(r.report.Operations, operation).Outcomes[Completed]
}

// GetLatencies returns those of the requests that completed in the Unix seconds [start, end).
func (r *Recorder) GetLatencies(start, end int64) Histogram {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies := Histogram{}
	for second := start; second < end; second++ {
		if series := r.report.Timeline[second]; series != nil {
			latencies.Merge(series.Latency)
		}
	}
	return latencies
}

// GetReport returns the report. No other method may be running or be called afterwards.
func (r *Recorder) GetReport() *Report { return r.report }
