package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/threads"
)

func TestResourceSampling_reportsAllCPUsWhileTheGovernorUsesFewer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	expected := threads.GetLimit()
	var n node
	defer func() { require.NoError(t, n.closeComponents()) }()
	sampleResources := n.startResourceSampling()
	runtime.GOMAXPROCS(1)
	require.Equal(t, expected, sampleResources().CPUCount)
}
