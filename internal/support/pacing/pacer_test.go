package pacing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

const writeDuration = 2 * time.Millisecond

// measureWrites runs count concurrent writes on the simulated clock of a synctest bubble.
func measureWrites(pacer *Pacer, count int) time.Duration {
	start := time.Now()
	var group sync.WaitGroup
	for range count {
		group.Go(func() { pacer.RunWrite(0, func(bool) { time.Sleep(writeDuration) }) })
	}
	group.Wait()
	return time.Since(start)
}

func TestPacer_pausesOnlyAfterSmallPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newPacer()
		assert.Equal(t, 5*writeDuration, measureWrites(pacer, 5))
		pacer.RecordSmallPush()
		assert.Equal(t, 5*writeDuration*(1+initialPauseRatio), measureWrites(pacer, 5))
		time.Sleep(contentionPeriod)
		assert.Equal(t, 5*writeDuration, measureWrites(pacer, 5))
	})
}

func TestPacer_pauseFollowsPushLatencyWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseline = 5 * time.Millisecond
		pacer := newPacer()
		pacer.RecordLatency(time.Now().Add(-baseline))
		measureRatio := func(pushLatency time.Duration) (ratio float64) {
			for range 500 {
				pacer.RecordSmallPush()
				ratio = float64(measureWrites(pacer, 1))/float64(writeDuration) - 1
				pacer.RecordLatency(time.Now().Add(-pushLatency))
			}
			return ratio
		}
		assert.InDelta(t, maxPauseRatio, measureRatio(2*baseline), 0.01)
		assert.InDelta(t, minPauseRatio, measureRatio(baseline), 0.01)
	})
}

func TestPacer_ComputePause_onlyWhileFrequentSmallPushesSuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newPacer()
		runCall := func(pushCount int, pushLatency time.Duration) time.Duration {
			start := time.Now()
			for range pushCount {
				time.Sleep(time.Second / time.Duration(pushCount))
				pacer.RecordSmallPush()
				pacer.RecordLatency(time.Now().Add(-pushLatency))
			}
			return pacer.ComputePause(start, time.Minute)
		}
		runCall(500, time.Millisecond)
		for _, step := range []struct {
			pushCount             int
			pushLatency, expected time.Duration
		}{{500, time.Millisecond, 0}, {500, 5 * time.Millisecond, 7 * time.Second}, {10, 5 * time.Millisecond, 0}, {500, time.Millisecond, 0}} {
			pacer.BeginLongCall()
			assert.Equal(t, step.expected, runCall(step.pushCount, step.pushLatency), step)
		}
	})
}
