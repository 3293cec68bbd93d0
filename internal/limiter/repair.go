package limiter

import (
	"context"
	"time"

	"gitfleet/internal/support/wait"
)

// repairBudget is the CPU time that the copying and verification of replicas get besides spare tokens. A shard lacks
// a copy until that work ends, so it does not yield to the latency of interactive work, as elastic work does. It
// yields to saturation, which would give the gateway a standing queue.
type repairBudget struct {
	// share is a fraction of the node's CPUs. The work so far is within it at coveredAt.
	share     float64
	coveredAt time.Duration
}

func (b *repairBudget) endWindow(elapsed time.Duration, isSaturated bool) {
	if isSaturated {
		b.share = max(b.share/2, minElasticShare)
	} else {
		b.share = min(b.share+gain*maxRepairShare*elapsed.Seconds()/window.Seconds(), maxRepairShare)
	}
}

// WaitForRepair precedes a step that copies or verifies a replica. It fails only when ctx ends.
func (l *Limiter) WaitForRepair(ctx context.Context, cost time.Duration) error {
	// A shorter delay is added to that of the next step, which saves a timer.
	if delay := l.chargeRepair(cost); delay > quantum {
		wait.Sleep(ctx, delay)
	}
	return ctx.Err()
}

func (l *Limiter) chargeRepair(cost time.Duration) (delay time.Duration) {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	// The rate of a node that was idle takes many windows to fall, so beside frequent requests spare tokens at most double the share.
	isFrequent := l.controller.reads.isFrequent || l.controller.pushes.isFrequent
	if !isFrequent || l.cpu.rate <= maxRepairShare*float64(l.cpuCount) {
		cost -= l.cpu.takeSpareTokens(cost, now)
	}
	if cost == 0 {
		return 0
	}
	b := &l.repair
	b.coveredAt = max(b.coveredAt, now-maxAddedDelay) + scaleDuration(cost, 1/(b.share*float64(l.cpuCount)))
	return b.coveredAt - now
}
