package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/scheduler"
)

func TestController_knownIssueRefusesAWaiterBeforeThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newIdleController("")
		for name, queue := range map[string]*scheduler.Queue{"continuation": controller.Continuation, "content": controller.Content} {
			allSlots := scheduler.Request{Key: scheduler.NewKey("a"), Size: 1 << 20}
			permit := queue.ForceAcquire(allSlots)
			admitted := make(chan string, 1)
			enqueueWaiter(t.Context(), queue, "b", admitted)
			_, waitingCount := queue.GetUsage()
			require.Equal(t, 1, waitingCount, name)
			for start := time.Now(); time.Since(start) < 29*time.Second; time.Sleep(10 * time.Millisecond) { // A long-held slot stops counting.
				next := queue.ForceAcquire(allSlots)
				permit.Release()
				permit = next
			}
			require.Empty(t, admitted, name)
			permit.Release()
			synctest.Wait()
			knownbug.ExpectFailure(t, "the queue "+name+" refuses after 20 s instead of 30", func(t require.TestingT) { require.Len(t, admitted, 1) })
		}
	})
}
