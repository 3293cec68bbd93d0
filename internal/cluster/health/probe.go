package health

import (
	"context"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/wait"
)

// Probe repeats an operation, and measures how long the running one has taken.
type Probe struct{ stallTicks atomic.Int64 }

func startProbe(ctx context.Context, interval time.Duration, operation func()) *Probe {
	probe := &Probe{}
	go func() {
		for wait.Sleep(ctx, wait.GetAlignedDelay(interval)) {
			probe.runOperation(ctx, operation)
		}
	}()
	return probe
}

// GetStall returns how long the running operation has taken, or 0.
func (p *Probe) GetStall() time.Duration {
	return time.Duration(p.stallTicks.Load()) * tickInterval
}

func (p *Probe) runOperation(ctx context.Context, operation func()) {
	defer p.stallTicks.Store(0)
	running, endOperation := context.WithCancel(ctx)
	go func() {
		defer endOperation()
		operation()
	}()
	for wait.Sleep(running, tickInterval) {
		p.stallTicks.Add(1)
	}
}
