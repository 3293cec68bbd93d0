package transport_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

func TestNetwork_peerOfAnotherClusterReachesOnlySeeds(t *testing.T) {
	addresses, secret := &transporttest.Cluster{}, []byte(rand.Text())
	startNetwork := func(node model.NodeID, clusterID string) *transport.Network {
		network, err := transport.NewNetwork(transport.Config{
			Self: node, Secret: secret, ListenAddress: "127.0.0.1:0", Resolve: addresses.Resolve,
			GetClusterID: func() string { return clusterID },
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		echoMethod.Handle(network.Mux(), echoSegment)
		network.Serve()
		addresses.SetAddress(node, network.Address())
		return network
	}
	member, foreign := startNetwork(1, "a"), startNetwork(2, "b")
	waitUntilReachable(t, member.Peer(startNetwork(3, "a").Self()))
	waitUntilReachable(t, member.Peer(startNetwork(4, "").Self()))
	waitUntilReachable(t, foreign.Seed(member.Address()))
	require.Error(t, member.ProbeDial(t.Context(), foreign.Self()))
	require.Error(t, callEcho(t, foreign.Peer(member.Self())))
}
