package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

const (
	printedExampleCount = 5
	seriesHeader        = "completed\tper s\trefused\tfailed\twrong\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tpack MB/s\n"
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1e3 }

func (s *Series) printRow(table io.Writer, label any, seconds float64) {
	fmt.Fprintf(table, "%v\t%d\t%.1f\t%d\t%d\t%d\t", label, s.Outcomes[Completed],
		float64(s.Outcomes[Completed])/seconds, s.Outcomes[Refused], s.Outcomes[Failed], s.Outcomes[Wrong])
	for _, fraction := range []float64{0.5, 0.99, 0.999, 1} {
		fmt.Fprintf(table, "%.2f\t", toMilliseconds(s.Latency.GetQuantile(fraction)))
	}
	fmt.Fprintf(table, "%.1f\n", float64(s.PackBytes)/1e6/seconds)
}

// Print writes the table of operations, example requests and, last, the totals.
func (r *Report) Print(output io.Writer) {
	fmt.Fprintf(output, "\n%s on %s, %.1f s\n", r.Scenario, r.Target, r.GetSeconds())
	table := newTable(output)
	fmt.Fprint(table, "operation\t"+seriesHeader)
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		r.Operations[name].printRow(table, name, r.GetSeconds())
	}
	table.Flush()
	r.printCosts(output)
	r.printExamples(output, "slowest", r.Slowest)
	r.printExamples(output, "error", r.Errors)
	r.printExamples(output, "WRONG", r.WrongAnswers)
	fmt.Fprintf(output, "whole run: %d wrong answers, %d refused, %d failed\n", r.RunOutcomes[Wrong], r.RunOutcomes[Refused], r.RunOutcomes[Failed])
	if r.Total.Outcomes[Completed] == 0 {
		return
	}
	if actors := r.Actors; actors != nil && actors.ActiveCount > 0 {
		fmt.Fprintf(output, "actors: %d in memory, or 1 in %.1f repositories; %.2f activations/operation\n", actors.ActiveCount,
			float64(actors.RepositoryCount)/float64(actors.ActiveCount), float64(actors.ActivationCount)/float64(r.Total.Outcomes[Completed]))
	}
	throughput := r.GetThroughput()
	if refusalRate := float64(r.Total.Outcomes[Refused]) / r.GetSeconds(); refusalRate > 0 {
		fmt.Fprintf(output, "answered: %.0f operations/s, of which %.0f were refused\n", throughput+refusalRate, refusalRate)
	}
	fmt.Fprintf(output, "throughput: %.0f operations/s; generator CPU %.0f us/operation\n",
		throughput, r.GeneratorCPUSeconds/r.GetSeconds()/throughput*1e6)
	if proxyCores := r.ProxyCPUSeconds / r.GetSeconds(); proxyCores > 0 {
		fmt.Fprintf(output, "proxy CPU: %.2f cores, %.0f us/operation; with the servers' %.1f operations/s for each core\n",
			proxyCores, proxyCores/throughput*1e6, throughput/(proxyCores+r.SumServerCores()))
	}
	if r.KernelThreadCPUSeconds > 0 {
		fmt.Fprintf(output, "kernel threads of this machine: %.0f us/operation\n", r.KernelThreadCPUSeconds/r.GetSeconds()/throughput*1e6)
	}
	if cores := r.SumServerCores(); cores > 0 {
		nodes := slices.Sorted(maps.Values(r.ServerCores))
		fmt.Fprintf(output, "server CPU: %.2f cores (median node %.2f, busiest %.2f), %.0f us/operation, %.1f operations/s per core\n",
			cores, nodes[len(nodes)/2], nodes[len(nodes)-1], cores/throughput*1e6, throughput/cores)
	}
}

// printCosts writes the means of the operations that ran alone.
func (r *Report) printCosts(output io.Writer) {
	table, header := newTable(output), "operation, alone\tserver CPU ms\tpack bytes\tidle CPU ms\n"
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		if series := r.Operations[name]; series.ServerCPUSeconds > 0 {
			count := series.Outcomes[Completed]
			fmt.Fprintf(table, "%s%s\t%.1f\t%d\t%.1f\n", header, name, series.ServerCPUSeconds*1e3/float64(count), series.PackBytes/max(count, 1),
				series.IdleCPUSeconds*1e3/float64(count))
			header = ""
		}
	}
	table.Flush()
}

func (r *Report) printExamples(output io.Writer, label string, examples []Request) {
	for _, request := range examples[:min(len(examples), printedExampleCount)] {
		fmt.Fprintf(output, "%s: %s of %s via %s at %+.2f s took %.1f ms %s\n", label, request.Operation, request.Repository,
			request.Node, request.Start.Sub(r.Start).Seconds(), toMilliseconds(request.Latency), request.Error)
	}
}

// PrintTimeline writes a row for every second of the measured window, also for one without requests.
func (r *Report) PrintTimeline(output io.Writer) {
	table := newTable(output)
	fmt.Fprint(table, "\nsecond\t"+seriesHeader)
	for second := r.Start.Unix(); second <= r.End.Unix(); second++ {
		getOrCreateSeries(r.Timeline, second).printRow(table, second-r.Start.Unix(), 1)
	}
	table.Flush()
}

// PrintComparison writes several runs of one scenario side by side, with ratios to the last run.
func PrintComparison(output io.Writer, reports []*Report) {
	reference := reports[len(reports)-1]
	table := newTable(output)
	fmt.Fprint(table, "\np50 ms (server CPU ms, pack kB)")
	for _, r := range reports {
		fmt.Fprintf(table, "\t%s", r.Target)
	}
	for _, name := range slices.Sorted(maps.Keys(reference.Operations)) {
		fmt.Fprintf(table, "\n%s", name)
		for _, r := range reports {
			series := getOrCreateSeries(r.Operations, name)
			fmt.Fprintf(table, "\t%.1f", toMilliseconds(series.Latency.GetQuantile(0.5)))
			if series.ServerCPUSeconds > 0 {
				count := float64(series.Outcomes[Completed])
				fmt.Fprintf(table, " (%.1f, %.1f)", series.ServerCPUSeconds*1e3/count, float64(series.PackBytes)/1e3/count)
			}
		}
	}
	fmt.Fprint(table, "\n\ntarget\toperations/s\tratio\tper server core\tratio\n")
	for _, r := range reports {
		ratio := r.GetThroughput() / reference.GetThroughput()
		fmt.Fprintf(table, "%s\t%.1f\t%.2f\t%.1f\t%.2f\n", r.Target, r.GetThroughput(), ratio,
			r.GetThroughput()/r.SumServerCores(), ratio*reference.SumServerCores()/r.SumServerCores())
	}
	table.Flush()
}
