package worker

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/leaktest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/cgroup"
	"gitfleet/internal/worker/layer"
)

func TestMain(m *testing.M) {
	RunIfRequested()
	leaktest.RunTests(m)
}

const testMemoryBytes = 8 << 30

var testRef = model.Ref{Name: "refs/heads/main", ID: object.NewID([]byte("01234567890123456789"))}

// testEffect creates testRef.
var testEffect = layer.Encode(&layer.Effect{ID: 1, Totals: layer.Totals{RefCount: 1}, CopiedRefs: []layer.RefEntry{{Ref: testRef}}})

// startPool returns a pool in which every repository's first effect creates testRef.
// beforeGetLayer runs at the start of each GetLayer call.
func startPool(t testing.TB, config Config, beforeGetLayer func(context.Context, *Pool)) *Pool {
	config.DataDirectory, config.Mux = t.TempDir(), transport.NewMux()
	pool, err := NewPool(config)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	actorapi.ReadEffects.Handle(config.Mux, func(context.Context, *actorapi.EffectsRequest) (*actorapi.EffectsResponse, error) {
		return &actorapi.EffectsResponse{FirstSeq: 1, Effects: [][]byte{testEffect}}, nil
	})
	actorapi.GetLayer.Handle(config.Mux, func(ctx context.Context, request *actorapi.InheritRequest) (*actorapi.InheritResponse, error) {
		if beforeGetLayer != nil {
			beforeGetLayer(ctx, pool)
		}
		whole, err := Call(ctx, pool, request.LayerID.Repo, actorapi.ExportLayer, &request.LayerID)
		if err != nil {
			return nil, err
		}
		return &actorapi.InheritResponse{Data: whole.Data}, nil
	})
	return pool
}

// newForkState returns an untouched fork of a new repository.
func newForkState() model.RepoState {
	return model.RepoState{ID: model.NewRepoID(1), Lineage: model.Lineage{Ancestors: []model.LayerID{{Repo: model.NewRepoID(1), Seq: 1, EffectID: 1}}}}
}

func checkRefs(ctx context.Context, pool *Pool, state model.RepoState) error {
	list, err := Call(ctx, pool, state.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: state})
	if err == nil && (len(list.Refs) != 1 || list.Refs[0] != testRef) {
		err = fmt.Errorf("refs are %v, expected %v", list.Refs, testRef)
	}
	return err
}

func readMetric(t *testing.T, name string) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("metric %s is not registered", name)
	return 0
}

func TestCall_hidesWorkerDeathsUpToLimit(t *testing.T) {
	var remainingKills atomic.Int32
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, func(ctx context.Context, pool *Pool) {
		if remainingKills.Add(-1) >= 0 {
			// The caller is the only worker with an actor.
			for _, p := range pool.supervisor.listProcesses() {
				if statistics, err := statisticsMethod.Call(ctx, p.conn, &actorapi.Empty{}); err == nil && statistics.ActorCount > 0 {
					_ = p.child.Kill()
					break // The retry may already have loaded the actor into another worker.
				}
			}
			<-ctx.Done()
		}
	})
	remainingKills.Store(maxDeathCount)
	require.Equal(t, status.Unavailable, status.GetCode(checkRefs(t.Context(), pool, newForkState())))

	crashCountBefore := readMetric(t, "gitfleet_worker_crashes_total")
	remainingKills.Store(maxDeathCount - 1)
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
	require.Equal(t, crashCountBefore+maxDeathCount-1, readMetric(t, "gitfleet_worker_crashes_total"))
	require.Eventually(t, func() bool { return pool.shared.workers[0].current.Load().isConnected() }, time.Minute, time.Millisecond)
}

func TestWorker_followsLifetimeOfNode(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	worker := pool.shared.workers[0].current.Load()
	processGroup, err := syscall.Getpgid(worker.getPID())
	require.NoError(t, err)
	require.Equal(t, syscall.Getpgrp(), processGroup)

	require.NoError(t, worker.child.Signal(syscall.SIGTERM))
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
	require.True(t, worker.isConnected())

	unsupervised, err := spawnProcess(pool.shared.workers[0].settings, transport.NewMux())
	require.NoError(t, err)
	require.NoError(t, unsupervised.waitUntilReady())
	unsupervised.conn.Close()
	exitState, err := unsupervised.child.Wait()
	require.NoError(t, err)
	require.True(t, exitState.Success())

	pool.Close()
	require.Empty(t, pool.supervisor.listProcesses())
	require.Equal(t, status.Unavailable, status.GetCode(checkRefs(t.Context(), pool, newForkState())))
}

func TestCall_fullQueueRefusesAndDoesNotBlockOthers(t *testing.T) {
	blocked := make(chan struct{})
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, func(ctx context.Context, _ *Pool) {
		blocked <- struct{}{}
		<-ctx.Done()
	})
	pool.queues.upload.Queue = newCallQueue(scheduler.Config{Capacity: 1})
	ctx, cancel := context.WithCancel(t.Context())
	upload := func() error {
		state := newForkState()
		_, err := Call(ctx, pool, state.ID, actorapi.Ingest, &actorapi.StageRequest{Repo: state})
		return err
	}
	var uploads errgroup.Group
	for range 1 + maxQueueLength {
		uploads.Go(upload)
	}
	<-blocked
	require.Eventually(t, func() bool {
		_, waitingCount := pool.queues.upload.GetUsage()
		return waitingCount == maxQueueLength
	}, time.Minute, time.Millisecond)
	require.Equal(t, status.Overloaded, status.GetCode(upload()))

	_, err := CallExclusive(t.Context(), pool, model.RepoID{}, actorapi.Prepare, &actorapi.PrepareRequest{})
	require.NoError(t, err)
	cancel()
	require.Contains(t, []status.Code{status.Overloaded, status.Unavailable}, status.GetCode(uploads.Wait()))
}

