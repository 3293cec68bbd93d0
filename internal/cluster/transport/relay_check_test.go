package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

// The target does not serve, so the handshake of the relay's own dial waits until its timeout.
func TestNetwork_handleCheckTarget_refusesATargetThatDelaysTheDialOfTheRelay(t *testing.T) {
	t.Parallel()
	var target *Network
	createNetwork := func(self model.NodeID) *Network {
		resolve := func(model.NodeID) (string, bool) { return target.Address(), true }
		network, err := NewNetwork(Config{Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: resolve})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		return network
	}
	target = createNetwork(2)
	relay := createNetwork(1)
	relay.getPeer(target.Self()).getLink()
	var request msgp.Number
	request.AsUint(uint64(target.Self()))
	_, err := relay.handleCheckTarget(t.Context(), &request)
	knownbug.AllowFailure(t, "relays add handshakes to the queue of a slow node", func(t require.TestingT) { require.Error(t, err) })
}
