package admission

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/scheduler"
)

// simulatedNode runs operations through a Controller in virtual time. It has one processor, which
// serves requests in arrival order, and whose backlog is the scheduling delay.
type simulatedNode struct {
	*Controller
	serviceTime time.Duration
	// getBackendLatency is the time that a request then waits without the processor.
	getBackendLatency func(index int) time.Duration
	// usesTLS makes each operation first spend half of serviceTime, a third of its total, on a handshake.
	usesTLS bool
	// extraSchedulingDelay is the part of the mean delay that stalls cause, and not the requests.
	extraSchedulingDelay time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

type loadResult struct {
	latencies    []time.Duration
	refusedCount int
}

func newSimulatedNode() *simulatedNode {
	n := &simulatedNode{serviceTime: time.Millisecond, getBackendLatency: func(int) time.Duration { return 0 }}
	n.Controller = NewControllerWithLimiter("", limiter.NewWithIdleSignal(1,
		func() time.Duration { return n.useProcessor(0) + n.extraSchedulingDelay }, func() bool { return n.useProcessor(0) == 0 }))
	return n
}

// useProcessor returns the time until the work is done.
func (n *simulatedNode) useProcessor(work time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.busyUntil = time.Now().Add(max(time.Until(n.busyUntil), 0) + work)
	return time.Until(n.busyUntil)
}

// serveRequest reports whether the request was admitted.
func (n *simulatedNode) serveRequest(t *testing.T, name string, backendLatency time.Duration) bool {
	reservation := n.NewReservation(t.Context(), name)
	defer reservation.Release()
	if reservation.ChargeRepository(t.Context(), 1) != nil || reservation.Enter(t.Context(), n.Initial) != nil {
		return false
	}
	latency := n.useProcessor(n.serviceTime) + backendLatency
	time.Sleep(latency)
	n.limiter.RecordAdvertisement(name, latency, 0, false)
	return true
}

// offerLoad starts operations on distinct repositories at a constant interval, and returns the
// results of those that started after warmup.
func (n *simulatedNode) offerLoad(t *testing.T, namespace string, interval, warmup, duration time.Duration) (result loadResult) {
	const challengeRoundTrip = 10 * time.Millisecond
	var operations sync.WaitGroup
	var mutex sync.Mutex
	for index := range int((warmup + duration) / interval) {
		time.Sleep(interval)
		operations.Go(func() {
			name, start := fmt.Sprint(namespace, "/", index), time.Now()
			if n.usesTLS {
				time.Sleep(n.useProcessor(n.serviceTime / 2))
			}
			isAdmitted := n.CheckCapacity(name) == nil
			if isAdmitted {
				time.Sleep(challengeRoundTrip)
				isAdmitted = n.serveRequest(t, name, n.getBackendLatency(index))
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case time.Duration(index)*interval < warmup:
			case isAdmitted:
				result.latencies = append(result.latencies, time.Since(start))
			default:
				result.refusedCount++
			}
		})
	}
	operations.Wait()
	return result
}

func TestController_overloadKeepsGoodputAndLatency(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			node := newSimulatedNode()
			node.usesTLS = usesTLS
			interval, minCount := time.Millisecond/3, 3600
			if usesTLS {
				// At twice the peak, the handshakes take two thirds of the processor, which leaves time for 2,000 operations.
				node.serviceTime, interval, minCount = 2*node.serviceTime/3, time.Millisecond/2, 1600
			}
			result := node.offerLoad(t, "a", interval, 5*time.Second, 4*time.Second)
			require.Greater(t, len(result.latencies), minCount, "%d refused", result.refusedCount)
			require.Less(t, slices.Max(result.latencies), 150*time.Millisecond)
			result = node.offerLoad(t, "a", 2*time.Millisecond, 2*time.Second, time.Second)
			require.Zero(t, result.refusedCount)
		})
	}
}

func TestController_overloadByHandshakesKeepsGoodput(t *testing.T) {
	var result loadResult
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		node.usesTLS, node.serviceTime = true, 2*node.serviceTime/3
		result = node.offerLoad(t, "a", time.Millisecond/3, 5*time.Second, 4*time.Second)
	})
	knownbug.ExpectFailure(t, "handshakes fill the processor at three times the peak load", func(t require.TestingT) {
		require.Greater(t, len(result.latencies), 3600, "%d refused", result.refusedCount)
		require.Less(t, slices.Max(result.latencies), 150*time.Millisecond)
	})
}

func TestController_overloadByOneNamespaceRefusesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		var heavyClients sync.WaitGroup
		heavyClients.Go(func() { node.offerLoad(t, "a", node.serviceTime/3, 0, 4*time.Second) })
		result := node.offerLoad(t, "b", 4*node.serviceTime, 0, 4*time.Second)
		heavyClients.Wait()
		require.Zero(t, result.refusedCount)
	})
}

