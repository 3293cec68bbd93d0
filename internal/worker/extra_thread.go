package worker

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// threadRemovalDelay lets consecutive calls use one thread. A change of GOMAXPROCS waits for the end of a running
// garbage collection. See journal/design/landing-series.md.
const threadRemovalDelay = 500 * time.Millisecond

// extraThreads raises GOMAXPROCS so that nothing takes a shared worker's main thread from pushes: by one
// for each long call, and by one while any merge, checkpoint or derivation runs. See journal/measurements/main-job.md.
type extraThreads struct {
	mutex                                               sync.Mutex
	baseThreadCount, longCallCount, backgroundCallCount int
	// removal is nil unless GOMAXPROCS exceeds the needed count.
	removal *time.Timer
}

func newExtraThreads() *extraThreads { return &extraThreads{baseThreadCount: runtime.GOMAXPROCS(0)} }

func (t *extraThreads) addCalls(longDelta, backgroundDelta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.longCallCount += longDelta
	t.backgroundCallCount += backgroundDelta
	switch neededCount, currentCount := t.countNeededThreads(), runtime.GOMAXPROCS(0); {
	case neededCount < currentCount && t.removal == nil:
		t.removal = time.AfterFunc(threadRemovalDelay, t.removeUnneededThreads)
	case neededCount >= currentCount && t.removal != nil:
		t.removal.Stop()
		t.removal = nil
		fallthrough
	case neededCount > currentCount:
		runtime.GOMAXPROCS(neededCount)
	}
}

func (t *extraThreads) countNeededThreads() int {
	return t.baseThreadCount + t.longCallCount + min(t.backgroundCallCount, 1)
}

func (t *extraThreads) removeUnneededThreads() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removal = nil
	runtime.GOMAXPROCS(t.countNeededThreads())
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
