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

// getMoveInterval is the active interval of a node that leads moveCount moving shards. Each step of a move takes a
// round, so the moves share the reports as the nodes do. The move budget bounds the additional reports.
func getMoveInterval(nodeCount, moveCount int) time.Duration {
	const minMoveInterval = 100 * time.Millisecond
	interval := getActiveInterval(nodeCount)
	return max(interval/time.Duration(1+moveCount), min(interval, minMoveInterval))
}

func getIdleInterval(nodeCount int) time.Duration {
	return max(minIdleInterval, time.Duration(nodeCount)*idleIntervalPerNode)
}

// runLoop calls runRound until ctx ends. The interval backs off from the active interval to the idle
// interval, with jitter, so that nodes which started together do not report together. A signal resets it.
func (s *Service) runLoop(ctx context.Context, signals wait.Signal, runRound func(context.Context), countMoves func() int) {
	var backoff wait.Backoff
	for ctx.Err() == nil {
		runRound(ctx)
		nodeCount, endTime := len(s.getMap().liveNodes), time.Now()
		backoff.Initial, backoff.Max = getMoveInterval(nodeCount, countMoves()), getIdleInterval(nodeCount)
		select {
		case <-ctx.Done():
		case <-time.After(backoff.NextDelay()):
		case <-signals:
			backoff.Reset()
			wait.Sleep(ctx, backoff.NextDelay()-time.Since(endTime))
			backoff.Reset()
		}
	}
}
