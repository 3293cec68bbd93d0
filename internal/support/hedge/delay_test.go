package hedge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelay_repeatsOneRequestInTenAtAnyLatency(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var delay Delay
	countLateResponses := func(meanWait time.Duration, requestCount int) (lateCount int) {
		for range requestCount {
			isLate := time.Duration(random.ExpFloat64()*float64(meanWait)) > delay.Get()
			if delay.RecordResponse(isLate); isLate {
				lateCount++
			}
		}
		return lateCount
	}
	for _, meanWait := range []time.Duration{10 * time.Millisecond, 300 * time.Microsecond, 2 * time.Millisecond} {
		countLateResponses(meanWait, 2000)
		require.InDelta(t, 1000, countLateResponses(meanWait, 10000), 100, "mean wait %v", meanWait)
	}
	countLateResponses(time.Hour, 2000)
	require.Equal(t, MaxDelay, delay.Get())
	countLateResponses(0, 2000)
	require.Equal(t, MinDelay, delay.Get())
}
