package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
)

const (
	// headroomCycleCount collections must all see a larger live heap before the headroom grows.
	headroomCycleCount = 4
	// percentStep keeps small variations from changing the setting, which stops the world.
	percentStep = 25
)

// heapHeadroom derives the heap goal from the smallest live heap of the latest collections.
// Otherwise the buffers of one large request, if a collection finds them live, would
// raise the resident set by a multiple of their size. See journal/design/many-refs.md.
type heapHeadroom struct {
	recentLiveBytes []uint64
	percent         int
}

func newHeapHeadroom() *heapHeadroom {
	return &heapHeadroom{recentLiveBytes: []uint64{heapBallastBytes}, percent: garbageCollectionPercent}
}

// computePercent returns the GC percentage after a collection that left liveBytes.
func (h *heapHeadroom) computePercent(liveBytes uint64) int {
	h.recentLiveBytes = append(h.recentLiveBytes[max(len(h.recentLiveBytes)+1-headroomCycleCount, 0):], liveBytes)
	goalBytes := slices.Min(h.recentLiveBytes) * (100 + garbageCollectionPercent) / 100
	percent := int(100*goalBytes/liveBytes) - 100
	return max((percent+percentStep/2)/percentStep, 1) * percentStep
}

// watchNextCollection adjusts the percentage after every later collection.
func (h *heapHeadroom) watchNextCollection() {
	runtime.AddCleanup(new(heapHeadroom), func(h *heapHeadroom) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
		metrics.Read(samples)
		if percent := h.computePercent(max(samples[0].Value.Uint64(), heapBallastBytes)); percent != h.percent {
			h.percent = percent
			debug.SetGCPercent(percent)
		}
		metrics.Read(samples) // The percentage changes the goal.
		requestHugePages(samples[1].Value.Uint64())
		h.watchNextCollection()
	}, h)
}
