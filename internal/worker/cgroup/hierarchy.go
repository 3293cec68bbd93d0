// Package cgroup limits the memory of child processes with Linux cgroups, v1 or v2.
// It creates groups only beneath the one that the process was started in.
package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// leafName is the v2 group that the calling process moves to, because a group with
	// processes cannot enable a controller for its children.
	leafName = "gitfleet-node"
	// groupNameFormat takes the creator's process id and a serial number.
	groupNameFormat = "gitfleet-worker-%d-%d"
)

// mountEscapes decodes a path in /proc/self/mountinfo. The names of systemd units contain backslashes.
var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// Hierarchy is a directory in which memory cgroups can be created.
type Hierarchy struct {
	directory, mountPoint string
	files                 *controlFiles
}

// Open finds the memory cgroup of this process, checks that it can hold limited groups,
// and removes the empty groups of processes that no longer exist. Under cgroup v2 the
// cgroup must be delegated, and Open moves this process into a leaf.
func Open() (*Hierarchy, error) {
	hierarchy, err := findOwnHierarchy()
	if err != nil {
		return nil, err
	}
	if hierarchy.files == &filesV2 {
		if err := hierarchy.enableMemoryController(); err != nil {
			return nil, fmt.Errorf("the memory controller of cgroup %s is not delegated to this process alone: %w", hierarchy.directory, err)
		}
	}
	const probeLimitBytes = 64 << 20
	probe, err := hierarchy.CreateGroup(probeLimitBytes)
	if err != nil {
		return nil, err
	}
	hierarchy.RemoveStaleGroups()
	return hierarchy, probe.Remove()
}

func findOwnHierarchy() (*Hierarchy, error) {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	return findHierarchy(string(membership), string(mounts))
}

// findHierarchy interprets /proc/self/cgroup and /proc/self/mountinfo. On a hybrid
// system the memory controller belongs to v1 if that lists it.
func findHierarchy(membership, mounts string) (*Hierarchy, error) {
	var path string
	var files *controlFiles
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) == 3 && listsMemory(fields[1]) {
			path, files = fields[2], &filesV1
			break
		}
		if len(fields) == 3 && fields[0] == "0" {
			path, files = fields[2], &filesV2
		}
	}
	if files == nil {
		return nil, errors.New("/proc/self/cgroup lists no memory controller")
	}
	for line := range strings.Lines(mounts) {
		mountPart, fileSystemPart, _ := strings.Cut(line, " - ")
		mount, fileSystem := strings.Fields(mountPart), strings.Fields(fileSystemPart)
		if len(mount) < 5 || len(fileSystem) < 3 || fileSystem[0] != files.fileSystem ||
			files == &filesV1 && !listsMemory(fileSystem[2]) {
			continue
		}
		root, mountPoint := mountEscapes.Replace(mount[3]), mountEscapes.Replace(mount[4])
		if relative, isBeneath := cutRoot(path, root); isBeneath {
			return &Hierarchy{directory: filepath.Join(mountPoint, relative), mountPoint: mountPoint, files: files}, nil
		}
	}
	return nil, fmt.Errorf("memory cgroup %s is not mounted", path)
}

// cutRoot returns the part of path beneath root. Neither may be cleaned: outside the process's
// cgroup namespace they start with "/..", and without that they would name another cgroup.
func cutRoot(path, root string) (relative string, isBeneath bool) {
	relative, isBeneath = strings.CutPrefix(path+"/", strings.TrimSuffix(root, "/")+"/")
	return relative, isBeneath && !strings.HasPrefix(relative, "../")
}

func listsMemory(list string) bool { return slices.Contains(strings.Split(list, ","), "memory") }

func (h *Hierarchy) enableMemoryController() error {
	if filepath.Base(h.directory) == leafName { // The parent process has moved already.
		h.directory = filepath.Dir(h.directory)
		return writeControl(h.directory, "cgroup.subtree_control", "+memory")
	}
	controllers, err := os.ReadFile(filepath.Join(h.directory, "cgroup.controllers"))
	if err != nil {
		return err
	}
	if available := strings.Fields(string(controllers)); !slices.Contains(available, "memory") {
		return fmt.Errorf("cgroup.controllers lists only %v", available)
	}
	leaf, pid := filepath.Join(h.directory, leafName), strconv.Itoa(os.Getpid())
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return err
	}
	err = writeControl(leaf, processesFile, pid)
	if err == nil {
		err = writeControl(h.directory, "cgroup.subtree_control", "+memory")
	}
	if err != nil {
		// Best effort: the caller continues without cgroups or exits.
		_ = writeControl(h.directory, processesFile, pid)
		_ = unix.Rmdir(leaf)
	}
	return err
}

// RemoveStaleGroups removes the empty groups whose creator has exited.
func (h *Hierarchy) RemoveStaleGroups() {
	entries, _ := os.ReadDir(h.directory)
	for _, entry := range entries {
		var pid, serial int
		if _, err := fmt.Sscanf(entry.Name(), groupNameFormat, &pid, &serial); err != nil || pid <= 0 {
			continue
		}
		if errors.Is(unix.Kill(pid, 0), unix.ESRCH) {
			_ = unix.Rmdir(filepath.Join(h.directory, entry.Name())) // The kernel refuses a populated group.
		}
	}
}
