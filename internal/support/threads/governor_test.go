package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applySamples returns the thread count after sampleCount repetitions of repeated.
func applySamples(p *policy, threadCount int, repeated sample, sampleCount int) int {
	for range sampleCount {
		threadCount = p.computeThreadCount(repeated, threadCount)
	}
	return threadCount
}

func TestPolicy_followsSteadyUsage(t *testing.T) {
	for usage, expected := range map[float64]int{0: 8, 0.02: 8, 0.1: 1, 0.65: 1, 0.85: 2, 1.4: 3, 2.4: 5, 7.9: 8, 12: 8} {
		require.Equal(t, expected, applySamples(&policy{limit: 8}, 8, sample{usage: usage}, 100), "usage %v", usage)
	}
}

func TestPolicy_usesAllThreadsDuringABacklogAndReturns(t *testing.T) {
	steady := sample{usage: 0.4}
	for name, backlog := range map[string]sample{
		"saturated thread": {usage: 0.99},
		"late timer":       {usage: 0.4, timerDelay: 2 * stallDelay},
		"long work":        {usage: 0.4, hasLongWork: true},
	} {
		p := &policy{limit: 8}
		require.Equal(t, 1, applySamples(p, 8, steady, 100), name)
		p.hadLongWork = true
		require.Equal(t, 8, p.computeThreadCount(backlog, 1), name)
		require.Equal(t, 1, applySamples(p, 8, steady, 100), name)
	}
}

func TestGovern_grantsRequestsAndRestoresTheLimit(t *testing.T) {
	limit := GetLimit()
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	runtime.GOMAXPROCS(1)
	goroutines.Go(func() { serveRequestsUntil(ctx, time.Now().Add(time.Hour)) })
	RequestAll()
	require.Eventually(t, IsAtLimit, time.Minute, time.Millisecond)
	cancel()
	goroutines.Wait()
	require.True(t, hasLongWork.Swap(false))

	runtime.GOMAXPROCS(1)
	Govern(ctx)
	require.Equal(t, limit, runtime.GOMAXPROCS(0))
}
