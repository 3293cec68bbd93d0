package report

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits makes a bucket at most 1/64 as wide as its values.
const significantBits = 7

// Histogram counts latencies by the upper bound of their bucket in microseconds. Buckets are
// fixed, so histograms merge exactly, and a quantile is never too low and at most 1.6% too high.
type Histogram map[int64]int64

// Add counts one latency.
func (h Histogram) Add(latency time.Duration) {
	microseconds := max(latency.Microseconds(), 0)
	h[microseconds|(1<<max(bits.Len64(uint64(microseconds))-significantBits, 0)-1)]++
}

// Merge adds the counts of other.
func (h Histogram) Merge(other Histogram) {
	for bound, count := range other {
		h[bound] += count
	}
}

// CountSamples returns the number of latencies.
func (h Histogram) CountSamples() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// GetQuantile returns the latency that the given fraction of samples does not exceed, or 0 if h is empty.
func (h Histogram) GetQuantile(fraction float64) time.Duration {
	rank := int64(math.Ceil(fraction * float64(h.CountSamples())))
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[bound]; rank <= 0 {
			return time.Duration(bound) * time.Microsecond
		}
	}
	return 0
}
