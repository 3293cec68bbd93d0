package limiter

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startRepair runs streamCount loops of small steps, and returns the sum of their costs.
func (s *simulation) startRepair(streamCount int) *atomic.Int64 {
	const stepCost = 100 * time.Microsecond
	total := new(atomic.Int64)
	for range streamCount {
		s.tasks.Go(func() {
			for s.WaitForRepair(s.ctx, stepCost) == nil {
				time.Sleep(stepCost)
				total.Add(int64(stepCost))
			}
		})
	}
	return total
}

func TestWaitForRepair_delaysNothingOnAnIdleNode(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		require.InDelta(t, 1, measureRates(s.startRepair(1))[0], 0.01)
	})
}

func TestWaitForRepair_keepsItsShareAndTakesNoneFromElasticWork(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		rates := measureRates(s.startRepair(8), s.startClients(20*time.Millisecond, listKeys("a", 0, 8)...))
		require.InEpsilon(t, maxRepairShare, rates[0], 0.1)
		require.InEpsilon(t, minElasticShare, rates[1], 0.25)
	})
}

func TestWaitForRepair_yieldsWhileTheNodeIsSaturated(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var schedulingDelay atomic.Int64
		s.readSchedulingDelay = func() time.Duration { return time.Duration(schedulingDelay.Load()) }
		s.startCongestion()
		total := s.startRepair(8)
		schedulingDelay.Store(int64(2 * quantum))
		rate := measureRates(total)[0]
		require.GreaterOrEqual(t, rate, minElasticShare)
		require.Less(t, rate, 2.2*minElasticShare, "its minimum, and the unused minimum of elastic work")
		schedulingDelay.Store(0)
		require.GreaterOrEqual(t, measureRates(total)[0], maxRepairShare)
	})
}

func TestWaitForRepair_endsWithItsContext(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		ctx, cancel := context.WithTimeout(s.ctx, window)
		defer cancel()
		require.ErrorIs(t, s.WaitForRepair(ctx, time.Hour), context.DeadlineExceeded)
	})
}

func TestWaitForRepair_yieldsAsSoonAsRequestsAreFrequent(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		total := s.startRepair(8)
		time.Sleep(sustainedLoadWindow)
		s.tasks.Go(s.startCongestion)
		isFrequent := func() bool {
			s.lockAndAdvance()
			defer s.mutex.Unlock()
			return s.controller.reads.isFrequent || s.controller.pushes.isFrequent
		}
		for !isFrequent() {
			time.Sleep(quantum)
		}
		total.Store(0)
		time.Sleep(4 * window)
		require.Less(t, float64(total.Load())/float64(4*window), 2*maxRepairShare)
	})
}