func TestCall_preemptsALongCallForAShortOneAndRepeatsIt(t *testing.T) {
	var isBlocking atomic.Bool
	isBlocking.Store(true)
	blocked := make(chan struct{})
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, func(ctx context.Context, _ *Pool) {
		if isBlocking.CompareAndSwap(true, false) {
			close(blocked)
			<-ctx.Done()
		}
	})
	pool.queues.fetch.Queue = newCallQueue(scheduler.Config{Capacity: 2, LongCapacity: 1, Reclaim: scheduler.PreemptLong})
	listRefs := func() error {
		state := newForkState()
		_, err := CallExclusive(t.Context(), pool, state.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: state})
		return err
	}
	long, err := pool.queues.fetch.Acquire(t.Context(), scheduler.Request{IsLong: true})
	require.NoError(t, err)
	crashCount := readMetric(t, "gitfleet_worker_crashes_total")
	var preempted errgroup.Group
	preempted.Go(listRefs)
	<-blocked
	require.NoError(t, listRefs())
	long.Release()
	require.NoError(t, preempted.Wait())
	require.Equal(t, crashCount, readMetric(t, "gitfleet_worker_crashes_total"))
}

func TestPool_oneActorPerWorkerServesMoreRepositoriesThanWorkers(t *testing.T) {
	const workerCount = 3
	// Every worker waits for an export at the same time.
	var arrivals sync.WaitGroup
	var arrivalCount atomic.Int32
	arrivals.Add(workerCount)
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, workerCount, 1), ActorsPerWorker: 1}, func(context.Context, *Pool) {
		if arrivalCount.Add(1) <= workerCount {
			arrivals.Done()
		}
		arrivals.Wait()
	})
	var calls errgroup.Group
	for range 100 {
		calls.Go(func() error { return checkRefs(t.Context(), pool, newForkState()) })
	}
	require.NoError(t, calls.Wait())
	// A scrape omits the workers that do not answer within scrapeTimeout.
	require.Eventually(t, func() bool { return readMetric(t, "gitfleet_active_actors") == workerCount }, time.Minute, time.Millisecond)
}

func TestPool_placesEachWorkerInOwnCgroup(t *testing.T) {
	hierarchy, err := cgroup.Open()
	if err != nil {
		prerequisite.ReportMissing(t, "no writable memory cgroup: %v", err)
	}
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 2, 0), Cgroups: hierarchy}, nil)
	var memberships []string
	for _, shared := range pool.shared.workers {
		membership, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", shared.current.Load().getPID()))
		require.NoError(t, err)
		require.Contains(t, string(membership), "gitfleet-worker-")
		memberships = append(memberships, string(membership))
	}
	require.NotEqual(t, memberships[0], memberships[1])
	require.NoError(t, checkRefs(t.Context(), pool, newForkState()))
	require.LessOrEqual(t, readMetric(t, "gitfleet_worker_peak_bytes"), float64(budget.WorkerBytes))
}

func TestPool_forwardsHTTP(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	response, err := pool.RequestContent(t.Context(), newForkState(), "/refs", nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, string(body), testRef.ID.String())
	_, err = pool.RequestContent(t.Context(), newForkState(), "/log?ref=absent", nil)
	require.Equal(t, status.NotFound, status.GetCode(err))
	callCount, _ := pool.shared.workers[0].actorCalls.calls.GetUsage()
	require.Zero(t, callCount)

	for query, expectedStatus := range map[string]int{"worker=0": http.StatusOK, "worker=99": http.StatusBadRequest} {
		recorder := httptest.NewRecorder()
		pool.ServeProfile(recorder, httptest.NewRequest(http.MethodGet, "/debug/pprof/heap?"+query, nil))
		require.Equal(t, expectedStatus, recorder.Code)
	}
}

// BenchmarkCall reports the CPU time of both processes for a call to an active actor.
func BenchmarkCall(b *testing.B) {
	readCPUTime := func() (total time.Duration) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var used syscall.Rusage
			require.NoError(b, syscall.Getrusage(who, &used))
			total += time.Duration(used.Utime.Nano() + used.Stime.Nano())
		}
		return total
	}
	for _, callerCount := range []int{1, 16} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			start, state := readCPUTime(), newForkState()
			pool := startPool(b, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
			var calls errgroup.Group
			for range callerCount {
				calls.Go(func() (err error) {
					for count := 0; count < b.N/callerCount && err == nil; count++ {
						err = checkRefs(b.Context(), pool, state)
					}
					return err
				})
			}
			require.NoError(b, calls.Wait())
			pool.Close()
			b.ReportMetric(float64(readCPUTime()-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
