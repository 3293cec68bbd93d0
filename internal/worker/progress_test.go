package worker

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

func stopAllWorkers(pool *Pool) {
	for _, p := range pool.supervisor.listProcesses() {
		_ = p.child.Signal(syscall.SIGSTOP) // It may have exited.
	}
}

func TestCall_repeatsCallsOfHungWorkers(t *testing.T) {
	prerequisite.SkipIfShort(t)
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 2, 0)}, nil)
	state := newForkState()
	request := &actorapi.ListRefsRequest{Repo: state}
	_, err := CallExclusive(t.Context(), pool, state.ID, actorapi.ListRefs, request)
	require.NoError(t, err)
	hangCountBefore := readMetric(t, "gitfleet_worker_hangs_total")

	stopAllWorkers(pool)
	_, err = CallExclusive(t.Context(), pool, state.ID, actorapi.ListRefs, request)
	require.NoError(t, err)
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
	require.Greater(t, readMetric(t, "gitfleet_worker_hangs_total"), hangCountBefore)
}

func TestCall_slowCallIsNoHang(t *testing.T) {
	prerequisite.SkipIfShort(t)
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, func(context.Context, *Pool) { time.Sleep(maxBlockedTime + 2*pingInterval) })
	worker := pool.shared.workers[0].current.Load()
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
	require.True(t, worker.isConnected())
}

func TestCall_slowReaderInTheNodeIsNoHang(t *testing.T) {
	prerequisite.SkipIfShort(t)
	mux := transport.NewMux()
	actorapi.ReadEffects.HandleInline(mux, func(*actorapi.EffectsRequest) *actorapi.EffectsResponse {
		time.Sleep(2 * (maxBlockedTime + pingInterval)) // The node reads nothing from the worker meanwhile.
		return &actorapi.EffectsResponse{FirstSeq: 1, Effects: [][]byte{testEffect}}
	})
	pool, err := NewPool(Config{DataDirectory: t.TempDir(), Mux: mux, Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)})
	require.NoError(t, err)
	defer pool.Close()
	worker, layerID := pool.shared.workers[0].current.Load(), newForkState().Lineage.Ancestors[0]
	_, err = Call(t.Context(), pool, layerID.Repo, actorapi.ExportLayer, &layerID)
	require.NoError(t, err)
	require.True(t, worker.isConnected())
}

func TestPool_GetStall_lastsWhileReplacementsHang(t *testing.T) {
	prerequisite.SkipIfShort(t)
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	require.Eventually(t, func() bool {
		stopAllWorkers(pool)
		return pool.GetStall() > maxBlockedTime+pingInterval
	}, time.Minute, 20*time.Millisecond)
	require.Eventually(t, func() bool { return pool.GetStall() == 0 && pool.shared.workers[0].current.Load().isConnected() }, time.Minute, 20*time.Millisecond)
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
}

func TestThreadSampler_distinguishesBusyBlockedAndStopped(t *testing.T) {
	startSampler := func(script string) *threadSampler {
		command := exec.Command("sh", "-c", script)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		return &threadSampler{pid: command.Process.Pid}
	}
	for script, expected := range map[string][2]bool{"while :; do :; done": {true, false}, "exec sleep 600": {}, "kill -STOP $$": {false, true}} {
		sampler := startSampler(script)
		require.Eventually(t, func() bool {
			isBusy, isStopped := sampler.takeSample()
			return [2]bool{isBusy, isStopped} == expected
		}, time.Minute, time.Millisecond, script)
	}
}
