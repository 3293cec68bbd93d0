package deployment

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadWrittenBytes returns the bytes that the local nodes and their workers have written to files,
// without those that were deleted before they reached the device.
func (d *Deployment) ReadWrittenBytes() (total int64) {
	processes, _ := procfs.AllProcs() // Without /proc, the result is 0.
	for _, process := range processes {
		group, err := unix.Getpgid(process.PID)
		if err != nil || group == 0 || !slices.ContainsFunc(d.Nodes, func(node *Node) bool { return node.PID == group }) {
			continue
		}
		if counters, err := process.IO(); err == nil {
			total += int64(counters.WriteBytes) - counters.CancelledWriteBytes
		}
	}
	return total
}
