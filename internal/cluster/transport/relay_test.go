package transport_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// triangle is three nodes. Node 1 finds node 2 at directAddress, and every other pair is connected.
type triangle struct {
	caller, target, relay *transport.Network
	directAddress         atomic.Pointer[string]
	// relayDialCount counts the relay's lookups of node 2.
	relayDialCount atomic.Int32
}

// stalledDialTimeout is the transport.Config.MinTimeout of a test that waits for the timeout of a direct dial.
const stalledDialTimeout = 10 * time.Second

func startTriangle(t *testing.T) *triangle {
	return startTriangleWithMinTimeout(t, transporttest.MinTimeout)
}

func startTriangleWithMinTimeout(t *testing.T, minTimeout time.Duration) *triangle {
	nodes, networks := &triangle{}, map[model.NodeID]*transport.Network{}
	for self := model.NodeID(1); self <= 3; self++ {
		resolve := func(node model.NodeID) (string, bool) {
			if node == 2 && self == 1 {
				return *nodes.directAddress.Load(), true
			} else if node == 2 {
				nodes.relayDialCount.Add(1)
			}
			return networks[node].Address(), true
		}
		network, err := transport.NewNetwork(transport.Config{
			Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: resolve, MinTimeout: minTimeout,
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		echoMethod.Handle(network.Mux(), echoSegment)
		network.HandleHTTP("POST /echo", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
		networks[self] = network
	}
	for _, network := range networks {
		network.Serve()
	}
	nodes.caller, nodes.target, nodes.relay = networks[1], networks[2], networks[3]
	nodes.directAddress.Store(new(nodes.target.Address()))
	waitUntilReachable(t, nodes.caller.Peer(3))
	return nodes
}

func (n *triangle) requireStream(t *testing.T) {
	response, err := postBody(t, n.caller, 2, "/echo", "body")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "body", string(body))
}

// startResettingListener returns an address at which every connection closes at once.
func startResettingListener(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestNetwork_relaysAroundSilentLink(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangleWithMinTimeout(t, 0)
	address, pause := startProxy(t, nodes.target.Address())
	nodes.directAddress.Store(&address)
	waitUntilReachable(t, nodes.caller.Peer(2))
	nodes.requireStream(t) // This leaves an idle connection on the link.
	var sender atomic.Uint64
	nodes.target.OnMessage(func(from model.NodeID, _ []byte) { sender.Store(uint64(from)) })

	pause.Lock()
	defer pause.Unlock()
	// Messages alone, without a call, detect the failure.
	require.Eventually(t, func() bool {
		nodes.caller.Send(2, []byte{0})
		return sender.Load() == 1
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, callEcho(t, nodes.caller.Peer(2)))
	nodes.requireStream(t)
}

func TestNetwork_returnsToDirectLinkWithoutFailingCalls(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangle(t)
	nodes.directAddress.Store(new(startResettingListener(t)))
	waitUntilReachable(t, nodes.caller.Peer(2))
	started, finish, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	blockMethod.Handle(nodes.target.Mux(), func(context.Context, *model.Segment) (*model.Segment, error) {
		close(started)
		<-finish
		return nil, nil
	})
	go func() {
		_, err := blockMethod.Call(t.Context(), nodes.caller.Peer(2), &model.Segment{})
		result <- err
	}()
	<-started

	// A call that waits while the proxy is paused has taken the direct link.
	address, pause := startProxy(t, nodes.target.Address())
	nodes.directAddress.Store(&address)
	require.Eventually(t, func() bool {
		pause.Lock()
		defer pause.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := echoMethod.Call(ctx, nodes.caller.Peer(2), &model.Segment{})
		return err != nil
	}, time.Minute, 100*time.Millisecond)
	close(finish)
	require.NoError(t, <-result)
}

func TestNetwork_dialsRelaysRarelyForDeadNode(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangle(t)
	nodes.target.Close()
	start := time.Now()
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 200 {
				require.Equal(t, status.Unavailable, status.GetCode(callEcho(t, nodes.caller.Peer(2))))
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	callers.Wait()
	require.Positive(t, nodes.relayDialCount.Load())
	require.LessOrEqual(t, float64(nodes.relayDialCount.Load()), 3+time.Since(start).Seconds())
}

func TestNetwork_SetFault_failsRunningCallsAndRefusesNewOnes(t *testing.T) {
	nodes := startTriangle(t)
	waitUntilReachable(t, nodes.caller.Peer(2))
	var hasMessage atomic.Bool
	nodes.target.OnMessage(func(model.NodeID, []byte) { hasMessage.Store(true) })
	result, _ := startBlockedCall(t.Context(), nodes.caller, nodes.target)

	// Only the established connection can carry what follows.
	nodes.requireStream(t)
	nodes.relay.Close()
	nodes.directAddress.Store(new(startResettingListener(t)))
	nodes.target.SetFault("disk hangs")
	require.Equal(t, status.OutcomeUnknown, status.GetCode(<-result))
	require.Eventually(t, func() bool {
		nodes.caller.Send(2, []byte{0})
		return hasMessage.Load()
	}, time.Minute, time.Millisecond)
	expected := &status.Error{Code: status.Unavailable, Message: "disk hangs", IsNodeFault: true}
	for _, from := range []*transport.Network{nodes.caller, nodes.target} {
		require.Equal(t, expected, callEcho(t, from.Peer(2)))
		_, err := postBody(t, from, 2, "/echo", "")
		require.Equal(t, expected, err)
	}
	nodes.target.SetFault("")
	require.NoError(t, callEcho(t, nodes.caller.Peer(2)))
}

func TestNetwork_SetFault_failsRunningStreamsOfBothDirections(t *testing.T) {
	for _, isServerFaulty := range []bool{true, false} {
		_, client, server := startPair(t)
		server.HandleHTTP("/stream", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}))
		waitUntilReachable(t, client.Peer(2))
		response, err := postBody(t, client, 2, "/stream", "")
		require.NoError(t, err)
		if isServerFaulty {
			server.SetFault("disk hangs")
		} else {
			client.SetFault("disk hangs")
		}
		_, err = io.ReadAll(response.Body)
		require.Error(t, err)
		require.NoError(t, response.Body.Close())
	}
}

// startStreamBehindFirewall sends a request on an idle connection whose bytes are dropped. The frame
// connection stays open, because the target has dialed it. The channel receives the request's result.
func (n *triangle) startStreamBehindFirewall(t *testing.T) <-chan error {
	address, pause := startProxy(t, n.target.Address())
	n.directAddress.Store(&address)
	waitUntilReachable(t, n.target.Peer(1))
	n.requireStream(t)
	pause.Lock()
	t.Cleanup(pause.Unlock)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "/echo", nil)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		response, err := n.caller.DoHTTP(2, request)
		if err == nil {
			err = response.Body.Close()
		}
		result <- err
	}()
	return result
}

func TestDoHTTP_failsIfAFirewallHidesTheAbortByAFaultyNode(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangle(t)
	result := nodes.startStreamBehindFirewall(t)
	nodes.target.SetFault("port is blocked")
	require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, <-result, "port is blocked")
}

