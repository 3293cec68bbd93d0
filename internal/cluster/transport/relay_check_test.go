package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

// The target answers on its established connections, but no handshake leaves its queue.
func TestNetwork_opensNoTunnelToATargetWhoseHandshakeQueueTimesOut(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const callerID, targetID, relayID model.NodeID = 1, 2, 3
	var relayDialCount atomic.Int32
	networks := map[model.NodeID]*Network{}
	for _, self := range []model.NodeID{callerID, targetID, relayID} {
		resolve := func(node model.NodeID) (string, bool) {
			if self == relayID && node == targetID {
				relayDialCount.Add(1)
			}
			return networks[node].Address(), true
		}
		network, err := NewNetwork(Config{Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: resolve})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		networks[self] = network
	}
	for _, network := range networks {
		network.Serve()
	}
	isConnected := func(from, to model.NodeID) bool { return networks[from].getPeer(to).getLink().isUsable() }
	require.Eventually(t, func() bool {
		return isConnected(callerID, relayID) && isConnected(relayID, targetID)
	}, time.Minute, time.Millisecond)
	for range cap(networks[targetID].handshakeSlots) {
		networks[targetID].handshakeSlots <- struct{}{}
	}
	relayDialCount.Store(0)

	// The caller repeats its dial, so the result does not depend on the timing of one attempt.
	hasRelayDialed := func() bool {
		return isConnected(callerID, relayID) && !isConnected(callerID, targetID) && relayDialCount.Load() > 0
	}
	knownbug.ExpectFailure(t, "relays add handshakes to the queue of a slow node", func(t require.TestingT) {
		require.Never(t, hasRelayDialed, time.Minute, 10*time.Millisecond)
	})
}
