package transport_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/socket/sockettest"
)

// startSizeLimitedProxy forwards connections to address. A connection stalls for good at its first segment above
// maxSegmentBytes, as TCP does on a link that drops such packets.
func startSizeLimitedProxy(t *testing.T, address string, maxSegmentBytes int) string {
	listener := sockettest.ListenTCP(t)
	forwardSegments := func(to, from net.Conn) {
		defer to.Close()
		buffer := make([]byte, maxSegmentBytes+1)
		for count, err := from.Read(buffer); err == nil; count, err = from.Read(buffer) {
			if count > maxSegmentBytes {
				_, _ = io.Copy(io.Discard, from)
			} else if _, err := to.Write(buffer[:count]); err != nil {
				return
			}
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { accepted.Close() })
			if dialed, err := net.Dial("tcp", address); err == nil {
				go forwardSegments(accepted, dialed)
				go forwardSegments(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

func TestNetwork_knownIssueKeepsUsingALinkThatDropsLargePackets(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const maxSegmentBytes, maxFailureCount = 8500, 3
	nodes := startTriangleWithMinTimeout(t, 0)
	nodes.directAddress.Store(new(startSizeLimitedProxy(t, nodes.target.Address(), maxSegmentBytes)))
	request, failureCount := &model.Segment{Inline: make([]byte, 256<<10)}, 0
	for deadline := time.Now().Add(2 * time.Minute); failureCount <= maxFailureCount && time.Now().Before(deadline); {
		waitUntilReachable(t, nodes.caller.Peer(2))
		if _, err := echoMethod.Call(t.Context(), nodes.caller.Peer(2), request); err != nil {
			failureCount++
		}
	}
	knownbug.ExpectFailure(t, "a link that drops only large packets is never replaced by a relay", func(t require.TestingT) {
		require.LessOrEqual(t, failureCount, maxFailureCount)
	})
}

// pausableProxy forwards connections, except while pause is locked.
type pausableProxy struct {
	pause           sync.RWMutex
	connectionCount atomic.Int32
}

func (p *pausableProxy) startForwarding(t *testing.T, address string) (proxyAddress string) {
	listener := sockettest.ListenTCP(t)
	forwardBytes := func(to, from net.Conn) {
		defer to.Close()
		buffer := make([]byte, 4096)
		for count, err := from.Read(buffer); err == nil; count, err = from.Read(buffer) {
			p.pause.RLock()
			_, _ = to.Write(buffer[:count]) // The other direction ends the connection.
			p.pause.RUnlock()
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			p.connectionCount.Add(1)
			context.AfterFunc(t.Context(), func() { accepted.Close() })
			if dialed, err := net.Dial("tcp", address); err == nil {
				go forwardBytes(accepted, dialed)
				go forwardBytes(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

func TestNetwork_knownIssueRepeatsTheHandshakeAfterABriefSilence(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	startNetwork := func(self model.NodeID, peerAddress string) *transport.Network {
		network, err := transport.NewNetwork(transport.Config{
			Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: func(model.NodeID) (string, bool) { return peerAddress, peerAddress != "" },
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		echoMethod.Handle(network.Mux(), echoSegment)
		network.Serve()
		return network
	}
	var proxy pausableProxy
	peer := startNetwork(1, proxy.startForwarding(t, startNetwork(2, "").Address())).Peer(2)
	waitUntilReachable(t, peer)
	proxy.pause.Lock()
	err := callEcho(t, peer)
	proxy.pause.Unlock()
	require.Error(t, err)
	waitUntilReachable(t, peer)
	knownbug.ExpectFailure(t, "a node that is silent for 1.2 s needs another handshake", func(t require.TestingT) { require.EqualValues(t, 1, proxy.connectionCount.Load()) })
}
