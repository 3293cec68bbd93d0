package worker

import (
	"fmt"
	"runtime"

	"gitfleet/internal/support/budget"
)

// budget divides a worker's memory. What the Go runtime does not use is left for SQLite,
// kernel structures and the page cache of packs and indexes. See package quota.
type processLimits struct {
	// residentBytes is for actors and inherited layers; runtimeBytes includes it.
	residentBytes int64
	runtimeBytes  int64
	gcPercent     int
	threadCount   int
}

func getProcessLimits(exclusive bool) processLimits {
	if exclusive {
		return processLimits{residentBytes: 24 << 20, runtimeBytes: 80 << 20, gcPercent: 100, threadCount: 4}
	}
	return processLimits{residentBytes: budget.ResidentBytes, runtimeBytes: 88 << 20, gcPercent: 800, threadCount: 1}
}

// listVariables returns the environment that configures the runtime from its start.
func (b processLimits) listVariables() []string {
	return []string{
		fmt.Sprint("GOMEMLIMIT=", b.runtimeBytes),
		fmt.Sprint("GOGC=", b.gcPercent),
		fmt.Sprint("GOMAXPROCS=", min(b.threadCount, runtime.NumCPU())),
		// Otherwise glibc keeps SQLite's freed memory once for every thread that has run it.
		"MALLOC_ARENA_MAX=1",
		"MALLOC_TRIM_THRESHOLD_=2097152",
	}
}
