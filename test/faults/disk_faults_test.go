package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

const (
	cacheBytes = 64 << 20
	// maxResidualBytes bounds what a node stores, apart from its cache, when no repository exists.
	maxResidualBytes = 32 << 20
)

// killForDamage kills and returns a node whose disk may be damaged within the fault model.
func (h *harness) killForDamage() *testcluster.Node {
	node := h.pickNode()
	if h.damaged != nil {
		node = h.damaged
	}
	h.logf("  damage the disk of %s", node.ID)
	node.Kill()
	return node
}

func (h *harness) emptyDisk() {
	node := h.killForDamage()
	node.RemoveData()
	h.damaged = nil
	h.startNodes(node)
}

func (h *harness) emptyDamagedDisk() {
	if h.damaged != nil {
		h.emptyDisk()
		h.waitUntilHealthy()
	}
}

// rollBackDisk restores an old copy of a follower's disk after that follower and the owner alone
// acknowledged writes. It then leaves the two replicas that lack these writes together.
func (h *harness) rollBackDisk() {
	h.emptyDamagedDisk()
	replicas := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))
	owner, restored, lagging := replicas[0], replicas[1], replicas[2]
	restored.Kill()
	backup := restored.CopyData()
	h.startNodes(restored)
	h.waitUntilHealthy()

	h.network.setPartition(isolateNode(lagging.Index))
	h.runLoadFor(time.Second, 2*time.Second)
	restored.Kill()
	lagging.Kill() // Otherwise it would receive the entries that the partition holds back.
	restored.RestoreData(backup)
	require.NoError(h.t, os.RemoveAll(backup))
	h.network.setPartition(isolateNode(owner.Index))
	h.startNodes(restored, lagging)
	h.runLoadFor(3*time.Second, gracePeriod)
	h.network.setPartition(nil)
}

// corruptFiles returns a fault that damages files in one subdirectory of a node's data directory.
func corruptFiles(subdirectory string) func(*harness) {
	return func(h *harness) {
		h.damaged = h.killForDamage()
		// The number of files varies between runs, and must not shift the schedule of faults.
		random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
		count := 0
		for path, size := range h.damaged.ListFiles(subdirectory) {
			if size > 0 && (count == 0 || random.IntN(2) == 0) {
				require.NoError(h.t, corruptFile(random, path, size))
				count++
			}
		}
		h.logf("  corrupted %d files", count)
		h.startNodes(h.damaged)
		h.runLoadFor(time.Second, 3*time.Second)
	}
}

// corruptFile removes or truncates a file, or flips a few of its bits.
func corruptFile(random *rand.Rand, path string, size int64) error {
	switch random.IntN(6) {
	case 0:
		return os.Remove(path)
	case 1:
		return os.Truncate(path, random.Int64N(size))
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for range 1 + random.IntN(16) {
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, content, 0o600)
}

// failWrites makes every file write of a node fail, as on a full disk, through RLIMIT_FSIZE.
// The node may exit.
func (h *harness) failWrites() {
	node := h.pickLostNode()
	setFileSizeLimit(node, 0)
	h.holdWriteFailures(node, func() { setFileSizeLimit(node, unix.RLIM_INFINITY) })
}

// holdWriteFailures requires service without node, calls endFault, and starts node if it has exited.
func (h *harness) holdWriteFailures(node *testcluster.Node, endFault func()) {
	h.checkLiveness(node)
	h.holdFault()
	endFault()
	if h.runLoadFor(time.Second, time.Second); !node.IsRunning() {
		h.logf("  %s has exited", node.ID)
		h.startNodes(node)
	}
}

// fillDisk leaves a node less free space than any watermark but that of checkpoints. A second
// node dies before or after the replicas have left that disk.
func (h *harness) fillDisk() {
	lost := h.pickLostNode()
	full := h.pickNode(lost)
	h.logf("  fill the disk of %s", full.ID)
	defer h.setFailpoint(full, failpoint.LowDiskSpace)()
	if h.random.IntN(2) == 0 {
		h.checkLiveness()
		h.waitForThreeCopies(full)
	}
	lost.Kill()
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.waitForThreeCopies(full)
	h.startNodes(lost)
}

// setFileSizeLimit changes the node before it lists the workers, because new ones inherit the limit.
func setFileSizeLimit(node *testcluster.Node, size uint64) {
	if !node.IsRunning() {
		return
	}
	limit := &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}
	_ = unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, limit, nil) // It fails only if the process has just exited.
	for _, pid := range listWorkers(node) {
		_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, limit, nil)
	}
}

