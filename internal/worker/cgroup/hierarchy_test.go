package cgroup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestFindHierarchy(t *testing.T) {
	const (
		mountCPU       = "37 36 0:33 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n"
		mountV1        = "40 36 0:36 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
		mountContainer = "40 36 0:36 /docker/a /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
		mountV2        = "46 36 0:42 / /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw\n"
		mountOuter     = "45 36 0:42 /../.. /host/cgroup rw - cgroup2 cgroup2 rw\n"
		mountEscaped   = `46 36 0:42 /a\134x2db.scope /c\040d rw - cgroup2 cgroup2 rw`
	)
	for name, test := range map[string]struct {
		membership, mounts string
		expected           *Hierarchy
	}{
		"hybrid":       {"4:memory:/a/b\n1:cpu:/\n0::/c\n", mountV2 + mountCPU + mountV1, &Hierarchy{"/sys/fs/cgroup/memory/a/b", "/sys/fs/cgroup/memory", &filesV1}},
		"container":    {"4:memory:/docker/a\n", mountContainer, &Hierarchy{"/sys/fs/cgroup/memory", "/sys/fs/cgroup/memory", &filesV1}},
		"unified":      {"0::/system.slice/g.service\n", mountV2, &Hierarchy{"/sys/fs/cgroup/system.slice/g.service", "/sys/fs/cgroup", &filesV2}},
		"escaped":      {`0::/a\x2db.scope/e`, mountEscaped, &Hierarchy{"/c d/e", "/c d", &filesV2}},
		"namespace":    {"0::/\n", mountOuter + mountV2, &Hierarchy{"/sys/fs/cgroup", "/sys/fs/cgroup", &filesV2}},
		"outer mount":  {"0::/\n", mountOuter, nil},
		"outer cgroup": {"0::/../other\n", mountV2, nil},
		"name prefix":  {"4:memory:/docker/ab\n", mountContainer, nil},
		"other root":   {"4:memory:/docker/b\n", mountContainer, nil},
		"no mount":     {"0::/\n", mountCPU, nil},
		"no hierarchy": {"1:cpu:/\n", mountCPU, nil},
	} {
		found, err := findHierarchy(test.membership, test.mounts)
		require.Equal(t, test.expected, found, name)
		require.Equal(t, test.expected == nil, err != nil, name)
	}
}

func TestHierarchy_applyLimits_takesLowestOfAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		files    *controlFiles
		contents map[string]string
		expected int64
	}{
		"unlimited":       {&filesV2, map[string]string{"a/b/memory.max": "max\n", "../memory.max": "1\n"}, 9000},
		"parent":          {&filesV2, map[string]string{"a/b/memory.max": "5000\n", "a/memory.max": "4000\n"}, 4000},
		"container":       {&filesV2, map[string]string{"memory.max": "3000\n", "a/memory.high": "max\n"}, 3000},
		"throttled":       {&filesV2, map[string]string{"a/memory.high": "2000\n"}, 2000},
		"v1 unlimited":    {&filesV1, map[string]string{"a/b/memory.limit_in_bytes": "9223372036854771712\n"}, 9000},
		"v1 hidden limit": {&filesV1, map[string]string{"a/b/memory.stat": "cache 1\nhierarchical_memory_limit 1000\n"}, 1000},
	} {
		mountPoint := filepath.Join(t.TempDir(), "cgroup")
		hierarchy := Hierarchy{filepath.Join(mountPoint, "a/b"), mountPoint, test.files}
		require.NoError(t, os.MkdirAll(hierarchy.directory, 0o700))
		for path, content := range test.contents {
			require.NoError(t, os.WriteFile(filepath.Join(mountPoint, path), []byte(content), 0o600))
		}
		require.Equal(t, test.expected, hierarchy.applyLimits(9000), name)
	}
}

