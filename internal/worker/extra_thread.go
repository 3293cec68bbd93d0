package worker

import (
	"context"
	"runtime"
	"sync"
)

// extraThreads raises GOMAXPROCS so that nothing takes a shared worker's main thread from pushes: by one
// for each long call, and by one while any merge, checkpoint or derivation runs. See journal/measurements/main-job.md.
type extraThreads struct {
	mutex                                               sync.Mutex
	baseThreadCount, longCallCount, backgroundCallCount int
}

func newExtraThreads() *extraThreads { return &extraThreads{baseThreadCount: runtime.GOMAXPROCS(0)} }

func (t *extraThreads) addCalls(longDelta, backgroundDelta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.longCallCount += longDelta
	t.backgroundCallCount += backgroundDelta
	runtime.GOMAXPROCS(t.baseThreadCount + t.longCallCount + min(t.backgroundCallCount, 1))
}

// useExtraThread counts each call of handle as a background call.
func useExtraThread[Request, Response any](threads *extraThreads, handle func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		threads.addCalls(0, 1)
		defer threads.addCalls(0, -1)
		return handle(ctx, request)
	}
}
