package admission

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordLatency ends a request of the given latency in every millisecond of duration, in virtual time.
func recordLatency(load *OwnerLoad, latency, duration time.Duration) {
	for range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		name := fmt.Sprint("a/other-", time.Now().UnixMilli())
		load.EndRequest(name, LaterStep, load.BeginRequest(name).Add(-latency))
	}
}

func TestOwnerLoad_refusesOnlyLastingBacklogOfManyRepositories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := NewOwnerLoad()
		for range maxSlots {
			load.BeginRequest("a/hot")
		}
		recordLatency(load, time.Second, 10*time.Second)
		require.True(t, load.AdmitOperation("a/new"), "one busy repository")

		for index := range minOwnerSlots {
			load.BeginRequest("a/" + strconv.Itoa(index))
		}
		require.False(t, load.AdmitOperation("a/new"))
		require.True(t, load.AdmitOperation("b/new"), "another namespace")

		recordLatency(load, 0, 10*time.Second)
		recordLatency(load, time.Second, 2*time.Second)
		require.True(t, load.AdmitOperation("a/new"), "the activations after a failover")
	})
}

func TestOwnerLoad_busyRepositoriesCauseNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := NewOwnerLoad()
		var clients sync.WaitGroup
		for index := range 4 * minOwnerSlots {
			clients.Go(func() {
				name := "a/" + strconv.Itoa(index)
				for range 20 {
					start := load.BeginRequest(name)
					time.Sleep(500*time.Millisecond + time.Duration(index)*time.Millisecond)
					load.EndRequest(name, LaterStep, start)
				}
			})
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.True(t, load.AdmitOperation("a/new"))
		}
		clients.Wait()
	})
}
