package transport_test

import (
	"crypto/rand"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

func TestNetwork_peerOfAnotherClusterReachesOnlySeeds(t *testing.T) {
	addresses, secret := &transporttest.Cluster{}, []byte(rand.Text())
	var clusterIDs sync.Map
	startNetwork := func(node model.NodeID, clusterID string) *transport.Network {
		clusterIDs.Store(node, clusterID)
		network, err := transport.NewNetwork(transport.Config{
			Self: node, Secret: secret, ListenAddress: "127.0.0.1:0", Resolve: addresses.Resolve, MinTimeout: transporttest.MinTimeout,
			GetClusterID: func() string { stored, _ := clusterIDs.Load(node); return stored.(string) },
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
	empty := startNetwork(4, "")
	waitUntilReachable(t, member.Peer(empty.Self()))
	waitUntilReachable(t, foreign.Peer(empty.Self()))
	clusterIDs.Store(empty.Self(), "a")
	empty.CloseForeignConnections()
	require.NoError(t, callEcho(t, member.Peer(empty.Self())))
	require.Error(t, callEcho(t, foreign.Peer(empty.Self())))
	waitUntilReachable(t, foreign.Seed(member.Address()))
	require.Error(t, member.ProbeDial(t.Context(), foreign.Self()))
	require.Error(t, callEcho(t, foreign.Peer(member.Self())))
}
