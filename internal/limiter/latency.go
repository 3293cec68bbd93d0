package limiter

import (
	"runtime/metrics"
	"slices"
	"time"

	"gitfleet/internal/support/threads"
)

// minSampleCount puts two samples above the quantile that a latencyMeter reports.
const minSampleCount = int(2 / gain)

// latencyMeter compares the tail latency of one kind of interactive request with its baseline: the
// latency without elastic work. The baseline holds the network, the disk and the interactive load
// itself, so the excess is the queueing delay that elastic work causes.
type latencyMeter struct {
	// samples were recorded from firstSampleAt to lastSampleAt.
	samples                     []time.Duration
	firstSampleAt, lastSampleAt time.Duration
	average, baseline           time.Duration
	// targetRatio is the last tail latency divided by its target.
	targetRatio float64
	// isFrequent is set while minSampleCount requests take less than a quarter of sustainedLoadWindow.
	isFrequent bool
}

func newLatencyMeter() latencyMeter {
	return latencyMeter{average: maxAddedDelay / 2, baseline: maxAddedDelay / 2}
}

func (m *latencyMeter) addSample(latency, now time.Duration) {
	if len(m.samples) == 0 {
		m.firstSampleAt = now
	}
	m.samples, m.lastSampleAt = append(m.samples, latency), now
}

// endWindow reports whether there were enough samples for a new targetRatio.
func (m *latencyMeter) endWindow(now time.Duration, hasElasticLoad bool) bool {
	if len(m.samples) < minSampleCount {
		if now-m.firstSampleAt > sustainedLoadWindow {
			m.samples, m.targetRatio, m.isFrequent = m.samples[:0], 0, false
		}
		return false
	}
	slices.Sort(m.samples)
	tail := m.samples[int(float64(len(m.samples))*(1-gain))]
	m.samples, m.isFrequent = m.samples[:0], m.lastSampleAt-m.firstSampleAt < sustainedLoadWindow/4

	// One stall must not raise the average for seconds.
	m.average += scaleDuration(min(tail, 2*m.average+quantum)-m.average, gain)
	allowedDelay := maxAddedDelay
	if m.isFrequent {
		allowedDelay = min(max(scaleDuration(m.baseline, maxSlowdown-1), quantum/2), maxAddedDelay)
	}
	target := m.baseline + allowedDelay
	m.targetRatio = tail.Seconds() / target.Seconds()
	m.updateBaseline(min(m.average, target), now-m.firstSampleAt, hasElasticLoad)
	return true
}

// updateBaseline follows the interactive load. Elastic work raises latency too, so while that
// lasts the baseline rises slowly, and only up to maxAddedDelay.
func (m *latencyMeter) updateBaseline(latency, elapsed time.Duration, hasElasticLoad bool) {
	timeConstant := sustainedLoadWindow / 2
	if hasElasticLoad && latency > m.baseline {
		timeConstant, latency = maxWait, max(min(latency, maxAddedDelay), m.baseline)
	}
	m.baseline += scaleDuration(latency-m.baseline, min(elapsed.Seconds()/timeConstant.Seconds(), 1))
}

// schedulingDelayMeter reads how long goroutines were runnable before they ran.
type schedulingDelayMeter struct {
	sample         [1]metrics.Sample
	count, seconds float64
}

func (m *schedulingDelayMeter) readMean() time.Duration {
	m.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.sample[:])
	histogram, previous := m.sample[0].Value.Float64Histogram(), *m
	m.count, m.seconds = 0, 0
	for index, count := range histogram.Counts {
		m.count += float64(count)
		m.seconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	mean := time.Duration((m.seconds - previous.seconds) / max(m.count-previous.count, 1) * float64(time.Second))
	if mean > quantum && !threads.IsAtLimit() {
		// A node with unused CPUs is not saturated.
		threads.RequestAll()
		return quantum
	}
	return mean
}
