package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"gitfleet/internal/support/threads"
)

const (
	garbageCollectionPercent = 200
	heapBallastBytes         = 16 << 20
	// heapSampleBytes is eight times the default, because each sample of the heap profile walks a deep stack.
	heapSampleBytes = 4 << 20
)

// heapBallast is never written, so it is not resident. It counts as live heap, which stops a
// node with little live data from collecting after every few megabytes of request garbage.
var heapBallast []byte

// configureRuntime applies the CPU and heap settings. GOGC and GOMEMLIMIT take precedence.
func configureRuntime(cpuCount int, heapBytes int64) {
	runtime.MemProfileRate = heapSampleBytes
	if cpuCount > 0 {
		runtime.GOMAXPROCS(cpuCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
		heapBallast = make([]byte, heapBallastBytes)
		runtime.KeepAlive(heapBallast)
		newHeapHeadroom().watchNextCollection()
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBytes)
	}
}

// startThreadGovernor follows the start of every component, because those size themselves by GOMAXPROCS.
func (n *node) startThreadGovernor() {
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	go threads.Govern(ctx)
}
