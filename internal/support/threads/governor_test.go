package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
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

func TestPolicy_prefersAsyncIOOnlyWithFewBusyThreads(t *testing.T) {
	for _, testCase := range []struct {
		limit    int
		usage    float64
		expected bool
	}{{2, 0.02, false}, {2, 0.3, true}, {2, 1.5, true}, {8, 0.02, false}, {8, 0.8, true}, {8, 1.5, false}} {
		p := &policy{limit: testCase.limit}
		threadCount := applySamples(p, p.limit, sample{usage: testCase.usage}, 100)
		require.Equal(t, testCase.expected, p.prefersAsyncIO(threadCount), "%+v", testCase)
	}
}

func TestPolicy_usesAllThreadsDuringABacklogAndReturns(t *testing.T) {
	steady := sample{usage: 0.4}
	for name, backlog := range map[string]sample{
		"saturated thread": {usage: 0.99},
		"late timer":       {usage: 0.4, timerDelay: 2 * stallDelay},
	} {
		p := &policy{limit: 8}
		require.Equal(t, 1, applySamples(p, 8, steady, 100), name)
		require.Equal(t, 8, p.computeThreadCount(backlog, 1), name)
		require.Equal(t, 1, applySamples(p, 8, steady, 100), name)
	}
}

func newSingleThreadGovernor(t *testing.T) *governor {
	if GetLimit() == 1 {
		prerequisite.ReportMissing(t, "GOMAXPROCS is 1, expected at least 2")
	}
	t.Cleanup(func() {
		runtime.GOMAXPROCS(GetLimit())
		select {
		case <-longWorkSignal: // It would wake the governor of a later test.
		default:
		}
	})
	g := &governor{sampledCount: 1}
	g.updateThreadCount()
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
	return g
}

func countChanges() float64 {
	var metric dto.Metric
	_ = changesTotal.Write(&metric) // A counter returns no error.
	return metric.GetCounter().GetValue()
}

func TestRequestAll_isGrantedAndEndsWithoutASample(t *testing.T) {
	g := newSingleThreadGovernor(t)
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { g.serveRequestsUntil(ctx, time.Now().Add(time.Hour)) })
	expectedChangeCount := countChanges() + 2
	RequestAll()
	require.Eventually(t, func() bool { return countChanges() == expectedChangeCount }, time.Minute, time.Millisecond)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}

func TestUpdateThreadCount_keepsAllThreadsUntilAHoldHasNoRequest(t *testing.T) {
	g := newSingleThreadGovernor(t)
	expectedChangeCount := countChanges() + 1
	for range 3 {
		RequestAll()
		g.holdTimeout = nil
		g.updateThreadCount()
		require.True(t, IsAtLimit(), "after a request")
		g.updateThreadCount()
		require.True(t, IsAtLimit(), "after a sample during the hold")
	}
	require.Equal(t, expectedChangeCount, countChanges(), "changes during consecutive holds")
	g.holdTimeout = nil
	g.updateThreadCount()
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}

func TestUpdateThreadCount_shortensTheHoldOnlyForOneThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSingleThreadGovernor(t)
		for sampledCount, expectedHold := range map[int]time.Duration{1: singleThreadHold, 2: samplePeriod} {
			g.sampledCount, g.holdTimeout = sampledCount, nil
			RequestAll()
			g.updateThreadCount()
			start := time.Now()
			<-g.holdTimeout
			require.Equal(t, expectedHold, time.Since(start), "sampledCount %d", sampledCount)
		}
	})
}

func TestGovern_restoresTheLimit(t *testing.T) {
	limit := GetLimit()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runtime.GOMAXPROCS(1)
	Govern(ctx)
	require.Equal(t, limit, runtime.GOMAXPROCS(0))
}
