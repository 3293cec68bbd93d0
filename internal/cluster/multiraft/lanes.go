package multiraft

import (
	"runtime"
	"sync"
	"sync/atomic"

	"gitfleet/internal/support/panics"
)

const (
	maxLaneCount = 32
	// tasksPerGoroutine take about 0.1 ms, which outweighs the start of a goroutine.
	tasksPerGoroutine = 32
)

// runLanes implements core.Config.RunLanes. The caller takes lanes too, so it never waits for a goroutine to be scheduled.
// A batch has enough tasks for further goroutines only if the executor is behind.
func runLanes(laneCount, taskCount int, runLane func(index int)) {
	goroutineCount := min(laneCount, taskCount/tasksPerGoroutine)
	if goroutineCount < 2 {
		for index := range laneCount {
			runLane(index)
		}
		return
	}
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(laneCount)
	takeLanes := func() {
		defer panics.ExitOnPanic()
		for index := int(takenCount.Add(1)) - 1; index < laneCount; index = int(takenCount.Add(1)) - 1 {
			runLane(index)
			unfinished.Done()
		}
	}
	for range min(goroutineCount, (runtime.GOMAXPROCS(0)+2)/2) - 1 {
		go takeLanes()
	}
	takeLanes()
	unfinished.Wait()
}
