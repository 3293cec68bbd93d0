package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const processesFile = "cgroup.procs"

// controlFiles names what differs between the two cgroup versions.
type controlFiles struct {
	fileSystem, limit, peak, events string
}

var (
	filesV1 = controlFiles{"cgroup", "memory.limit_in_bytes", "memory.max_usage_in_bytes", "memory.oom_control"}
	filesV2 = controlFiles{"cgroup2", "memory.max", "memory.peak", "memory.events"}

	lastSerial atomic.Int64
)

// Group is a memory cgroup.
type Group struct {
	directory  string
	files      *controlFiles
	limitBytes int64
}

// Usage is the history of a group. A value that the kernel does not report is 0.
type Usage struct {
	// PeakBytes includes reclaimable page cache.
	PeakBytes int64
	// OOMKillCount includes the kills for which the machine or an enclosing group was out of memory.
	OOMKillCount int64
}

// CreateGroup returns a new group that may use limitBytes of memory and no swap.
func (h *Hierarchy) CreateGroup(limitBytes int64) (*Group, error) {
	name := fmt.Sprintf(groupNameFormat, os.Getpid(), lastSerial.Add(1))
	group := &Group{directory: filepath.Join(h.directory, name), files: h.files, limitBytes: limitBytes}
	// The directory exists if an earlier process had the same id, as in a container. A new
	// one starts without that process's peak and OOM kills.
	_ = unix.Rmdir(group.directory)
	if err := os.Mkdir(group.directory, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create cgroup: %w", err)
	}
	if err := group.setLimit(strconv.FormatInt(limitBytes, 10)); err != nil {
		return nil, errors.Join(fmt.Errorf("limit cgroup to %d bytes: %w", limitBytes, err), group.Remove())
	}
	return group, nil
}

func (g *Group) setLimit(limitBytes string) error {
	if err := writeControl(g.directory, g.files.limit, limitBytes); err != nil {
		return err
	}
	swapSettings := map[string]string{"memory.swap.max": "0"}
	if g.files == &filesV1 {
		swapSettings = map[string]string{"memory.memsw.limit_in_bytes": limitBytes, "memory.swappiness": "0"}
	}
	for name, value := range swapSettings {
		// A kernel without swap accounting lacks these files.
		if err := writeControl(g.directory, name, value); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// AttachProcess moves all threads of the process into the group.
func (g *Group) AttachProcess(pid int) error {
	return writeControl(g.directory, processesFile, strconv.Itoa(pid))
}

// ReadUsage returns the group's counters.
func (g *Group) ReadUsage() Usage {
	return Usage{PeakBytes: g.readCounter(g.files.peak, ""), OOMKillCount: g.readCounter(g.files.events, "oom_kill ")}
}

// WasKilledAtLimit reports whether the group has had an OOM kill and has exhausted its own limit.
// Cgroup v1 does not count the latter, so there a peak at the limit suffices.
func (g *Group) WasKilledAtLimit() bool {
	usage := g.ReadUsage()
	if g.files == &filesV1 {
		return usage.OOMKillCount > 0 && usage.PeakBytes > g.limitBytes-int64(os.Getpagesize())
	}
	return usage.OOMKillCount > 0 && g.readCounter(g.files.events, "oom ") > 0
}

// readCounter returns the number after the first line prefix in a control file, or 0.
func (g *Group) readCounter(name, prefix string) int64 {
	content, _ := os.ReadFile(filepath.Join(g.directory, name))
	for line := range strings.Lines(string(content)) {
		if text, found := strings.CutPrefix(line, prefix); found {
			value, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
			return value
		}
	}
	return 0
}

// Remove deletes the group, whose processes must have exited.
func (g *Group) Remove() error {
	if err := unix.Rmdir(g.directory); err != nil {
		return fmt.Errorf("remove cgroup %s: %w", g.directory, err)
	}
	return nil
}

// writeControl writes to an existing control file.
func writeControl(directory, name, value string) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
