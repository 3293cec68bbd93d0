package threads

import (
	"runtime"
	"runtime/metrics"
)

// earlyCollectionShare of the growth from the live heap to its goal precedes the runtime's own trigger. That is
// at 70 to 95%, and the slower the last collections were, the earlier. See journal/design/heap-headroom.md.
const earlyCollectionShare = 0.65

// collector starts each garbage collection just before the runtime would, with all threads. On one thread
// marking delays every request, and GOMAXPROCS cannot change once it has begun.
type collector struct {
	cycleCount uint64
	// These count all bytes ever allocated, up to the last sample and up to about the end of the last collection.
	allocatedBytes, cycleStartBytes uint64
}

type heapSample struct{ cycleCount, allocatedBytes, liveBytes, goalBytes uint64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return heapSample{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// isDue reports whether the heap would pass earlyCollectionShare before the next sample.
func (c *collector) isDue(heap heapSample) bool {
	if heap.cycleCount != c.cycleCount {
		c.cycleCount, c.cycleStartBytes = heap.cycleCount, c.allocatedBytes
	}
	expectedBytes := 2*heap.allocatedBytes - c.allocatedBytes - c.cycleStartBytes
	c.allocatedBytes = heap.allocatedBytes
	return heap.goalBytes > heap.liveBytes && float64(expectedBytes) > earlyCollectionShare*float64(heap.goalBytes-heap.liveBytes)
}

// collectIfDue follows each sample of the governor. threadCount is the number of threads without RequestAll.
func (c *collector) collectIfDue(threadCount int) {
	if !c.isDue(readHeapSample()) || threadCount >= GetLimit() {
		return
	}
	setThreadCount(GetLimit())
	if readHeapSample().cycleCount == c.cycleCount { // Otherwise setThreadCount has waited for the runtime's collection.
		runtime.GC()
	}
}
