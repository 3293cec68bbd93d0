package report

import (
	"errors"
	"fmt"
)

// Merge combines the reports of load generators that ran on one cluster at the same time.
// The merged window is the union of theirs. Each generator observed the whole cluster's CPU
// use, so the highest observation of a node is kept instead of the sum.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no reports to merge")
	}
	first := reports[0]
	merged := newReport(first.Scenario, first.Target)
	merged.Start, merged.End = first.Start, first.End
	for index, other := range reports {
		if other.Scenario != first.Scenario || other.Target != first.Target {
			return nil, fmt.Errorf("report %d is %s on %s, expected %s on %s", index, other.Scenario, other.Target, first.Scenario, first.Target)
		}
		if other.Start.After(first.End) || other.End.Before(first.Start) {
			return nil, fmt.Errorf("the measured windows of reports 0 and %d do not overlap; give every generator the same --start-at", index)
		}
		merged.merge(other)
	}
	return merged, nil
}

func (r *Report) merge(other *Report) {
	if other.Start.Before(r.Start) {
		r.Start = other.Start
	}
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.Total.Merge(other.Total)
	r.Hosts.merge(other.Hosts)
	for name, series := range other.Operations {
		getOrCreateSeries(r.Operations, name).Merge(series)
	}
	for second, series := range other.Timeline {
		getOrCreateSeries(r.Timeline, second).Merge(series)
	}
	for node, cores := range other.ServerCores {
		r.ServerCores[node] = max(r.ServerCores[node], cores)
	}
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.ProxyCPUSeconds += other.ProxyCPUSeconds
	for _, request := range other.Slowest {
		r.addSlowest(&request)
	}
	for outcome, count := range other.RunOutcomes {
		r.RunOutcomes[outcome] += count
	}
	r.WrongAnswers = appendExamples(r.WrongAnswers, other.WrongAnswers...)
	r.Errors = appendExamples(r.Errors, other.Errors...)
}

// Merge adds the requests of other.
func (s *Series) Merge(other *Series) {
	for outcome, count := range other.Outcomes {
		s.Outcomes[outcome] += count
	}
	s.Latency.Merge(other.Latency)
	s.PackBytes += other.PackBytes
	s.ServerCPUSeconds += other.ServerCPUSeconds
	s.IdleCPUSeconds += other.IdleCPUSeconds
}
