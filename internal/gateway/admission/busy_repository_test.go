package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startPushes returns once each of count pushes to name has a slot or waits for one. Each keeps its slot for a second.
func startPushes(t *testing.T, controller *Controller, pushes *sync.WaitGroup, name string, count int) {
	for range count {
		pushes.Go(func() {
			reservation := controller.NewReservation(t.Context(), name)
			defer reservation.Release()
			if assert.NoError(t, reservation.Enter(t.Context(), controller.Continuation)) {
				time.Sleep(time.Second)
			}
		})
	}
	synctest.Wait()
}

func TestController_queuesFiveThousandPushesToOneRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pushes sync.WaitGroup
		startPushes(t, newIdleController(""), &pushes, "a/busy", 5000)
		pushes.Wait()
	})
}

func TestController_admitsANeighbourOfRepositoriesThatHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newIdleController("")
		var pushes sync.WaitGroup
		defer pushes.Wait()
		startPushes(t, controller, &pushes, "a/busy", 2500)
		startPushes(t, controller, &pushes, "a/busy-too", 2500)
		neighbour, start := controller.NewReservation(t.Context(), "a/neighbour"), time.Now()
		defer neighbour.Release()
		require.NoError(t, controller.CheckCapacity("a/neighbour"))
		require.NoError(t, neighbour.Enter(t.Context(), controller.Initial))
		require.NoError(t, neighbour.Enter(t.Context(), controller.Continuation))
		require.LessOrEqual(t, time.Since(start), 100*time.Millisecond, "in virtual time")
	})
}
