package transport

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
)

func TestNetwork_hasHandshakeBacklog_endsRelayTimeoutAfterTheLastDelayedHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{handshakeSlots: make(chan struct{}, 1)}
		require.NoError(t, n.waitInHandshakeQueue(t.Context()))
		require.False(t, n.hasHandshakeBacklog())
		n.handshakeSlots <- struct{}{}
		time.AfterFunc(2*relayTimeout, func() { <-n.handshakeSlots })
		require.NoError(t, n.waitInHandshakeQueue(t.Context()))
		require.True(t, n.hasHandshakeBacklog())
		time.Sleep(relayTimeout)
		require.False(t, n.hasHandshakeBacklog())
	})
}

// startRelayAndTarget returns a relay that is dialing target, which does not serve yet.
func startRelayAndTarget(t *testing.T) (relay, target *Network) {
	createNetwork := func(self model.NodeID) *Network {
		resolve := func(model.NodeID) (string, bool) { return target.Address(), true }
		network, err := NewNetwork(Config{Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: resolve})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		return network
	}
	relay, target = createNetwork(1), createNetwork(2)
	relay.getPeer(target.Self()).getLink()
	return relay, target
}

func checkTarget(ctx context.Context, relay, target *Network) error {
	var request msgp.Number
	request.AsUint(uint64(target.Self()))
	_, err := relay.handleCheckTarget(ctx, &request)
	return err
}

func TestNetwork_handleCheckTarget_refusesATargetThatDelaysTheDialOfTheRelay(t *testing.T) {
	t.Parallel()
	relay, target := startRelayAndTarget(t)
	require.Error(t, checkTarget(t.Context(), relay, target))
}

func TestNetwork_handleCheckTarget_refusesATargetOnlyDuringItsBacklog(t *testing.T) {
	t.Parallel()
	relay, target := startRelayAndTarget(t)
	target.Serve()
	waitForResult := func(isExpected func(error) bool) {
		require.Eventually(t, func() bool {
			_, err := pingMethod.Call(t.Context(), relay.Peer(target.Self()), &msgp.Raw{})
			return err == nil && isExpected(checkTarget(t.Context(), relay, target))
		}, time.Minute, 10*time.Millisecond)
	}
	waitForResult(func(err error) bool { return err == nil })
	target.backlogTime.Store(new(time.Now().Add(time.Hour)))
	waitForResult(func(err error) bool { return err != nil && strings.Contains(err.Error(), "backlog of handshakes") })
	target.backlogTime.Store(nil)
	waitForResult(func(err error) bool { return err == nil })
}
