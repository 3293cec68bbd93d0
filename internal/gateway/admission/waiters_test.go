package admission

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
)

func TestReservation_waitersOfANamespaceLeaveConnectionsToOthers(t *testing.T) {
	controller := NewController(t.TempDir())
	controller.waiters.capacity = 64
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	// countWaiters adds waiters of name until one is refused.
	countWaiters := func(name string) (count int) {
		for ; count <= 64; count++ {
			isWaiting, isFinished := make(chan bool), make(chan struct{})
			requests.Go(func() {
				defer close(isFinished)
				reservation := controller.NewReservation(ctx, name)
				defer reservation.Release()
				_ = reservation.EnterBroadcast(ctx, controller.BroadcastReads, scheduler.NewKey(name), func(ctx context.Context) error {
					isWaiting <- ctx.Err() == nil
					<-ctx.Done()
					return limiter.ErrOverloaded
				})
			})
			if !<-isWaiting {
				<-isFinished
				break
			}
		}
		return count
	}
	require.Equal(t, []int{32, 16, 8}, []int{countWaiters("a"), countWaiters("b"), countWaiters("c")})

	immediate := controller.NewReservation(ctx, "a/repository")
	defer immediate.Release()
	require.NoError(t, immediate.ChargeRepository(ctx, 1), "a request that need not wait")
}
