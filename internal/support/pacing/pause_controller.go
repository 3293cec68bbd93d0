package pacing

import (
	"slices"
	"time"
)

const (
	// A ratio is the length of a pause divided by that of the write before it.
	minPauseRatio     = 0.5
	initialPauseRatio = 2
	maxPauseRatio     = 4
	// The ratio is stable when one push in 23 is slow.
	slowPushFactor = 1.25
	fastPushFactor = 0.99
	// A push is slow above slowdownLimit times the 95th percentile of the baseline.
	slowdownLimit       = 1.3
	baselineSampleCount = 256
	// After ratioLifetime without a write, the ratio describes an earlier load.
	ratioLifetime = time.Second
)

// pauseController finds the shortest pauses with which small pushes stay near their baseline:
// the latency of the latest pushes that ran without large writes. The zero value is ready to use.
type pauseController struct {
	ratio     float64
	lastWrite time.Time
	// baseline is a ring buffer that has received sampleCount samples.
	baseline    [baselineSampleCount]time.Duration
	sampleCount int
	// latencyLimit is 0 until it has been computed from the current baseline.
	latencyLimit time.Duration
}

// addWrite returns the pause after a write.
func (c *pauseController) addWrite(start, end time.Time) time.Duration {
	c.extendWork(start, end.Sub(start))
	return time.Duration(float64(end.Sub(start)) * c.ratio)
}

// extendWork records transfer work, or a pause of it, that may end in the future.
func (c *pauseController) extendWork(start time.Time, duration time.Duration) {
	if start.Sub(c.lastWrite) > ratioLifetime {
		c.ratio = initialPauseRatio
	}
	if end := start.Add(duration); end.After(c.lastWrite) {
		c.lastWrite = end
	}
}

func (c *pauseController) addPush(start time.Time, latency time.Duration) {
	switch {
	case start.Sub(c.lastWrite) > 2*maxPause:
		c.baseline[c.sampleCount%baselineSampleCount], c.latencyLimit = latency, 0
		c.sampleCount++
	case c.sampleCount == 0:
	case latency > c.getLatencyLimit():
		c.ratio = min(c.ratio*slowPushFactor, maxPauseRatio)
	default:
		c.ratio = max(c.ratio*fastPushFactor, minPauseRatio)
	}
}

func (c *pauseController) getLatencyLimit() time.Duration {
	if c.latencyLimit == 0 {
		sorted := slices.Clone(c.baseline[:min(c.sampleCount, baselineSampleCount)])
		slices.Sort(sorted)
		c.latencyLimit = time.Duration(slowdownLimit * float64(sorted[len(sorted)*95/100]))
	}
	return c.latencyLimit
}
