package deployment

import (
	"io/fs"
	"path/filepath"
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

// SumFileSizes returns the size of the files below subdirectory of each local node's data directory.
func (d *Deployment) SumFileSizes(subdirectory string) (total int64) {
	for _, node := range d.Nodes {
		if node.DataDirectory == "" {
			continue
		}
		_ = filepath.Walk(filepath.Join(node.DataDirectory, subdirectory), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() { // A file may be removed meanwhile.
				total += info.Size()
			}
			return nil
		})
	}
	return total
}
