package admission

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordLatency ends a request of the given latency in every millisecond of duration, in virtual time.
func recordLatency(load *OwnerLoad, latency, duration time.Duration) {
	for range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		load.EndRequest("a/other", LaterStep, load.BeginRequest("a/other").Add(-latency))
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