func TestDoHTTP_endsIfAProxyStopsForwardingOnlyTheDialsOfOnePair(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangleWithMinTimeout(t, stalledDialTimeout)
	result := nodes.startStreamBehindFirewall(t)
	require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, status.OutcomeUnknown, status.GetCode(<-result))
	nodes.requireStream(t)
}

// startStalledResponse pauses a proxy during an unbounded response, whose handler returns when a write fails.
func (n *triangle) startStalledResponse(t *testing.T) (body io.ReadCloser, hasHandlerReturned func() bool) {
	var hasReturned atomic.Bool
	paused := make(chan struct{})
	defer close(paused)
	n.target.HandleHTTP("POST /unbounded", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer hasReturned.Store(true)
		w.(http.Flusher).Flush()
		<-paused // A proxy whose write blocks on the unread body would never release its read lock.
		chunk := make([]byte, 64<<10)
		for {
			if _, err := w.Write(chunk); err != nil {
				return
			}
		}
	}))
	address, pause := startProxy(t, n.target.Address())
	n.directAddress.Store(&address)
	waitUntilReachable(t, n.target.Peer(1))
	response, err := postBody(t, n.caller, 2, "/unbounded", "")
	require.NoError(t, err)
	pause.Lock()
	t.Cleanup(pause.Unlock)
	return response.Body, hasReturned.Load
}

