package placement

import (
	"context"
	"time"

	"gitfleet/internal/support/wait"
)

// The intervals between rounds grow with the node count, which bounds the placement leader's
// load at 1,000 reports/s while everything changes and 200 reports/s when nothing does.
const (
	minActiveInterval     = 20 * time.Millisecond
	activeIntervalPerNode = time.Millisecond
	minIdleInterval       = time.Second
	idleIntervalPerNode   = 5 * time.Millisecond
)

func getActiveInterval(nodeCount int) time.Duration {
	return max(minActiveInterval, time.Duration(nodeCount)*activeIntervalPerNode)
}

func getIdleInterval(nodeCount int) time.Duration {
	return max(minIdleInterval, time.Duration(nodeCount)*idleIntervalPerNode)
}

// runLoop calls runRound until ctx ends. The interval backs off from the active interval,
// which is also its minimum, to the idle interval. A signal resets it.
func (s *Service) runLoop(ctx context.Context, signals wait.Signal, runRound func(context.Context)) {
	var interval time.Duration
	for ctx.Err() == nil {
		runRound(ctx)
		nodeCount := len(s.getMap().liveNodes)
		earliest := time.Now().Add(getActiveInterval(nodeCount))
		interval = min(max(interval*3/2, getActiveInterval(nodeCount)), getIdleInterval(nodeCount))
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		case <-signals:
			interval = 0
			time.Sleep(time.Until(earliest))
		}
	}
}
