package faults

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/wait"
	"gitfleet/test/testcluster"
)

// cutPowerDuringSnapshot kills a node that has written batches of databases without a sync, and tears those files.
func (h *harness) cutPowerDuringSnapshot() {
	const snapshotTimeout = 10 * time.Second // A young shard is repaired from its log.
	h.damaged = h.killForDamage()
	h.damaged.RemoveData()
	reachedPath := filepath.Join(getFailpointDirectory(h.damaged), string(failpoint.DatabaseBatchSync)+failpoint.ReachedSuffix)
	unset := h.setFailpoint(h.damaged, failpoint.DatabaseBatchSync)
	h.startNodes(h.damaged)
	for deadline := time.Now().Add(snapshotTimeout); time.Now().Before(deadline) && wait.Sleep(h.t.Context(), 50*time.Millisecond); {
		if _, err := os.Stat(reachedPath); err == nil {
			break
		}
	}
	h.damaged.Kill()
	unset()
	require.NoError(h.t, os.RemoveAll(reachedPath))
	h.damageSomeFiles(h.damaged, "repos")
	h.startNodes(h.damaged)
}

// returnWithBases starts a node after its repair. Its files are stale, and some are damaged or those of another repository.
func (h *harness) returnWithBases() {
	node := h.killForDamage()
	h.waitForThreeVoters(node)
	h.damaged = node
	h.damageSomeFiles(node, "repos")
	h.damageSomeFiles(node, "blobs")
	h.startNodes(node)
	if h.random.IntN(2) == 0 {
		h.runLoadFor(0, 2*time.Second)
		h.restartAbruptly(node)
	}
	h.runLoadFor(time.Second, 3*time.Second)
}

// serveUnverified lets a node with damaged databases become ready and vote, but not scan them, while another node restarts.
func (h *harness) serveUnverified() {
	h.emptyDamagedDisk()
	h.damaged = h.killForDamage()
	h.damageSomeFiles(h.damaged, "repos")
	defer h.setFailpoint(h.damaged, failpoint.DatabaseScan)()
	h.startNodes(h.damaged)
	h.runLoadFor(2*time.Second, 3*time.Second)
	h.restartAbruptly(h.pickNode(h.damaged))
	h.runLoadFor(2*time.Second, 3*time.Second)
}

// damageSomeFiles corrupts a third of the files in subdirectory, and exchanges pairs among another third.
func (h *harness) damageSomeFiles(node *testcluster.Node, subdirectory string) {
	random := rand.New(rand.NewPCG(h.random.Uint64(), 0)) // The number of files must not shift the schedule of faults.
	sizes := node.ListFiles(subdirectory)
	paths := slices.Sorted(maps.Keys(sizes))
	for index, path := range paths {
		if index%3 == 0 && sizes[path] > 0 {
			require.NoError(h.t, corruptFile(random, path, sizes[path]))
		} else if index%6 == 2 {
			other := paths[index-1]
			require.NoError(h.t, errors.Join(os.Rename(path, path+".swap"), os.Rename(other, path), os.Rename(path+".swap", other)))
		}
	}
	h.logf("  damaged some of %d files in %s", len(paths), subdirectory)
}
