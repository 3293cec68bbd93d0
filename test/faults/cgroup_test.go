package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"gitfleet/test/testcluster"
)

const workerLimitBytes = 128 << 20

func usesCgroups(node *testcluster.Node) bool { return !slices.Contains(node.Command, "--cgroup=off") }

// findLimitFile returns the memory limit file of the worker pid. It accepts only a cgroup that
// node created.
func findLimitFile(node *testcluster.Node, pid int) (string, error) {
	membership, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	for line := range strings.FieldsSeq(string(membership)) {
		fields := strings.SplitN(line, ":", 3)
		if !strings.HasPrefix(filepath.Base(fields[2]), fmt.Sprintf("gitfleet-worker-%d-", node.PID)) {
			continue
		}
		if fields[1] == "" {
			return filepath.Join("/sys/fs/cgroup", fields[2], "memory.max"), nil
		}
		return filepath.Join("/sys/fs/cgroup", fields[1], fields[2], "memory.limit_in_bytes"), nil
	}
	return "", errors.Join(err, fmt.Errorf("worker %d of node %s is not in a cgroup of that node", pid, node.ID))
}

// checkMemoryLimits requires every worker to be alone in a cgroup of at most 128 MB. It retries,
// because a worker may be starting or exiting.
func (h *harness) checkMemoryLimits() {
	for _, node := range h.members {
		if usesCgroups(node) {
			testcluster.WaitUntil(h.t, func() (err error) {
				for _, pid := range listWorkers(node) {
					err = errors.Join(err, checkMemoryLimit(node, pid))
				}
				return err
			})
		}
	}
}

func checkMemoryLimit(node *testcluster.Node, pid int) error {
	path, err := findLimitFile(node, pid)
	if err != nil {
		return err
	}
	limit, limitErr := readNumber(path)
	member, memberErr := readNumber(filepath.Join(filepath.Dir(path), "cgroup.procs"))
	if err := errors.Join(limitErr, memberErr); err != nil || limit <= workerLimitBytes && member == pid {
		return err
	}
	return fmt.Errorf("%s of worker %d is %d and applies to process %d", path, pid, limit, member)
}

func readNumber(path string) (int, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}

// exhaustWorkerMemory lowers the limits of a node's workers until the kernel kills them.
func (h *harness) exhaustWorkerMemory() {
	node := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))[0]
	if !usesCgroups(node) {
		h.reportMissingFault("no memory cgroup is writable")
		return
	}
	setLimit := func(path string, limit int) error { return os.WriteFile(path, []byte(strconv.Itoa(limit)), 0) }
	originalLimits := map[string]int{}
	for _, pid := range listWorkers(node) {
		if path, err := findLimitFile(node, pid); err == nil {
			originalLimits[path], _ = readNumber(path) // The cgroup of an exited worker is not changed.
			// Cgroup v1 refuses a limit below the memory in use. The next allocation then exceeds it.
			for limit := originalLimits[path]; limit > 1<<20 && setLimit(path, limit) == nil; {
				limit = limit * 9 / 10
			}
		}
	}
	h.runLoadFor(2*time.Second, 3*time.Second)
	killedCount := 0
	for path, limit := range originalLimits {
		if setLimit(path, limit) != nil {
			killedCount++
		}
	}
	h.logf("  %d of %d workers were killed", killedCount, len(originalLimits))
}
