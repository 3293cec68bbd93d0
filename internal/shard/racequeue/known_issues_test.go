package racequeue

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestTable_knownIssueLetsAFastWriterStarveASlowOne(t *testing.T) {
	runWithTable(t, func(t *testing.T, main *branch) {
		main.postPush(255, -1)
		start, rebaseDurations := time.Now(), [...]time.Duration{200 * time.Millisecond, 3 * time.Second}
		var winCounts [len(rebaseDurations)]int
		var writers sync.WaitGroup
		for token, rebaseDuration := range rebaseDurations {
			writers.Go(func() {
				for time.Since(start) < 10*time.Minute {
					tip, _ := main.readTip(t.Context(), byte(token), false)
					time.Sleep(rebaseDuration)
					if main.push(t.Context(), byte(token), tip) && time.Since(start) < 10*time.Minute {
						winCounts[token]++
					}
				}
			})
		}
		writers.Wait()
		require.Positive(t, winCounts[0])
		knownbug.ExpectFailure(t, "a writer that is slower than a turn starves", func(t require.TestingT) { require.Positive(t, winCounts[1]) })
	})
}
