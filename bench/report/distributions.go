package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// Distributions holds, for the name of each quantity, its value on each host.
type Distributions map[string]map[string]float64

// Set stores the value of the quantity name on host.
func (d Distributions) Set(name, host string, value float64) {
	if d[name] == nil {
		d[name] = map[string]float64{}
	}
	d[name][host] = value
}

func (d Distributions) merge(other Distributions) {
	for name, values := range other {
		for host, value := range values {
			d.Set(name, host, max(d[name][host], value))
		}
	}
}

// Print writes a row for each quantity that reaches minimum on any host.
func (d Distributions) Print(output io.Writer, title string, minimum float64) {
	table := newTable(output)
	fmt.Fprintf(table, "%s\tmean\thalf of the hosts\t90%%\thighest\ton\n", title)
	for _, name := range slices.Sorted(maps.Keys(d)) {
		values, total := d[name], 0.0
		hosts := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Compare(values[a], values[b]) })
		for _, value := range values {
			total += value
		}
		getQuantile := func(fraction float64) float64 { return values[hosts[int(math.Ceil(fraction*float64(len(hosts))))-1]] }
		if getQuantile(1) >= minimum {
			fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%s\n", name, total/float64(len(hosts)), getQuantile(0.5), getQuantile(0.9), getQuantile(1), hosts[len(hosts)-1])
		}
	}
	table.Flush()
}
