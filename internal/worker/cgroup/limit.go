package cgroup

import (
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// ReadMemoryLimit returns the memory that this process and its children may use together: that of the
// machine, or the lowest limit among the process's cgroup and the ancestors of that.
func ReadMemoryLimit() (int64, error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return 0, err
	}
	limitBytes := int64(system.Totalram) * int64(system.Unit)
	if hierarchy, err := findOwnHierarchy(); err == nil { // Without a memory controller there is no other limit.
		limitBytes = hierarchy.applyLimits(limitBytes)
	}
	return limitBytes, nil
}

// applyLimits returns the lowest of limitBytes and the limits that apply to the hierarchy.
func (h *Hierarchy) applyLimits(limitBytes int64) int64 {
	for directory := h.directory; strings.HasPrefix(directory, h.mountPoint); directory = filepath.Dir(directory) {
		group := Group{directory: directory, files: h.files}
		// Under v1, memory.stat also covers the ancestors that a container's mount hides.
		for _, limit := range []int64{group.readCounter(h.files.limit, ""), group.readCounter("memory.high", ""), group.readCounter("memory.stat", "hierarchical_memory_limit ")} {
			if limit > 0 { // "max" reads as 0.
				limitBytes = min(limitBytes, limit)
			}
		}
		if directory == "/" {
			break
		}
	}
	return limitBytes
}
