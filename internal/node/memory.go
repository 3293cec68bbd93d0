package node

import (
	"cmp"
	"log/slog"
	"runtime"

	"gitfleet/internal/worker"
	"gitfleet/internal/worker/cgroup"
)

const (
	minDefaultHeapBytes = 256 << 20
	maxDefaultHeapBytes = 4 << 30
	// minReserveBytes covers the catalog's block cache, which is outside the heap, and the program.
	minReserveBytes = 128 << 20
)

// memoryPlan divides the memory of a node. See journal/design/worker-pool.md.
type memoryPlan struct {
	limitBytes, heapBytes int64
	// reserveBytes is left for the page cache, socket buffers and what else is outside the heap.
	reserveBytes int64
	workers      worker.Counts
}

func computeMemoryPlan(config *Config, limitBytes int64, coreCount int) memoryPlan {
	plan := memoryPlan{limitBytes: limitBytes, reserveBytes: max(limitBytes/8, minReserveBytes)}
	plan.heapBytes = cmp.Or(config.HeapBytes, min(max(limitBytes/3, minDefaultHeapBytes), maxDefaultHeapBytes))
	plan.workers = worker.ComputeCounts(limitBytes-plan.heapBytes-plan.reserveBytes, coreCount, config.WorkerCount, config.ActorsPerWorker)
	return plan
}

func (p *memoryPlan) getMaxBytes() int64 {
	return p.heapBytes + p.reserveBytes + p.workers.GetMaxBytes()
}

// planMemory divides config.MemoryBytes, or else the memory of the machine or container.
func planMemory(config *Config) (memoryPlan, error) {
	limitBytes, err := cgroup.ReadMemoryLimit()
	if err != nil {
		return memoryPlan{}, err
	}
	plan := computeMemoryPlan(config, min(cmp.Or(config.MemoryBytes, limitBytes), limitBytes), cmp.Or(config.CPUCount, runtime.GOMAXPROCS(0)))
	attributes := []any{
		"limit_bytes", plan.limitBytes, "max_bytes", plan.getMaxBytes(), "heap_bytes", plan.heapBytes,
		"max_shared_workers", plan.workers.Shared + plan.workers.Dedicated, "max_exclusive_workers", plan.workers.Exclusive,
	}
	if plan.getMaxBytes() > plan.limitBytes {
		slog.Warn("the node exceeds its memory limit if all workers are full; give it 2 GiB or more, or lower --heap-bytes or --workers", attributes...)
	} else {
		slog.Info("divided memory", attributes...)
	}
	return plan, nil
}
