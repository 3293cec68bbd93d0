package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// stopSolePackHolder leaves the packs of acknowledged git pushes only on a stopped node that has been
// replaced. One replica has missed them, and the disk of the third is lost and removed.
func (h *harness) stopSolePackHolder() {
	const pushCount, markerBytes = 3, 64
	h.emptyDamagedDisk()
	name := h.members[0].CreateRepository(fmt.Sprint("packs/r", h.random.Uint32())).Name
	replicas := h.getReplicas(name)
	lost, stopped, lagging := replicas[0], replicas[1], replicas[2]
	h.logf("  %s misses the packs, %s stops, and %s loses its disk", lagging.ID, stopped.ID, lost.ID)
	tree := testcluster.NewWorkTree(h.t)
	tree.RunGit("config", "core.compression", "0")
	marker := testcluster.GenerateBytes(h.random.Uint64(), markerBytes)

	lagging.Kill()
	for index := range pushCount {
		tree.CommitFile(fmt.Sprint(index), slices.Concat(marker, testcluster.GenerateBytes(h.random.Uint64(), model.MaxRowPackBytes)))
		tree.RunGit("push", lost.GetRemote(name), "main")
	}
	// Hiding the files stands for a repair that is slower than the following steps.
	h.hidePacks(lost, marker)
	restorePacks := h.hidePacks(stopped, marker)
	h.startNodes(lagging)
	lagging.WaitUntilReady()
	h.waitForThreeVoters(nil)
	stopped.Kill()
	restorePacks()
	h.waitForThreeVoters(stopped)
	h.removeNode(stopped, lagging, false) // No shard reopens while a member is down. A plain removal gives no pack up.

	restarted := h.listMembersExcept(stopped, lost)
	killNodes(append(restarted, lost)...)
	lost.RemoveData()
	h.startNodes(restarted...)
	h.removeNode(lost, lagging, true)
	h.waitForThreeVoters(lost)
	h.runLoadFor(2*time.Second, 3*time.Second)
	h.startNodes(stopped, lost)
	h.waitUntilHealthy()

	clone := testcluster.CloneWorkTree(h.t, lagging.GetRemote(name), "--bare", "--config=fetch.fsckObjects=true")
	require.Equal(h.t, tree.RunGit("rev-parse", "main"), clone.RunGit("rev-parse", "main"))
	lagging.DeleteRepository(name)
}

// hidePacks moves the extents of node that contain marker out of its data directory until restore is called.
func (h *harness) hidePacks(node *testcluster.Node, marker []byte) (restore func()) {
	hiddenPaths := map[string]string{}
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "blobs", "[0-9]*", "*")) // The pattern is valid.
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, marker) {
			hiddenPaths[path] = filepath.Join(h.t.TempDir(), "pack")
			require.NoError(h.t, os.Rename(path, hiddenPaths[path]))
		}
	}
	return func() {
		for path, hiddenPath := range hiddenPaths {
			require.NoError(h.t, os.Rename(hiddenPath, path))
		}
	}
}

// waitForThreeVoters waits until every shard has three voters other than excluded, which may be nil.
func (h *harness) waitForThreeVoters(excluded *testcluster.Node) {
	h.waitForStatusWithout(excluded, func(status *api.Cluster) bool {
		return !slices.ContainsFunc(status.UnhealthyShards, func(shard api.UnhealthyShard) bool {
			return len(shard.Voters) != 3 || excluded != nil && slices.Contains(shard.Voters, excluded.ID)
		})
	})
}
