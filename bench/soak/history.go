package soak

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// summaryWindowCount is the number of columns of the summary.
const summaryWindowCount = 6

// history holds time series. Each has one value for every element of times.
type history struct {
	// times are the ends of the sample intervals, since the start of the measured window.
	times  []time.Duration
	panels []*panel
}

// panel holds the series of one quantity.
type panel struct {
	quantity string
	series   []*series
}

type series struct {
	name string
	// A value of 0 is missing: the process was stopped, or no request completed.
	values []float64
}

// addValue appends to the series with the given quantity and name, which it creates if necessary.
func (h *history) addValue(quantity, name string, value float64) {
	p := findOrAppend(&h.panels, &panel{quantity: quantity}, func(p *panel) bool { return p.quantity == quantity })
	s := findOrAppend(&p.series, &series{name: name}, func(s *series) bool { return s.name == name })
	s.values = append(s.values, value)
}

func findOrAppend[T any](elements *[]T, added T, matches func(T) bool) T {
	if index := slices.IndexFunc(*elements, matches); index >= 0 {
		return (*elements)[index]
	}
	*elements = append(*elements, added)
	return added
}

// splitEvenly divides values into windowCount consecutive windows, or fewer if one would be empty.
func splitEvenly[T any](values []T, windowCount int) [][]T {
	windows := make([][]T, min(windowCount, len(values)))
	for index := range windows {
		windows[index] = values[index*len(values)/len(windows) : (index+1)*len(values)/len(windows)]
	}
	return windows
}

// computeMedians returns the median of each window of splitEvenly, without its missing values.
// Of two middle values it takes the higher.
func (s *series) computeMedians(windowCount int) []float64 {
	windows := splitEvenly(s.values, windowCount)
	medians := make([]float64, len(windows))
	for index, window := range windows {
		present := slices.DeleteFunc(slices.Sorted(slices.Values(window)), func(value float64) bool { return value == 0 })
		if len(present) > 0 {
			medians[index] = present[len(present)/2]
		}
	}
	return medians
}

func (h *history) printSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nmedian of the window that ends at")
	for _, window := range splitEvenly(h.times, summaryWindowCount) {
		fmt.Fprintf(table, "\t%v", window[len(window)-1])
	}
	for label, s := range h.listSeries {
		fmt.Fprint(table, "\n", label)
		for _, median := range s.computeMedians(summaryWindowCount) {
			fmt.Fprintf(table, "\t%.1f", median)
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// listSeries yields every series with a label that contains no comma.
func (h *history) listSeries(yield func(string, *series) bool) {
	for _, p := range h.panels {
		for _, s := range p.series {
			if !yield(p.quantity+": "+s.name, s) {
				return
			}
		}
	}
}

func (h *history) encodeCSV() []byte {
	output := []byte("seconds")
	for label := range h.listSeries {
		output = fmt.Append(output, ",", label)
	}
	for index, elapsed := range h.times {
		output = fmt.Appendf(output, "\n%g", elapsed.Seconds())
		for _, s := range h.listSeries {
			output = fmt.Appendf(output, ",%.2f", s.values[index])
		}
	}
	return append(output, '\n')
}
