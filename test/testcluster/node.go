package testcluster

import (
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/node/localcluster"
)

// Node is one node process and an admin client of it. Signals reach its workers too.
type Node struct {
	*localcluster.Node
	*Client
	// Index is the position in Cluster.Nodes.
	Index    int
	isPaused bool
}

// Start runs the node's Command. It does not wait for readiness.
func (n *Node) Start() {
	n.t.Helper()
	require.False(n.t, n.IsRunning(), "node %s is already running", n.ID)
	require.NoError(n.t, n.Node.Start())
}

// WaitUntilReady waits until GET /readyz succeeds.
func (n *Node) WaitUntilReady() {
	n.t.Helper()
	WaitUntil(n.t, func() error {
		require.True(n.t, n.IsRunning(), "node %s has exited", n.ID)
		return n.TryCall(http.MethodGet, "/readyz", nil, nil)
	})
}

// Stop sends SIGTERM and expects a clean exit.
func (n *Node) Stop() {
	n.t.Helper()
	n.SendSignal(syscall.SIGTERM)
	n.Resume()
	require.NoError(n.t, n.WaitForExit(), "exit status of node %s", n.ID)
}

// Restart stops the node cleanly, starts it and waits until it is ready.
func (n *Node) Restart() {
	n.t.Helper()
	n.Stop()
	n.Start()
	n.WaitUntilReady()
}

// Kill sends SIGKILL and waits for the node to exit.
func (n *Node) Kill() {
	n.SendSignal(syscall.SIGKILL)
	_ = n.WaitForExit() // The status is the signal.
	n.isPaused = false
}

// Pause sends SIGSTOP.
func (n *Node) Pause() {
	n.SendSignal(syscall.SIGSTOP)
	n.isPaused = true
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.SendSignal(syscall.SIGCONT)
	n.isPaused = false
}

// CopyData copies the data directory of a stopped node and returns the path of the copy.
func (n *Node) CopyData() string {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), n.ID)
	n.copyDirectory(n.DataDirectory, path)
	return path
}

// RemoveData deletes the data directory of a stopped node.
func (n *Node) RemoveData() {
	n.t.Helper()
	require.False(n.t, n.IsRunning(), "node %s is running", n.ID)
	require.NoError(n.t, os.RemoveAll(n.DataDirectory))
}

// RestoreData replaces the data directory of a stopped node with a result of CopyData.
func (n *Node) RestoreData(path string) {
	n.t.Helper()
	n.RemoveData()
	n.copyDirectory(path, n.DataDirectory)
}

func (n *Node) copyDirectory(source, destination string) {
	n.t.Helper()
	output, err := exec.Command("cp", "-a", source, destination).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
}

// ListFiles returns the size of each file below the subdirectories of the node's data directory,
// by path. It omits the files that are removed meanwhile.
func (n *Node) ListFiles(subdirectories ...string) map[string]int64 {
	sizes := map[string]int64{}
	for _, subdirectory := range subdirectories {
		_ = filepath.Walk(filepath.Join(n.DataDirectory, subdirectory), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				sizes[path] = info.Size()
			}
			return nil
		})
	}
	return sizes
}
