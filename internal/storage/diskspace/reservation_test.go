package diskspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

const stepBytes = 1 << 20

func TestReserve_reclaimsBeforeItRefusesAtTheWatermark(t *testing.T) {
	monitor := NewFixedMonitor(MinForExtents + stepBytes)
	disposableBytes := int64(stepBytes)
	monitor.SetReclaimer(func() { monitor.freeBytes, disposableBytes = monitor.freeBytes+disposableBytes, 0 })
	require.NoError(t, monitor.Reserve(stepBytes, MinForExtents))
	require.NotZero(t, disposableBytes)
	require.NoError(t, monitor.Reserve(stepBytes, MinForExtents))
	require.Equal(t, status.Overloaded, status.GetCode(monitor.Reserve(1, MinForExtents)))
	require.EqualValues(t, MinForExtents, monitor.GetFreeBytes())
}

func TestReserveTemporary_stopsWritesOnlyWithinItsAllowance(t *testing.T) {
	for freeBytes, expectedFreeBytes := range map[int64]int64{
		4 << 30:                  MinForTemporaryFiles,
		MinForTemporaryFiles:     MinForTemporaryFiles - SpoolAllowanceBytes,
		MinForWrites - stepBytes: MinForHousekeeping,
		MinForHousekeeping:       MinForHousekeeping - SpoolAllowanceBytes,
		MinForReads + stepBytes:  MinForReads,
	} {
		monitor := NewFixedMonitor(freeBytes)
		for heldBytes := int64(0); monitor.ReserveTemporary(stepBytes, heldBytes, SpoolAllowanceBytes) == nil; heldBytes += stepBytes {
			require.Less(t, heldBytes, freeBytes)
		}
		require.Equal(t, expectedFreeBytes, monitor.GetFreeBytes(), "%d MiB were free", freeBytes>>20)
	}
}
