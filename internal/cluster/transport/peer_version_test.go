package transport_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

func TestNetwork_peerBelowClusterVersionReachesOnlySeeds(t *testing.T) {
	addresses, secret := &transporttest.Cluster{}, []byte(rand.Text())
	startNetwork := func(node model.NodeID, version model.ClusterVersion) *transport.Network {
		network, err := transport.NewNetwork(transport.Config{
			Self: node, Secret: secret, ListenAddress: "127.0.0.1:0", Resolve: addresses.Resolve, MinTimeout: transporttest.MinTimeout,
			GetClusterVersion: func() model.ClusterVersion { return version },
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		echoMethod.Handle(network.Mux(), echoSegment)
		network.Serve()
		addresses.SetAddress(node, network.Address())
		return network
	}
	// To a node at the next version, this release is an outdated one.
	outdated, current, later := startNetwork(1, model.ClusterVersion1), startNetwork(2, model.SupportedClusterVersion), startNetwork(3, model.SupportedClusterVersion+1)
	waitUntilReachable(t, outdated.Peer(current.Self()))
	waitUntilReachable(t, outdated.Seed(later.Address()))
	require.Error(t, callEcho(t, outdated.Peer(later.Self())))
	require.Error(t, callEcho(t, later.Peer(outdated.Self())))
}
