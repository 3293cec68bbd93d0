package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// headroomCycleCount collections must all see a larger live heap, or a faster allocation, before the headroom grows.
	headroomCycleCount = 4
	// percentStep keeps small variations from changing the setting, which stops the world.
	percentStep = 25
	// A heap whose goal is at least minHugeHeapBytes gets the headroom for minCollectionInterval of allocation, up to
	// maxHeadroomFactor times its live bytes and a goal of the heap's limit divided by maxGoalDivisor. See journal/design/heap-headroom.md.
	minCollectionInterval = 15 * time.Second
	maxHeadroomFactor     = 7
	maxGoalDivisor        = 3
)

// heapHeadroom derives the heap goal from the smallest live heap of the latest collections.
// Otherwise the buffers of one large request, if a collection finds them live, would
// raise the resident set by a multiple of their size. See journal/design/many-refs.md.
type heapHeadroom struct {
	recentCycles []heapCycle
	percent      int
	// allocatedBytes had been allocated in all when the last collection ended, at endTime.
	allocatedBytes uint64
	endTime        time.Time
}

// heapCycle describes a collection, and the allocation since the previous one.
type heapCycle struct{ liveBytes, bytesPerSecond uint64 }

func newHeapHeadroom() *heapHeadroom {
	return &heapHeadroom{recentCycles: []heapCycle{{liveBytes: heapBallastBytes}}, percent: garbageCollectionPercent, endTime: time.Now()}
}

// computePercent returns the GC percentage after the collection latest. limitBytes is the limit of the heap.
func (h *heapHeadroom) computePercent(latest heapCycle, limitBytes uint64) int {
	h.recentCycles = append(h.recentCycles[max(len(h.recentCycles)+1-headroomCycleCount, 0):], latest)
	lasting := latest
	for _, cycle := range h.recentCycles {
		lasting = heapCycle{min(lasting.liveBytes, cycle.liveBytes), min(lasting.bytesPerSecond, cycle.bytesPerSecond)}
	}
	goalBytes := lasting.liveBytes * (100 + garbageCollectionPercent) / 100
	if goalBytes >= minHugeHeapBytes {
		headroomBytes := min(lasting.bytesPerSecond*uint64(minCollectionInterval/time.Second), lasting.liveBytes*maxHeadroomFactor)
		goalBytes = max(goalBytes, min(lasting.liveBytes+headroomBytes, limitBytes/maxGoalDivisor))
	}
	percent := int(100*goalBytes/latest.liveBytes) - 100
	return max((percent+percentStep/2)/percentStep, 1) * percentStep
}

// watchNextCollection adjusts the percentage after every later collection.
func (h *heapHeadroom) watchNextCollection() {
	runtime.AddCleanup(new(heapHeadroom), func(h *heapHeadroom) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
		metrics.Read(samples)
		latest := heapCycle{
			liveBytes:      max(samples[0].Value.Uint64(), heapBallastBytes),
			bytesPerSecond: (samples[2].Value.Uint64() - h.allocatedBytes) * 1000 / uint64(time.Since(h.endTime).Milliseconds()+1),
		}
		h.allocatedBytes, h.endTime = samples[2].Value.Uint64(), time.Now()
		if percent := h.computePercent(latest, samples[3].Value.Uint64()); percent != h.percent {
			h.percent = percent
			debug.SetGCPercent(percent)
		}
		metrics.Read(samples) // The percentage changes the goal.
		requestHugePages(samples[1].Value.Uint64())
		h.watchNextCollection()
	}, h)
}