func (h *harness) delaySyncs() {
	node, delay := h.pickNode(), pickElement(h, []string{"20ms", "200ms", "2s"})
	h.logf("  node %s, delay %s", node.ID, delay)
	defer h.startSyncDelay(delay, node)()
	h.holdFault()
}

// failSyncs makes every sync of a node and its workers fail. The node may exit.
func (h *harness) failSyncs() {
	node := h.pickLostNode()
	h.holdWriteFailures(node, h.traceSyncs(durabletest.ListSyncFailureOptions(), node))
}

// startSyncDelay delays each sync of nodes and their workers until endDelay is called.
func (h *harness) startSyncDelay(delay string, nodes ...*testcluster.Node) (endDelay func()) {
	var paths []string
	for _, node := range nodes {
		path := filepath.Join(getFailpointDirectory(node), string(failpoint.AsyncSync))
		require.NoError(h.t, os.WriteFile(path, []byte(delay), 0o600))
		paths = append(paths, path)
	}
	stopTrace := h.traceSyncs([]string{"--inject=fsync,fdatasync,syncfs:delay_enter=" + delay}, nodes...)
	return func() {
		stopTrace()
		for index, path := range paths {
			require.NoError(h.t, os.Remove(path))
			err := os.Remove(path + failpoint.ReachedSuffix)
			h.logf("  %s had a delayed asynchronous sync: %t", nodes[index].ID, err == nil)
		}
	}
}

// traceSyncs attaches strace with options to nodes and their workers, until stopTrace is called.
func (h *harness) traceSyncs(options []string, nodes ...*testcluster.Node) (stopTrace func()) {
	command := exec.CommandContext(h.t.Context(), "strace", append(options, "-f", "-qq", "-o", os.DevNull, "--trace=fsync,fdatasync,syncfs,io_getevents")...)
	for _, node := range nodes {
		for _, pid := range append(listWorkers(node), node.PID) {
			command.Args = append(command.Args, "-p", strconv.Itoa(pid))
		}
	}
	if err := command.Start(); err != nil {
		h.reportMissingFault("%v", err)
		return func() {}
	}
	return func() {
		_ = command.Process.Signal(syscall.SIGKILL) // The kernel detaches the traced processes.
		// Its status is 0 if it attached and the processes have exited.
		if err := command.Wait(); err != nil && command.ProcessState.Exited() {
			h.reportMissingFault("strace ended early: %v", err)
		}
	}
}

// waitForCollection deletes every repository and waits until the nodes have freed their disks.
func (h *harness) waitForCollection() {
	require.NoError(h.t, h.load.DeleteAll(h.t.Context()))
	for _, node := range h.members {
		var residualBytes int64
		testcluster.WaitUntil(h.t, func() error {
			for _, subdirectory := range []string{"repos", "blobs"} {
				if files := node.ListFiles(subdirectory); len(files) > 0 {
					return fmt.Errorf("%d files remain: %.2000s", len(files), fmt.Sprint(files))
				}
			}
			cachedBytes := sumAllocatedBytes(node.ListFiles("cache"))
			if residualBytes = sumAllocatedBytes(node.ListFiles(".")) - cachedBytes; residualBytes > maxResidualBytes || cachedBytes > cacheBytes {
				return fmt.Errorf("node %s has %d bytes in its cache and %d elsewhere", node.ID, cachedBytes, residualBytes)
			}
			return nil
		})
		h.logf("%s keeps %d KiB outside its cache", node.ID, residualBytes>>10)
	}
}

func sumAllocatedBytes(sizes map[string]int64) (total int64) {
	for path, size := range sizes {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil {
			total += min(size, stat.Blocks*512)
		}
	}
	return total
}
