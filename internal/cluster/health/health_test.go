package health

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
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
		node, self := &testNode{}, model.NodeID(index+1)
		node.Monitor = NewMonitor(Config{
			Network: cluster.StartNetwork(t, self), Directory: cluster, OnChange: func(bool) {},
			ListPeers: func() []model.NodeID {
				return slices.DeleteFunc(cluster.ListLiveNodes(), func(peer model.NodeID) bool { return peer == self })
			},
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

func (n *testNode) tickUntilFaulty(t *testing.T, stall time.Duration) {
	require.Eventually(t, func() bool { return n.tickWithStall(stall) }, time.Minute, time.Millisecond)
}

func TestMonitor_endsFaultWithItsStallUnlessItRecurs(t *testing.T) {
	node := startNodes(t, 5)[0]
	require.False(t, node.tickWithStall(minFaultStall-tickInterval))
	for range 2 {
		node.tickUntilFaulty(t, minFaultStall)
		require.EqualError(t, node.config.Network.GetFault(), "node node1 makes no progress on its disk")
		require.False(t, node.tickWithStall(0))

		node.tickUntilFaulty(t, minFaultStall)
		for range windowTicks - 1 {
			require.True(t, node.tickWithStall(0))
		}
		for range windowTicks {
			require.False(t, node.tickWithStall(0))
		}
	}
}

func TestMonitor_toleratesStallThatMostNodesShare(t *testing.T) {
	nodes := startNodes(t, 5)
	for stall := tickInterval; stall < 10*time.Minute; stall += 10 * tickInterval {
		for index, node := range nodes[:3] {
			require.False(t, node.tickWithStall(stall/time.Duration(3-index)))
		}
	}
	// The others have just recovered.
	for range windowTicks - 1 {
		nodes[0].tickWithStall(0)
		nodes[1].tickWithStall(0)
		require.False(t, nodes[2].tickWithStall(10*time.Minute))
	}
	nodes[0].tickWithStall(0)
	nodes[2].tickUntilFaulty(t, 10*time.Minute)
}

func TestMonitor_toleratesStallIfPeersDoNotAnswer(t *testing.T) {
	nodes := startNodes(t, 3)
	nodes[1].config.Network.Close()
	for range windowTicks {
		require.False(t, nodes[0].tickWithStall(time.Hour))
	}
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

// blockHandlers makes the node answer no call.
func (n *testNode) blockHandlers() {
	n.config.Network.Mux().InterceptHandlers(func(ctx context.Context, _ uint8, _ any, runHandler func(context.Context) error) error {
		<-ctx.Done()
		return runHandler(ctx)
	})
}

func TestHedgedRead_Run_avoidsASourceOnlyIfTheNextAnswersSooner(t *testing.T) {
	nodes := startNodes(t, 3)
	network := nodes[2].config.Network
	require.Len(t, getStallsMethod.CallEach(t.Context(), network, []model.NodeID{1, 2}, &empty{}), 2)
	nodes[0].blockHandlers()
	source, err := HedgedRead[model.NodeID]{
		Network: network, Sources: []model.NodeID{1, 3}, AvoidsSlowSource: true,
		Read: func(ctx context.Context, source model.NodeID) (model.NodeID, error) {
			if source == 1 {
				<-ctx.Done()
			}
			return source, ctx.Err()
		},
	}.Run(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, source)

	require.False(t, isSlowerThan(network, 3, 2), "the source is fast")
	nodes[1].blockHandlers()
	require.False(t, isSlowerThan(network, 1, 2), "both are slow")
	require.False(t, isSlowerThan(network, 4, 3), "the source is not connected")
}

func TestHedgedRead_Run(t *testing.T) {
	prerequisite.SkipIfShort(t)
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
