package deployment

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// PinNodes divides the CPUs on which the local nodes may run equally among them. A node's workers,
// also those that it starts later, share its CPUs.
func (d *Deployment) PinNodes() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(d.Nodes[0].PID, &allowed); err != nil {
		return fmt.Errorf("read the CPUs of node %s: %w", d.Nodes[0].ID, err)
	}
	cpusPerNode := allowed.Count() / len(d.Nodes)
	if cpusPerNode == 0 {
		return fmt.Errorf("%d nodes cannot have CPUs of their own on %d CPUs", len(d.Nodes), allowed.Count())
	}
	cpusByGroup, cpu := map[int]*unix.CPUSet{}, 0
	for _, node := range d.Nodes {
		cpus := new(unix.CPUSet)
		for ; cpus.Count() < cpusPerNode; cpu++ {
			if allowed.IsSet(cpu) {
				cpus.Set(cpu)
			}
		}
		cpusByGroup[node.PID] = cpus
	}
	// The second pass finds the threads that unpinned ones started during the first.
	return errors.Join(pinProcessGroups(cpusByGroup), pinProcessGroups(cpusByGroup))
}

func pinProcessGroups(cpusByGroup map[int]*unix.CPUSet) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		group, _ := unix.Getpgid(process.PID) // A process or thread may have exited.
		if cpusByGroup[group] == nil {
			continue
		}
		threads, _ := procfs.AllThreads(process.PID)
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, cpusByGroup[group])
		}
	}
	return err
}
