package deployment

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/support/threads"
)

const (
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick     = 10 * time.Millisecond
	scrapeTimeout = time.Second
)

// CPUMeter accumulates the user and system time of each node and its child processes.
// A node that dies counts up to the last Update before its death. A restarted node counts
// again only if it is remote. A CPUMeter is not safe for concurrent use.
type CPUMeter struct {
	deployment *Deployment
	// readings are the last cumulative times, in node order, or 0 until a node has been read.
	readings []time.Duration
	used     map[string]time.Duration
}

// NewCPUMeter starts measuring.
func (d *Deployment) NewCPUMeter() *CPUMeter {
	return &CPUMeter{deployment: d, readings: d.readCPU(), used: map[string]time.Duration{}}
}

// Update returns the CPU time of each node since NewCPUMeter.
func (m *CPUMeter) Update() map[string]time.Duration {
	for index, reading := range m.deployment.readCPU() {
		// Without an earlier reading, the time was spent before the measurement started.
		if m.readings[index] == 0 {
			m.readings[index] = reading
		}
		// A small decrease means that a child was reaped during the reading, and the next
		// reading corrects it. A large one is a restart.
		if reading > 0 && reading < m.readings[index]/2 {
			m.readings[index] = 0
		}
		if reading > m.readings[index] {
			m.used[m.deployment.Nodes[index].ID] += reading - m.readings[index]
			m.readings[index] = reading
		}
	}
	return m.used
}

// Sum is Update for all nodes together.
func (m *CPUMeter) Sum() (total time.Duration) {
	for _, used := range m.Update() {
		total += used
	}
	return total
}

// readCPU returns the cumulative CPU time of each node, or 0 for one that cannot be read.
func (d *Deployment) readCPU() []time.Duration {
	readings := make([]time.Duration, len(d.Nodes))
	groups := map[int]*time.Duration{}
	var scrapes sync.WaitGroup
	for index, node := range d.Nodes {
		if node.PID != 0 {
			groups[node.PID] = &readings[index]
		} else {
			scrapes.Go(func() {
				seconds := d.SumMetrics(node, "process_cpu_seconds_total", "gitfleet_worker_cpu_seconds_total")
				readings[index] = time.Duration(seconds * float64(time.Second))
			})
		}
	}
	if len(groups) > 0 {
		addGroupCPU(groups)
	}
	scrapes.Wait()
	return readings
}

// addGroupCPU adds the CPU time of every process, and of the children it has reaped, to its group's total.
func addGroupCPU(groups map[int]*time.Duration) {
	processes, _ := procfs.AllProcs() // Without /proc, every reading stays 0.
	for _, process := range processes {
		if group, err := unix.Getpgid(process.PID); err != nil || groups[group] == nil {
			continue
		}
		if stat, err := process.Stat(); err == nil && groups[stat.PGRP] != nil {
			// The clock of a new process is 0 until its first context switch, and 0 would mean unreadable.
			*groups[stat.PGRP] += max(threads.ReadCPUTime(process.PID), time.Nanosecond) + time.Duration(stat.CUTime+stat.CSTime)*clockTick
		}
	}
}

// MeasureKernelThreads returns a function that returns the CPU time of this machine's kernel threads
// since this call. It omits those that have exited, and all in a container that hides them.
func MeasureKernelThreads() (readUsed func() time.Duration) {
	start := readKernelThreadCPU()
	return func() (total time.Duration) {
		for pid, reading := range readKernelThreadCPU() {
			total += max(reading-start[pid], 0)
		}
		return total
	}
}

func readKernelThreadCPU() map[int]time.Duration {
	const kernelThreadFlag = 0x200000
	readings := map[int]time.Duration{}
	processes, _ := procfs.AllProcs() // Without /proc, the result is empty.
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && stat.Flags&kernelThreadFlag != 0 {
			readings[process.PID] = threads.ReadCPUTime(process.PID)
		}
	}
	return readings
}

// SumMetrics returns the sum of a node's unlabelled metrics with the given names, or 0 if they cannot be read.
func (d *Deployment) SumMetrics(node *Node, names ...string) (total float64) {
	metrics := d.ReadMetrics(node)
	for _, name := range names {
		total += metrics[name]
	}
	return total
}

// ReadMetrics returns a node's metrics by their names with labels, or none if they cannot be read.
func (d *Deployment) ReadMetrics(node *Node) map[string]float64 {
	endpoint := *node.Endpoint
	endpoint.Timeout = scrapeTimeout
	text, err := gitclient.API{Endpoint: &endpoint, Token: d.AdminToken}.Call(http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if number, err := strconv.ParseFloat(value, 64); err == nil {
			metrics[name] = number
		}
	}
	return metrics
}
