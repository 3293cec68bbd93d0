package faults

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// failExtentDirectory puts a regular file in place of a node's directory for new extents, for long enough that it may be evicted.
func (h *harness) failExtentDirectory() {
	node := h.pickNode()
	path, replacement := filepath.Join(node.DataDirectory, "blobs", "tmp"), node.DataDirectory+".replacement"
	require.NoError(h.t, os.MkdirAll(path, 0o700))
	require.NoError(h.t, os.WriteFile(replacement, nil, 0o600))
	exchangePaths := func() {
		require.NoError(h.t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, replacement, unix.RENAME_EXCHANGE))
	}
	h.logf("  %s", node.ID)
	exchangePaths()
	h.runLoadFor(5*time.Second, 20*time.Second+gracePeriod)
	h.checkLiveness(node)
	exchangePaths()
	require.NoError(h.t, os.Remove(replacement))
	node.WaitUntilReady()
}
