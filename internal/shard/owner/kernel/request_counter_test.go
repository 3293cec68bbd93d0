package kernel

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
)

func TestRequestCounter_reportsExactRatesOfLastWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counter requestCounter
		for index := range 30_000 {
			counter.recordRequest(&shardapi.Target{Name: fmt.Sprint("team/", index)})
			counter.recordRequest(&shardapi.Target{Name: "team/monitored", IsAuxiliary: true})
		}
		for range 10 {
			counter.recordRequest(&shardapi.Target{Name: "team/hot"})
		}
		listAfterWindow := func() shardapi.RepoRates {
			time.Sleep(requestWindow) // In virtual time.
			rates, err := counter.listHighestRates(t.Context(), nil)
			require.NoError(t, err)
			return *rates
		}
		require.Equal(t, shardapi.RepoRates{{Name: "team/hot", RequestsPerSecond: 2}, {Name: "team/0", RequestsPerSecond: 0.2}}, listAfterWindow()[:2])
		require.Empty(t, listAfterWindow())
	})
}
