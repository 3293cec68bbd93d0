// Package report records the results of a benchmark run, merges those of several load
// generators, and prints them.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// FormatVersion is the version of the JSON encoding of a Report.
const FormatVersion = 1

// exampleLimit bounds each list of requests in a report.
const exampleLimit = 20

// Outcome classifies a request.
type Outcome string

// The outcomes. Only Wrong is a violation of the server's guarantees.
const (
	Completed Outcome = "completed"
	// Refused is a 429 or a 503.
	Refused Outcome = "refused"
	// Failed is a connection error, a timeout or a server error.
	Failed Outcome = "failed"
	Wrong  Outcome = "wrong"
)

// Request is one finished operation.
type Request struct {
	Operation  string        `json:"operation"`
	Node       string        `json:"node"`
	Repository string        `json:"repository"`
	Start      time.Time     `json:"start"`
	Latency    time.Duration `json:"latency_ns"`
	Outcome    Outcome       `json:"outcome"`
	Error      string        `json:"error,omitempty"`
	PackBytes  int64         `json:"pack_bytes,omitempty"`
	// IsAuxiliary excludes the request from Total, Timeline and Slowest.
	IsAuxiliary bool `json:"-"`
}

// Series aggregates requests.
type Series struct {
	Outcomes map[Outcome]int64 `json:"outcomes"`
	// Latency covers the completed requests.
	Latency   Histogram `json:"latency_us"`
	PackBytes int64     `json:"pack_bytes"`
	// ServerCPUSeconds is known only for an operation that ran alone.
	ServerCPUSeconds float64 `json:"server_cpu_seconds,omitempty"`
	// IdleCPUSeconds is what the servers use without any request in as long a time as ServerCPUSeconds covers.
	IdleCPUSeconds float64 `json:"idle_cpu_seconds,omitempty"`
}

// NewSeries returns an empty series.
func NewSeries() *Series { return &Series{Outcomes: map[Outcome]int64{}, Latency: Histogram{}} }

func getOrCreateSeries[Key comparable](series map[Key]*Series, key Key) *Series {
	if series[key] == nil {
		series[key] = NewSeries()
	}
	return series[key]
}

// AddRequest counts a finished request.
func (s *Series) AddRequest(request *Request) {
	s.Outcomes[request.Outcome]++
	if request.Outcome == Completed {
		s.Latency.Add(request.Latency)
		s.PackBytes += request.PackBytes
	}
}

// Actors describes how much of the working set the workers held in memory.
type Actors struct {
	RepositoryCount int `json:"repository_count"`
	// ActiveCount is read at the end of the measured window.
	ActiveCount     int64 `json:"active_count"`
	ActivationCount int64 `json:"activation_count"`
}

// Report is the result of one scenario on one target. Unless a field says otherwise, it
// covers the requests that finished in the measured window.
type Report struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	Target   string `json:"target"`
	// Start and End delimit the measured window.
	Start      time.Time          `json:"start"`
	End        time.Time          `json:"end"`
	Total      *Series            `json:"total"`
	Operations map[string]*Series `json:"operations"`
	// Timeline is keyed by the Unix second in which a request finished.
	Timeline map[int64]*Series `json:"timeline"`
	// ServerCores is the mean CPU use of each node, its child processes included.
	ServerCores            map[string]float64 `json:"server_cores"`
	GeneratorCPUSeconds    float64            `json:"generator_cpu_seconds"`
	ProxyCPUSeconds        float64            `json:"proxy_cpu_seconds,omitempty"`
	KernelThreadCPUSeconds float64            `json:"kernel_thread_cpu_seconds,omitempty"`
	Slowest                []Request          `json:"slowest"`
	Actors                 *Actors            `json:"actors,omitempty"`

	// The remaining fields also cover setup, warm-up and the final checks.
	// Hosts has the seconds that each generator needed for each phase, and the latencies that it saw.
	Hosts        Distributions     `json:"hosts"`
	RunOutcomes  map[Outcome]int64 `json:"run_outcomes"`
	WrongAnswers []Request         `json:"wrong_answers"`
	Errors       []Request         `json:"errors"`
}

func newReport(scenario, target string) *Report {
	return &Report{
		Version: FormatVersion, Scenario: scenario, Target: target, Total: NewSeries(),
		Operations: map[string]*Series{}, Timeline: map[int64]*Series{},
		ServerCores: map[string]float64{}, RunOutcomes: map[Outcome]int64{}, Hosts: Distributions{},
	}
}

func (r *Report) addSlowest(request *Request) {
	if len(r.Slowest) == exampleLimit && request.Latency <= r.Slowest[exampleLimit-1].Latency {
		return
	}
	r.Slowest = append(r.Slowest, *request)
	slices.SortFunc(r.Slowest, func(a, b Request) int { return cmp.Compare(b.Latency, a.Latency) })
	r.Slowest = r.Slowest[:min(len(r.Slowest), exampleLimit)]
}

func appendExamples(examples []Request, added ...Request) []Request {
	return append(examples, added[:min(len(added), exampleLimit-len(examples))]...)
}

// GetSeconds returns the length of the measured window.
func (r *Report) GetSeconds() float64 { return r.End.Sub(r.Start).Seconds() }

// GetThroughput returns the completed operations per second.
func (r *Report) GetThroughput() float64 {
	return float64(r.Total.Outcomes[Completed]) / r.GetSeconds()
}

// SumServerCores returns the mean CPU use of all nodes.
func (r *Report) SumServerCores() (total float64) {
	for _, cores := range r.ServerCores {
		total += cores
	}
	return total
}

// WriteFile stores reports as a JSON array.
func WriteFile(path string, reports []*Report) error {
	data, err := json.Marshal(reports)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// ReadFile loads what WriteFile stored.
func ReadFile(path string) ([]*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var reports []*Report
	if err := json.Unmarshal(data, &reports); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if slices.ContainsFunc(reports, func(r *Report) bool { return r == nil || r.Version != FormatVersion || r.Total == nil }) {
		return nil, fmt.Errorf("%s is not a list of reports of version %d", path, FormatVersion)
	}
	return reports, nil
}