// The runtime wakes simultaneous goroutines in random order, so the throughput of one simulation is a random sample.
func TestController_busyRepositoriesCauseNoRefusalInTheirNamespace(t *testing.T) {
	prerequisite.SkipIfShort(t)
	requestCounts := make([]int64, 15)
	for index := range requestCounts {
		requestCounts[index] = simulateBusyRepositories(t)
	}
	slices.Sort(requestCounts)
	require.Greater(t, requestCounts[0], int64(3000), "no simulation starves the busy repositories")
	require.Greater(t, requestCounts[len(requestCounts)/2], int64(3700), "the busy repositories get the other half of the processor")
}

func simulateBusyRepositories(t *testing.T) (requestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		var busyClients sync.WaitGroup
		var busyRequestCount atomic.Int64
		end := time.Now().Add(8 * time.Second)
		for index := range 200 {
			busyClients.Go(func() {
				for name := fmt.Sprint("a/busy-", index); time.Now().Before(end); {
					if node.CheckCapacity(name) != nil || !node.serveRequest(t, name, 0) {
						time.Sleep(time.Second)
						continue
					}
					busyRequestCount.Add(1)
				}
			})
		}
		result := node.offerLoad(t, "a", 2*node.serviceTime, 0, 8*time.Second)
		busyClients.Wait()
		require.Zero(t, result.refusedCount)
		later := slices.Sorted(slices.Values(result.latencies[len(result.latencies)/2:]))
		require.Less(t, later[len(later)*9/10], 25*time.Millisecond, "after the busy repositories were detected")
		requestCount = busyRequestCount.Load()
	})
	return requestCount
}

func TestController_PaceRejection_delaysOnlyFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, start := newIdleController(""), time.Now()
		for range maxRejectionRate {
			controller.PaceRejection(t.Context())
		}
		require.Zero(t, time.Since(start))
		controller.PaceRejection(t.Context())
		require.Equal(t, rejectionDelay, time.Since(start))
	})
}

func TestController_burstIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		result := node.offerLoad(t, "a", node.serviceTime/4, 0, 200*time.Millisecond)
		require.Zero(t, result.refusedCount)
	})
}

func TestController_failedOwnerIsNotOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		node.offerLoad(t, "a", node.serviceTime, 0, time.Second)
		node.getBackendLatency = func(index int) time.Duration { return time.Duration(index%3/2) * 3 * time.Second }
		result := node.offerLoad(t, "a", node.serviceTime*5/4, 0, 4*time.Second)
		require.Zero(t, result.refusedCount)
		slices.Sort(result.latencies)
		require.Less(t, result.latencies[len(result.latencies)*6/10], 100*time.Millisecond)
	})
}

func TestController_PaceRejection_endsAtEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, connections := newIdleController(""), connlimit.NewLimiter("test", 1)
		ctx := connlimit.NewContext(t.Context(), connections.Add(func() {}))
		connections.Add(func() {})
		start := time.Now()
		for range 2 * maxRejectionRate {
			controller.PaceRejection(ctx)
		}
		require.Zero(t, time.Since(start))
	})
}

func TestReservation_Enter_sharesItsTimeoutWithTheLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, start := newIdleController(""), time.Now()
		for {
			permit := controller.Content.TryAcquire(scheduler.Request{Key: scheduler.NewKey("a/hot")})
			if !permit.IsHeld() {
				break
			}
			defer permit.Release()
		}
		reservation := controller.NewReservation(t.Context(), "a/hot")
		defer reservation.Release()
		reservation.limiterWait = limiter.MaxGatewayWait - time.Second
		require.Error(t, reservation.Enter(t.Context(), controller.Content))
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestController_slowOwnerTakesNoSlotsFromOthersWhileTheProcessorIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLatency, roundTrip = 90 * time.Millisecond, 10 * time.Millisecond
		node := newSimulatedNode()
		node.extraSchedulingDelay = 5 * time.Millisecond
		node.getBackendLatency = func(index int) time.Duration { return max(time.Duration(index%3/2)*slowLatency, roundTrip) }
		result := node.offerLoad(t, "a", node.serviceTime*5/4, 3*time.Second, 4*time.Second)
		require.Zero(t, result.refusedCount)
		slices.Sort(result.latencies)
		require.Less(t, result.latencies[len(result.latencies)*66/100], 3*roundTrip)
	})
}

func TestController_backlogThatShrinksIsNotOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		node.offerLoad(t, "a", node.serviceTime*5/4, 0, 3*time.Second)
		node.useProcessor(900 * time.Millisecond) // The node needs 3.6 s to make up for this stall.
		require.Zero(t, node.offerLoad(t, "a", node.serviceTime*5/4, 0, 6*time.Second).refusedCount)
	})
}

func TestController_backlogThatGrowsSlowlyIsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSimulatedNode()
		result := node.offerLoad(t, "a", node.serviceTime*9/10, 4*time.Second, 4*time.Second)
		require.Less(t, slices.Max(result.latencies), 150*time.Millisecond)
	})
}
