package replica

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// runPacedTasks calls run for each task, up to the first error. It starts with one call at a time
// and allows one more at each tick, so a backlog gets more of the machine only as it ages. Every
// call holds one of slots.
func runPacedTasks[T any](ctx context.Context, slots *semaphore.Weighted, ticks <-chan time.Time, tasks []T, run func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	finished := make(chan struct{}, len(tasks))
	for _, task := range tasks {
		if slots.Acquire(groupContext, 1) != nil {
			break
		}
		group.Go(func() error {
			defer slots.Release(1)
			err := run(groupContext, task)
			if err == nil {
				finished <- struct{}{}
			}
			return err
		})
		select {
		case <-finished:
		case <-ticks:
		case <-groupContext.Done():
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
