package worker

import (
	"context"
	"runtime"
	"sync"

	"gitfleet/internal/actorapi"
)

type compactFunc = func(context.Context, *actorapi.StageRequest) (*actorapi.StageResponse, error)

// addCompactionThread raises GOMAXPROCS by one while any call of compact runs, so that a merge
// does not take a shared worker's only thread from pushes. See journal/main-job.md.
func addCompactionThread(compact compactFunc) compactFunc {
	var mutex sync.Mutex
	callCount, baseThreadCount := 0, runtime.GOMAXPROCS(0)
	addCalls := func(delta int) {
		mutex.Lock()
		defer mutex.Unlock()
		callCount += delta
		runtime.GOMAXPROCS(baseThreadCount + min(callCount, 1))
	}
	return func(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
		addCalls(1)
		defer addCalls(-1)
		return compact(ctx, request)
	}
}
