package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitor_restoreWindowsEndAfterReplicasMoveAndBeforeWritesFail(t *testing.T) {
	monitor := &Monitor{sampledAt: time.Now().Add(time.Hour), freeBytes: MinForExtents - 1}
	require.NoError(t, monitor.CheckFreeBytes(MinForRestoreWindows))
	monitor.freeBytes = MinForWrites
	require.Error(t, monitor.CheckFreeBytes(MinForRestoreWindows))
}
