package transport_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/socket/sockettest"
	"gitfleet/internal/support/status"
)

// startFirewall forwards one connection to address. After dropPackets, neither it nor a new one receives a packet.
func startFirewall(t *testing.T, address string) (firewallAddress string, dropPackets func()) {
	listener := sockettest.ListenTCP(t)
	acceptedConns := make(chan *net.TCPConn, 1)
	go func() {
		accepted, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { accepted.Close() })
		acceptedConns <- accepted
		if dialed, err := net.Dial("tcp", address); err == nil {
			defer dialed.Close()
			go func() { _, _ = io.Copy(accepted, dialed) }()
			_, _ = io.Copy(dialed, accepted)
		}
	}()
	return listener.Addr().String(), func() {
		sockettest.DropPackets(t, listener)
		sockettest.DropPackets(t, <-acceptedConns)
	}
}

func TestDoHTTP_endsIfAFirewallBlocksOnlyTheDialsOfOnePair(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangleWithMinTimeout(t, stalledDialTimeout)
	address, dropPackets := startFirewall(t, nodes.target.Address())
	nodes.directAddress.Store(&address)
	waitUntilReachable(t, nodes.target.Peer(1)) // The frame connection bypasses the firewall.
	nodes.requireStream(t)
	dropPackets()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "/echo", strings.NewReader("body"))
	require.NoError(t, err)
	// The request succeeds through the relay if the idle connection has already been closed.
	if response, err := nodes.caller.DoHTTP(2, request); err == nil {
		require.NoError(t, response.Body.Close())
	} else {
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	}
	require.NoError(t, ctx.Err())
	nodes.requireStream(t)
}
