package health

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// testNode is a monitor whose ticks and stall the test controls.
type testNode struct {
	*Monitor
	stall atomic.Int64
}

func startNodes(t *testing.T, count int) (nodes []*testNode) {
	cluster := &transporttest.Cluster{}
	for index := range count {
		node := &testNode{}
		node.Monitor = NewMonitor(Config{
			Network: cluster.StartNetwork(t, model.NodeID(index+1)), Directory: cluster, OnChange: func(bool) {},
			Resources: []Resource{{Name: "disk", GetStall: func() time.Duration { return time.Duration(node.stall.Load()) }}},
		})
		nodes = append(nodes, node)
	}
	return nodes
}

// tickWithStall reports whether the node is faulty after a tick.
func (n *testNode) tickWithStall(stall time.Duration) bool {
	n.stall.Store(int64(stall))
	n.runTick(context.Background())
	return n.config.Network.GetFault() != nil
}

func TestMonitor_reportsLoneStallUntilItIsForgotten(t *testing.T) {
	node := startNodes(t, 5)[0]
	require.False(t, node.tickWithStall(minFaultStall-tickInterval))
	require.Eventually(t, func() bool { return node.tickWithStall(minFaultStall) }, time.Minute, time.Millisecond)
	require.EqualError(t, node.config.Network.GetFault(), "node node1 makes no progress on its disk")
	for range windowTicks - 1 {
		require.True(t, node.tickWithStall(0))
	}
	require.False(t, node.tickWithStall(0))
}

func TestMonitor_toleratesStallThatMostNodesShare(t *testing.T) {
	nodes := startNodes(t, 5)
	for stall := tickInterval; stall < maxFaultStall; stall += 10 * tickInterval {
		for index, node := range nodes[:3] {
			require.False(t, node.tickWithStall(stall/time.Duration(3-index)))
		}
	}
	// The others have just recovered.
	nodes[0].tickWithStall(0)
	nodes[1].tickWithStall(0)
	require.False(t, nodes[2].tickWithStall(maxFaultStall-tickInterval))
	require.True(t, nodes[2].tickWithStall(maxFaultStall))
}

func TestDiskProbe_writesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), probeFileName)
	probe := &Probe{}
	probe.runOperation(t.Context(), func() { assert.NoError(t, rewriteFile(path)) })
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, probeBytes, info.Size())
	require.Zero(t, probe.GetStall())
}

func TestHedgedRead_Run(t *testing.T) {
	errFinal := status.Errorf(status.Invalid, "final")
	// An outcome is an error, or nil for the source's id. The first source takes three hedge delays.
	for name, testCase := range map[string]struct {
		stall          time.Duration
		outcomes       [2]error
		expectedSource model.NodeID
		expectedError  error
	}{
		"slow source is awaited":   {expectedSource: 1},
		"stalled source is hedged": {stall: hedgeDelay, expectedSource: 2},
		"failure moves on":         {outcomes: [2]error{os.ErrClosed}, expectedSource: 2},
		"final error ends":         {outcomes: [2]error{errFinal}, expectedError: errFinal},
		"all fail":                 {outcomes: [2]error{os.ErrClosed, os.ErrNotExist}, expectedError: os.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startNodes(t, 2)
			nodes[0].tickWithStall(testCase.stall)
			source, err := HedgedRead[model.NodeID]{
				Network: nodes[1].config.Network, Sources: []model.NodeID{1, 2}, IsFinal: func(err error) bool { return errors.Is(err, errFinal) },
				Read: func(ctx context.Context, source model.NodeID) (model.NodeID, error) {
					if source == 1 && testCase.stall > 0 {
						<-ctx.Done()
					} else if source == 1 {
						time.Sleep(3 * hedgeDelay)
					}
					if err := testCase.outcomes[source-1]; err != nil {
						return 0, err
					}
					return source, nil
				},
			}.Run(t.Context())
			require.ErrorIs(t, err, testCase.expectedError)
			require.Equal(t, testCase.expectedSource, source)
		})
	}
}
