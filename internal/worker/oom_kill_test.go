package worker

import (
	"bytes"
	"context"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/cgroup"
)

// SIGUSR1 makes a worker of this test binary exceed its memory limit.
func init() {
	if os.Getenv(settingsVariable) == "" {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		_ = bytes.Repeat([]byte{1}, 256<<20)
	}()
}

// callWithSignal returns the code of a call whose every attempt sends workerSignal to its worker.
func callWithSignal(t *testing.T, hierarchy *cgroup.Hierarchy, workerSignal syscall.Signal) status.Code {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0), Cgroups: hierarchy}, func(ctx context.Context, pool *Pool) {
		// The caller is the only worker with an actor.
		for _, p := range pool.supervisor.listProcesses() {
			if statistics, err := statisticsMethod.Call(ctx, p.conn, &actorapi.Empty{}); err == nil && statistics.ActorCount > 0 {
				_ = p.child.Signal(workerSignal)
				break
			}
		}
		<-ctx.Done()
	})
	return status.GetCode(checkRefs(t.Context(), pool, newForkState()))
}

func TestCall_thatExceedsTheMemoryOfEveryWorkerIsNotRetryable(t *testing.T) {
	prerequisite.SkipIfShort(t)
	hierarchy, err := cgroup.Open()
	if err != nil {
		prerequisite.ReportMissing(t, "no writable memory cgroup: %v", err)
	}
	// The kernel charges a killed worker slightly above its limit, and other tests read the peak of this process.
	peakBytes := usage.peakBytes.Load()
	t.Cleanup(func() { usage.peakBytes.Store(peakBytes) })
	killCountBefore := readMetric(t, "gitfleet_worker_oom_kills_total")
	require.Equal(t, status.LimitExceeded, callWithSignal(t, hierarchy, syscall.SIGUSR1))
	require.Greater(t, readMetric(t, "gitfleet_worker_oom_kills_total"), killCountBefore+1)
}

func TestCall_whoseWorkersAreKilledBelowTheirLimitIsRetryable(t *testing.T) {
	hierarchy, err := cgroup.Open()
	if err != nil {
		hierarchy = nil
	}
	require.Equal(t, status.Unavailable, callWithSignal(t, hierarchy, syscall.SIGKILL))
}