func TestDoHTTP_endsTheHandlerOfAStalledResponse(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	body, hasHandlerReturned := startTriangle(t).startStalledResponse(t)
	_, err := io.Copy(io.Discard, body)
	require.Error(t, err)
	require.NoError(t, body.Close())
	require.Eventually(t, hasHandlerReturned, 30*time.Second, 10*time.Millisecond)
}

func TestDoHTTP_endsTheHandlerOfAResponseThatIsClosedBeforeItsStallIsDetected(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	body, hasHandlerReturned := startTriangle(t).startStalledResponse(t)
	require.NoError(t, body.Close())
	require.Eventually(t, hasHandlerReturned, 10*time.Second, 10*time.Millisecond)
}

func TestDoHTTP_keepsTheStreamsOfSlowHandlersAndReaders(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	_, client, server := startPair(t)
	delay, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	largeBody := strings.Repeat("x", 32<<20)
	server.HandleHTTP("POST /{speed}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("speed") == "slow" {
			<-delay.Done()
		}
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Connection", "close")
		_, _ = w.Write(body)
	}))
	waitUntilReachable(t, client.Peer(2))
	var requests sync.WaitGroup
	for _, path := range []string{"/slow", "/fast"} {
		for _, body := range []string{largeBody[:8<<10], largeBody} {
			requests.Go(func() {
				response, err := postBody(t, client, 2, path, body)
				require.NoError(t, err)
				defer response.Body.Close()
				<-delay.Done()
				count, err := io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				require.EqualValues(t, len(body), count)
			})
		}
	}
	requests.Wait()
}

func TestNetwork_dialsNoRelayForSlowHandshake(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangleWithMinTimeout(t, 0)
	address, pause := startProxy(t, nodes.target.Address())
	nodes.directAddress.Store(&address)
	pause.Lock()
	err := callEcho(t, nodes.caller.Peer(2))
	pause.Unlock()
	require.ErrorIs(t, err, transport.ErrConnecting)
	waitUntilReachable(t, nodes.caller.Peer(2))
	require.Zero(t, nodes.relayDialCount.Load())
}

func TestNetwork_redialsDeadNodeRarely(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	nodes := startTriangle(t)
	nodes.target.Close()
	nodes.caller.Close()
	start := time.Now()
	for range 300 {
		require.Error(t, callEcho(t, nodes.relay.Peer(2)))
		time.Sleep(10 * time.Millisecond)
	}
	require.LessOrEqual(t, float64(nodes.relayDialCount.Load()), 6+1.5*time.Since(start).Seconds())
}

func TestMethod_WithTimeout_endsUnansweredCall(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	_, client, server := startPair(t)
	waitUntilReachable(t, client.Peer(2))
	blockMethod.Handle(server.Mux(), func(ctx context.Context, _ *model.Segment) (*model.Segment, error) {
		<-ctx.Done()
		return nil, nil
	})
	_, err := blockMethod.WithTimeout(time.Millisecond).Call(t.Context(), client.Peer(2), &model.Segment{})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.NoError(t, callEcho(t, client.Peer(2)))
}
