package worker

import (
	"bytes"
	"context"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/cgroup"
)

// SIGUSR1 makes a worker of this test binary exceed its memory limit. Without a cgroup, it sends itself the kernel's SIGKILL.
func init() {
	if os.Getenv(settingsVariable) == "" {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		_ = bytes.Repeat([]byte{1}, 256<<20)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}()
}

func TestCall_thatExceedsTheMemoryOfEveryWorkerIsNotRetryable(t *testing.T) {
	hierarchy, err := cgroup.Open()
	if err != nil {
		hierarchy = nil
	}
	// The kernel charges a killed worker slightly above its limit, and other tests read the peak of this process.
	peakBytes := usage.peakBytes.Load()
	t.Cleanup(func() { usage.peakBytes.Store(peakBytes) })
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0), Cgroups: hierarchy}, func(ctx context.Context, pool *Pool) {
		// The caller is the only worker with an actor.
		for _, p := range pool.supervisor.listProcesses() {
			if statistics, err := statisticsMethod.Call(ctx, p.conn, &actorapi.Empty{}); err == nil && statistics.ActorCount > 0 {
				_ = p.child.Signal(syscall.SIGUSR1)
				break
			}
		}
		<-ctx.Done()
	})
	killCountBefore := readMetric(t, "gitfleet_worker_oom_kills_total")
	code := status.GetCode(checkRefs(t.Context(), pool, newForkState()))
	if hierarchy != nil {
		require.Greater(t, readMetric(t, "gitfleet_worker_oom_kills_total"), killCountBefore+1)
	}
	knownbug.ExpectFailure(t, "a request that exceeds a worker's memory is retried", func(t require.TestingT) { require.Equal(t, status.LimitExceeded, code) })
	require.Equal(t, status.Unavailable, code)
}
