package admission

import (
	"context"
	"sync/atomic"

	"gitfleet/internal/support/scheduler"
)

// waiterTable counts the requests that wait for the limiter or for a broadcast. Each holds a connection that cannot
// be evicted, and the limiter bounds only their cost. See journal/bugs/limiter-waiters-take-connections.md.
type waiterTable struct {
	// capacity bounds totalCount.
	capacity   int32
	totalCount atomic.Int32
	// namespaceCounts is indexed by the hash of a namespace.
	namespaceCounts [1 << 12]atomic.Int32
}

// runWait runs wait, which fails if it would block after its context has ended. That context has ended if the namespace
// of key has more waiters than the table has free. So one namespace gets half of the capacity, and two get a third each.
// A request that need not wait is never refused.
func (w *waiterTable) runWait(ctx context.Context, key scheduler.Key, wait func(context.Context) error) error {
	namespaceCount := &w.namespaceCounts[key.Namespace%uint64(len(w.namespaceCounts))]
	defer namespaceCount.Add(-1)
	defer w.totalCount.Add(-1)
	if namespaceCount.Add(1)-1 > w.capacity-w.totalCount.Add(1) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		cancel()
	}
	return wait(ctx)
}
