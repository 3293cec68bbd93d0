package replica

import (
	"context"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/threads"
)

// The steps of a repair follow each other without a wait, so they would keep the processors of requests for
// whole time slices. See journal/design/repair-tail.md.

// waitForRepairCPU precedes work of fixedCost on byteCount bytes.
func waitForRepairCPU(ctx context.Context, fixedCost time.Duration, byteCount int) error {
	return limiter.Get().WaitForRepair(ctx, fixedCost+limiter.EstimateWriteCost(int64(byteCount)))
}

// streamedWork gives a spare processor to the work between the reads or writes of a stream, and charges kibCost for each KiB.
type streamedWork struct {
	ctx       context.Context
	kibCost   time.Duration
	isRunning bool
}

// transferBytes calls readOrWrite, which may wait for a peer. A call of stop must follow the last one.
func (w *streamedWork) transferBytes(readOrWrite func([]byte) (int, error), buffer []byte) (int, error) {
	w.stop()
	count, err := readOrWrite(buffer)
	if err == nil {
		err = waitForRepairCPU(w.ctx, time.Duration(count)*w.kibCost>>10, count)
	}
	threads.BeginBlockingCall()
	w.isRunning = true
	return count, err
}

func (w *streamedWork) stop() {
	if w.isRunning {
		w.isRunning = false
		threads.EndBlockingCall()
	}
}