func TestHierarchy_writesV2ControlFiles(t *testing.T) {
	directory := t.TempDir()
	groupName := fmt.Sprintf(groupNameFormat, os.Getpid(), lastSerial.Load()+1)
	expected := map[string]string{
		"cgroup.subtree_control":       "+memory",
		leafName + "/cgroup.procs":     strconv.Itoa(os.Getpid()),
		groupName + "/memory.max":      "1000",
		groupName + "/memory.swap.max": "0",
		groupName + "/cgroup.procs":    "42",
	}
	for name := range expected {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	controllersPath := filepath.Join(directory, "cgroup.controllers")
	require.NoError(t, os.WriteFile(controllersPath, []byte("cpu pids\n"), 0o600))
	require.ErrorContains(t, (&Hierarchy{directory: directory, files: &filesV2}).enableMemoryController(), "lists only [cpu pids]")
	require.NoError(t, os.WriteFile(controllersPath, []byte("cpu memory\n"), 0o600))
	require.NoError(t, (&Hierarchy{directory: directory, files: &filesV2}).enableMemoryController())
	child := &Hierarchy{directory: filepath.Join(directory, leafName), files: &filesV2}
	require.NoError(t, child.enableMemoryController())
	group, err := child.CreateGroup(1000)
	require.NoError(t, err)
	require.NoError(t, group.AttachProcess(42))
	for name, value := range expected {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, value, string(content), name)
	}
}

func TestHierarchy_leavesV2LeafIfControllerCannotBeEnabled(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"cgroup.controllers": {Data: []byte("memory\n")}, processesFile: {}, leafName + "/" + processesFile: {},
	}))
	require.ErrorContains(t, (&Hierarchy{directory: directory, files: &filesV2}).enableMemoryController(), "cgroup.subtree_control")
	content, err := os.ReadFile(filepath.Join(directory, processesFile))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(os.Getpid()), string(content))
}

func TestGroup_kernelEnforcesLimit(t *testing.T) {
	hierarchy, err := Open()
	if err != nil {
		prerequisite.ReportMissing(t, "no writable memory cgroup: %v", err)
	}
	const limitBytes = 16 << 20
	group, err := hierarchy.CreateGroup(limitBytes)
	require.NoError(t, err)
	command := exec.Command("sh", "-c", "read line; exec dd if=/dev/zero of=/dev/null bs=64M count=1")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	require.NoError(t, group.AttachProcess(command.Process.Pid))
	require.NoError(t, input.Close())
	require.ErrorContains(t, command.Wait(), "killed")
	require.Equal(t, int64(1), group.ReadUsage().OOMKillCount)
	require.NoError(t, group.Remove())

	stale := filepath.Join(hierarchy.directory, fmt.Sprintf(groupNameFormat, command.Process.Pid, 1))
	require.NoError(t, os.Mkdir(stale, 0o755))
	hierarchy.RemoveStaleGroups()
	require.NoDirExists(t, stale)
}

func TestGroup_WasKilledAtLimit_ignoresOtherOOMKills(t *testing.T) {
	for name, test := range map[string]struct {
		files        *controlFiles
		peak, events string
		expected     bool
	}{
		"own limit":     {&filesV2, "1048576", "max 9\noom 1\noom_kill 1\n", true},
		"machine":       {&filesV2, "1048576", "max 9\noom 0\noom_kill 1\n", false},
		"v1 own limit":  {&filesV1, "1048576", "oom_kill_disable 0\noom_kill 1\n", true},
		"v1 machine":    {&filesV1, "524288", "oom_kill_disable 0\noom_kill 1\n", false},
		"v1 page cache": {&filesV1, "1048576", "oom_kill_disable 0\noom_kill 0\n", false},
	} {
		group := &Group{directory: t.TempDir(), files: test.files, limitBytes: 1 << 20}
		require.NoError(t, os.WriteFile(filepath.Join(group.directory, test.files.peak), []byte(test.peak), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(group.directory, test.files.events), []byte(test.events), 0o600))
		require.Equal(t, test.expected, group.WasKilledAtLimit(), name)
	}
}
