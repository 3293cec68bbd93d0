package limiter

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/scheduler"
)

// runMultiCommitPush makes the limiter calls of an owner for a push of 40 KiB with about 30 commits.
// The costs are from journal/bugs/multi-commit-pushes-wait.md.
func (s *simulation) runMultiCommitPush(ctx context.Context, key scheduler.Key) error {
	const packBytes, sharedCost, exclusiveCost = 40 << 10, 3 * time.Millisecond, 7 * time.Millisecond
	for _, cost := range []time.Duration{RequestCost, RequestCost + EstimateMessageCost(packBytes)} {
		if err := s.AdmitRequest(ctx, key, cost); err != nil {
			return err
		}
	}
	if s.TryAdmitCostlyCall(key) {
		s.ChargeWork(key, sharedCost)
		return nil
	}
	if err := s.AdmitLongCall(ctx, key); err != nil {
		return err
	}
	s.ChargeLongCall(key, exclusiveCost)
	return nil
}

func TestLimiter_multiCommitPushesToNewForksDoNotWaitOnALoadedNode(t *testing.T) {
	const pushesPerClient = 8
	var maxDuration time.Duration
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		var mutex sync.Mutex
		var clients errgroup.Group
		for forks := range slices.Chunk(listKeys("a", 1, minSlotsPerCPU*pushesPerClient), pushesPerClient) {
			clients.Go(func() error {
				for _, key := range forks {
					start := time.Now()
					if err := s.runMultiCommitPush(s.ctx, key); err != nil {
						return err
					}
					mutex.Lock()
					maxDuration = max(maxDuration, time.Since(start))
					mutex.Unlock()
				}
				return nil
			})
		}
		require.NoError(t, clients.Wait())
	})
	knownbug.ExpectFailure(t, "pushes of many commits to new forks wait for seconds on a loaded node", func(t require.TestingT) {
		require.Less(t, maxDuration, sustainedLoadWindow)
	})
}
