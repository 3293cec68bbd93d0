package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitor_restoreWindowsEndAfterReplicasMoveAndBeforeWritesFail(t *testing.T) {
	monitor := &Monitor{sampledAt: time.Now().Add(time.Hour), freeBytes: MinForExtents - 1, fullSince: time.Now()}
	require.False(t, monitor.MustEndRestoreWindows(), "replicas may still move")
	monitor.fullSince = time.Now().Add(-2 * replicaMoveTimeout)
	require.True(t, monitor.MustEndRestoreWindows(), "no replica moves, and large pushes fail")
	monitor.RecordReplicaMove()
	require.False(t, monitor.MustEndRestoreWindows(), "a replica is moving")
	monitor.freeBytes = MinForWrites
	require.True(t, monitor.MustEndRestoreWindows(), "small writes are about to fail")
}
