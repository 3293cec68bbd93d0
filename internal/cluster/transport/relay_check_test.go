package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

const callerID, targetID, relayID model.NodeID = 1, 2, 3

// startBlockedTarget returns three nodes. The target answers the relay on an established connection, but no handshake
// leaves its queue. relayDialCount counts the tunnels to it.
func startBlockedTarget(t *testing.T) (networks map[model.NodeID]*Network, relayDialCount *atomic.Int32) {
	networks, relayDialCount = map[model.NodeID]*Network{}, new(atomic.Int32)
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
	require.Eventually(t, func() bool {
		return hasLink(networks[callerID], relayID) && hasLink(networks[relayID], targetID)
	}, time.Minute, time.Millisecond)
	for range cap(networks[targetID].handshakeSlots) {
		networks[targetID].handshakeSlots <- struct{}{}
	}
	relayDialCount.Store(0)
	return networks, relayDialCount
}

// hasLink starts a dial if there is none.
func hasLink(from *Network, to model.NodeID) bool { return from.getPeer(to).getLink().isUsable() }

func TestNetwork_opensNoTunnelToATargetWhoseHandshakeQueueTimesOut(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	networks, relayDialCount := startBlockedTarget(t)

	// The caller repeats its dial, so the result does not depend on the timing of one attempt.
	hasRelayDialed := func() bool {
		return hasLink(networks[callerID], relayID) && !hasLink(networks[callerID], targetID) && relayDialCount.Load() > 0
	}
	require.Never(t, hasRelayDialed, time.Minute, 10*time.Millisecond)
}

func TestNetwork_dialKeepsItsQueuePositionAndRelaysResumeAfterTheBacklog(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	networks, _ := startBlockedTarget(t)
	caller, target := networks[callerID], networks[targetID]
	queued := caller.getPeer(targetID).getLink()
	require.Never(t, func() bool { return !queued.conn.isOpen() }, handshakeTimeout+time.Second, 10*time.Millisecond)
	_, err := pingMethod.Call(t.Context(), caller.Peer(targetID), &msgp.Raw{})
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrConnecting)

	for range cap(target.handshakeSlots) {
		<-target.handshakeSlots
	}
	require.Eventually(t, queued.isUsable, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		stream, err := caller.dialThroughRelay(t.Context(), relayID, targetID, protocolHTTP)
		return err == nil && stream.Close() == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestNetwork_relayRefusesATargetThatItsLastDialFailedToReach(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	networks, _ := startBlockedTarget(t)
	relay := networks[relayID]
	target := relay.getPeer(targetID)
	lost := target.newest.Load()
	networks[targetID].Close()
	<-lost.Done()
	lost.mutex.Lock()
	lost.closeTime = time.Now().Add(-2 * suspicionPeriod)
	lost.mutex.Unlock()
	var request msgp.Number
	request.AsUint(uint64(targetID))
	require.Eventually(t, func() bool {
		<-target.getLink().conn.Done()
		_, err := relay.handleCheckTarget(t.Context(), &request)
		return err != nil
	}, time.Minute, 10*time.Millisecond)
}
