package worker

import (
	"context"
	"runtime"
	"sync"
)

// extraThread raises GOMAXPROCS by one while any long call runs, so that a merge, a checkpoint or a derived
// pack does not take a shared worker's only thread from pushes. See journal/main-job.md.
type extraThread struct {
	mutex                      sync.Mutex
	callCount, baseThreadCount int
}

func newExtraThread() *extraThread { return &extraThread{baseThreadCount: runtime.GOMAXPROCS(0)} }

func (t *extraThread) addCalls(delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callCount += delta
	runtime.GOMAXPROCS(t.baseThreadCount + min(t.callCount, 1))
}

// useExtraThread counts each call of handle as a long call.
func useExtraThread[Request, Response any](thread *extraThread, handle func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		thread.addCalls(1)
		defer thread.addCalls(-1)
		return handle(ctx, request)
	}
}
