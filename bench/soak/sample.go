package soak

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/wait"
)

// The quantities that are sampled. Each is a panel of the plot.
const (
	nodeMemory   = "Node memory (MiB)"
	workerMemory = "Worker memory (MiB)"
	descriptors  = "Descriptors"
	goroutines   = "Goroutines"
	diskUse      = "Disk (MiB)"
	latency      = "Latency (ms)"
)

const (
	mebibyte = 1 << 20
	// blockBytes is the unit of st_blocks.
	blockBytes = 512
)

// processUsage is what some processes hold. Memory is resident and anonymous, so it excludes the page cache.
type processUsage struct{ mebibytes, descriptorCount float64 }

type nodeUsage struct {
	node, workers processUsage
	diskMebibytes float64
}

// recordSamples rewrites samples.csv after each sample, so that a running soak can be watched.
func (s *soak) recordSamples(ctx context.Context) error {
	start := time.Now()
	for elapsed, isActive := s.SampleInterval, true; isActive && elapsed <= s.Session.Duration; elapsed += s.SampleInterval {
		end := start.Add(elapsed)
		isActive = wait.Sleep(ctx, time.Until(end))
		s.history.times = append(s.history.times, elapsed)
		s.sampleNodes()
		latencies := s.run.Recorder.GetLatencies(end.Add(-s.SampleInterval).Unix(), end.Unix())
		s.history.addValue(latency, "p50", latencies.GetQuantile(0.5).Seconds()*1e3)
		s.history.addValue(latency, "p99", latencies.GetQuantile(0.99).Seconds()*1e3)
		s.sampleReferenceNode()
		if err := s.writeOutputFile("samples.csv", s.history.encodeCSV()); err != nil {
			return err
		}
	}
	return nil
}

// sampleNodes records the usage of the reference node, and the mean usage of the other running nodes.
func (s *soak) sampleNodes() {
	usages := make([]nodeUsage, len(s.cluster.Nodes))
	for index, node := range s.cluster.Nodes {
		s.processMutex.Lock()
		pid := node.PID
		s.processMutex.Unlock()
		if process, err := procfs.NewProc(pid); err == nil {
			usages[index] = nodeUsage{measureProcesses(process), measureProcesses(listWorkers(pid)...), measureDirectory(node.DataDirectory)}
		}
	}
	addValues := func(quantity string, getValue func(nodeUsage) float64) {
		var total, runningCount float64
		for _, usage := range usages[referenceIndex+1:] {
			if value := getValue(usage); value > 0 {
				total, runningCount = total+value, runningCount+1
			}
		}
		s.history.addValue(quantity, "reference", getValue(usages[referenceIndex]))
		s.history.addValue(quantity, "mean of others", total/max(runningCount, 1))
	}
	addValues(nodeMemory, func(u nodeUsage) float64 { return u.node.mebibytes })
	addValues(workerMemory, func(u nodeUsage) float64 { return u.workers.mebibytes })
	addValues(descriptors, func(u nodeUsage) float64 { return u.node.descriptorCount + u.workers.descriptorCount })
	addValues(diskUse, func(u nodeUsage) float64 { return u.diskMebibytes })
}

// sampleReferenceNode records the details that locate a leak or explain a change of latency.
func (s *soak) sampleReferenceNode() {
	readMetric := func(name string) float64 {
		return s.run.Deployment.SumMetrics(s.run.Deployment.Nodes[referenceIndex], name)
	}
	directory := s.cluster.Nodes[referenceIndex].DataDirectory
	syncs := syncTotals{readMetric("gitfleet_raft_log_sync_seconds_count"), readMetric("gitfleet_raft_log_sync_seconds_sum")}
	s.history.addValue(latency, "reference log sync", s.referenceSyncs.advanceTo(syncs))
	s.history.addValue(nodeMemory, "reference heap goal", readMetric("go_memstats_next_gc_bytes")/mebibyte)
	s.history.addValue(goroutines, "reference", readMetric("go_goroutines"))
	for _, name := range []string{"log", "repos", "catalog", "blobs", "cache"} {
		s.history.addValue(diskUse, "reference "+name, measureDirectory(filepath.Join(directory, name)))
	}
}

// syncTotals are the cumulative counters of a node's log syncs.
type syncTotals struct{ count, seconds float64 }

// advanceTo returns the mean milliseconds of the syncs up to current, or 0 if current could not be read.
func (t *syncTotals) advanceTo(current syncTotals) (milliseconds float64) {
	if current.count > t.count && current.seconds > t.seconds {
		milliseconds, *t = (current.seconds-t.seconds)/(current.count-t.count)*1e3, current
	}
	return milliseconds
}

// listWorkers returns the other processes of the group that the node with the given pid leads.
func listWorkers(nodePID int) (workers []procfs.Proc) {
	processes, _ := procfs.AllProcs() // Without /proc there is nothing to list.
	for _, process := range processes {
		if group, err := unix.Getpgid(process.PID); err == nil && group == nodePID && process.PID != nodePID {
			workers = append(workers, process)
		}
	}
	return workers
}

// measureProcesses counts a process that has exited as 0.
func measureProcesses(processes ...procfs.Proc) (total processUsage) {
	for _, process := range processes {
		status, _ := process.NewStatus()
		descriptorCount, _ := process.FileDescriptorsLen()
		total.mebibytes += float64(status.RssAnon) / mebibyte
		total.descriptorCount += float64(descriptorCount)
	}
	return total
}

// measureDirectory returns the allocated space beneath directory. It skips files that disappear meanwhile.
func measureDirectory(directory string) (mebibytes float64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			mebibytes += float64(stat.Blocks) * blockBytes / mebibyte
		}
		return nil
	})
	return mebibytes
}
