package scheduler

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const serviceTime = time.Millisecond

// throttledServer serves requests in arrival order, in virtual time, behind a throttle that admits two in mixed traffic.
type throttledServer struct {
	*Throttle
	turn chan struct{}
}

func newThrottledServer() *throttledServer {
	config := Config{Capacity: 1000, MaxWaiting: Unlimited, Quantum: time.Second}
	return &throttledServer{turn: make(chan struct{}, 1), Throttle: NewThrottle(NewUsageMeter(), config, func(window ThrottleWindow) ThrottleLimits {
		if window.IsMixed {
			return ThrottleLimits{Capacity: 2}
		}
		return ThrottleLimits{Capacity: config.Capacity}
	})}
}

func (s *throttledServer) runRequest(t *testing.T, name string) (latency time.Duration) {
	start := time.Now()
	permit, err := s.Acquire(t.Context(), NewKey(name), false)
	assert.NoError(t, err)
	defer permit.Release()
	s.turn <- struct{}{}
	time.Sleep(serviceTime)
	<-s.turn
	return time.Since(start)
}

// startBusyClients sends requests to count repositories without a pause. stop returns the requests of each.
func (s *throttledServer) startBusyClients(t *testing.T, count int) (stop func() []int) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	requestCounts := make([]int, count)
	for index := range count {
		clients.Go(func() {
			for ; ctx.Err() == nil; requestCounts[index]++ {
				s.runRequest(t, fmt.Sprint("a/busy-", index))
			}
		})
	}
	return func() []int {
		cancel()
		clients.Wait()
		return requestCounts
	}
}

func TestThrottle_Acquire_othersOvertakeManyBusyRepositories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newThrottledServer()
		stop := server.startBusyClients(t, 200)
		var others sync.WaitGroup
		for index := range 1000 {
			time.Sleep(5 * serviceTime)
			others.Go(func() {
				if latency := server.runRequest(t, fmt.Sprint("a/other-", index)); index >= 400 {
					assert.LessOrEqual(t, latency, 4*serviceTime)
				}
			})
		}
		others.Wait()
		server.usage.changeLevel(NewKey("a/brief").Repository, server.usage.getTime(), busyLevel+minBusyLifetime)
		for range 3 {
			assert.LessOrEqual(t, server.runRequest(t, "a/brief"), 8*serviceTime, "a repository that has just become busy")
		}
		for _, requestCount := range stop() {
			require.GreaterOrEqual(t, requestCount, 8, "the busy repositories share the rest of the server")
		}
	})
}

func TestThrottle_Acquire_busyRepositoriesAloneDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newThrottledServer()
		stop := server.startBusyClients(t, 200)
		time.Sleep(5 * time.Second)
		heldUnits, waitingCount := server.queue.GetUsage()
		stop()
		require.Greater(t, heldUnits, int64(190))
		require.Zero(t, waitingCount)
	})
}

func TestThrottleWindow_IsFlooded_notByTheBusiestPartOfALoad(t *testing.T) {
	for busyCount, isFlooded := range map[int]bool{30: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			var last ThrottleWindow
			throttle := NewThrottle(NewUsageMeter(), Config{Capacity: 1000, Quantum: time.Hour}, func(window ThrottleWindow) ThrottleLimits {
				last = window
				return ThrottleLimits{Capacity: window.Capacity}
			})
			for index := range 30 + busyCount {
				_, err := throttle.Acquire(t.Context(), NewKey(fmt.Sprint("a/", index)), index < busyCount)
				require.NoError(t, err)
			}
			for range 100 {
				time.Sleep(throttleWindow)
				throttle.advanceWindow(throttle.usage.getTime())
			}
			require.Equal(t, isFlooded, last.IsFlooded)
		})
	}
}

func TestThrottle_Acquire_brieflyBusyRepositoriesSkipTheQueueUpToTheUsualCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newThrottledServer()
		throttle.usualCount.Store(3)
		for index := range 5 {
			key := NewKey(fmt.Sprint("a/", index))
			throttle.usage.changeLevel(key.Repository, 0, busyLevel+minBusyLifetime)
			_, err := throttle.Acquire(t.Context(), key, false)
			require.NoError(t, err)
		}
		require.EqualValues(t, 2, throttle.GetDemand())
	})
}

func TestThrottlePermit_Release_pausesOnlyAfterCostlyRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(NewUsageMeter(), Config{Capacity: 1, MaxWaiting: 1, Quantum: time.Hour}, func(ThrottleWindow) ThrottleLimits {
			return ThrottleLimits{Capacity: 1, IsPausing: true}
		})
		time.Sleep(throttleWindow)
		measureWait := func(duration time.Duration) time.Duration {
			start := time.Now()
			permit, err := throttle.Acquire(t.Context(), NewKey("a/b"), true)
			require.NoError(t, err)
			defer permit.Release()
			defer time.Sleep(duration)
			return time.Since(start)
		}
		measureWait(100 * time.Millisecond)
		require.Equal(t, pauseFactor*100*time.Millisecond, measureWait(time.Minute))
		require.Equal(t, maxPause, measureWait(time.Millisecond))
		require.Zero(t, measureWait(time.Millisecond))
	})
}

func TestThrottle_Acquire_detectsFloodBeforeItsFirstResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newThrottledServer()
		for range 100 {
			_, err := server.Acquire(t.Context(), NewKey("a/flood"), false)
			require.NoError(t, err)
		}
		heldUnits, _ := server.queue.GetUsage()
		require.EqualValues(t, 100-1-busyLevel/runningLevel, heldUnits)
	})
}

func TestUsageMeter_RecordRequest_slowRequestsHaveNoLastingEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, key := NewUsageMeter(), NewKey("a/b")
		for range 2 {
			time.Sleep(time.Minute)
			require.False(t, meter.RecordRequest(key, time.Minute))
		}
		require.True(t, meter.RecordRequest(key, 0))
		time.Sleep(minBusyLifetime)
		require.False(t, meter.RecordRequest(key, 0))
	})
}
