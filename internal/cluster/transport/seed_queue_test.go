package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"gitfleet/internal/model"
)

func TestNetwork_seedOfARunningClusterQueuesOnlySeedDials(t *testing.T) {
	seed, err := NewNetwork(Config{Self: 1, Secret: []byte("secret"), ListenAddress: "127.0.0.1:0", MinTimeout: time.Minute, GetClusterID: func() string { return "a" }})
	require.NoError(t, err)
	defer seed.Close()
	seed.seedHandshakes = rate.NewLimiter(rate.Every(time.Hour), 1)
	seed.Serve()
	caller, err := NewNetwork(Config{Self: 2, Secret: []byte("secret"), ListenAddress: "127.0.0.1:0", MinTimeout: time.Minute,
		Resolve: func(model.NodeID) (string, bool) { return seed.Address(), true }})
	require.NoError(t, err)
	defer caller.Close()
	dial := func(to destination, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		stream, err := caller.dial(ctx, to, protocolFrames)
		if err == nil {
			stream.Close()
		}
		return err
	}
	require.NoError(t, dial(destination{seedAddress: seed.Address()}, time.Minute))
	require.ErrorIs(t, dial(destination{seedAddress: seed.Address()}, 200*time.Millisecond), context.DeadlineExceeded)
	require.NoError(t, dial(destination{node: 1}, time.Minute))
	require.Eventually(t, func() bool {
		_, err := caller.GetUrgentSeed(seed.Address()).(*peer).waitForLink(t.Context())
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestNetwork_CancelSeedDial_endsOnlyARunningDial(t *testing.T) {
	var cluster [2]*Network
	for index := range cluster {
		network, err := NewNetwork(Config{Self: model.NodeID(index + 1), Secret: []byte("secret"), ListenAddress: "127.0.0.1:0", MinTimeout: time.Minute})
		require.NoError(t, err)
		defer network.Close()
		cluster[index] = network
	}
	caller, seed := cluster[0], cluster[1]
	endpoint := caller.Seed(seed.Address()).(*peer)
	running := endpoint.getLink()
	caller.CancelSeedDial(seed.Address())
	<-running.dialEnded
	require.False(t, IsUnreachable(endpoint))

	seed.Serve()
	require.Eventually(t, func() bool { return endpoint.getLink().isUsable() }, time.Minute, time.Millisecond)
	caller.CancelSeedDial(seed.Address())
	require.True(t, endpoint.isConnected())
}
