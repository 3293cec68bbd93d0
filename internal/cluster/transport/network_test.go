package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

var (
	echoMethod  = transport.NewMethod[model.Segment, model.Segment](200)
	blockMethod = transport.NewMethod[model.Segment, model.Segment](201)
)

func echoSegment(_ context.Context, request *model.Segment) (*model.Segment, error) {
	if request.Offset < 0 {
		return nil, fmt.Errorf("echo: %w", &status.Error{Code: status.NotLeader, Message: "negative offset", Leader: 7})
	}
	return request, nil
}

func startPair(t testing.TB) (cluster *transporttest.Cluster, client, server *transport.Network) {
	cluster = &transporttest.Cluster{}
	client, server = cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2)
	echoMethod.Handle(client.Mux(), echoSegment)
	echoMethod.Handle(server.Mux(), echoSegment)
	return cluster, client, server
}

func callEcho(t testing.TB, to transport.Endpoint) error {
	_, err := echoMethod.Call(t.Context(), to, &model.Segment{})
	return err
}

func waitUntilReachable(t *testing.T, to transport.Endpoint) {
	require.Eventually(t, func() bool { return callEcho(t, to) == nil }, time.Minute, time.Millisecond)
}

// startBlockedCall returns once the handler runs. The handler ends with its context.
func startBlockedCall(ctx context.Context, client, server *transport.Network) (result chan error, ended chan struct{}) {
	started := make(chan struct{})
	result, ended = make(chan error, 1), make(chan struct{})
	blockMethod.Handle(server.Mux(), func(ctx context.Context, _ *model.Segment) (*model.Segment, error) {
		defer close(ended)
		close(started)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	go func() {
		_, err := blockMethod.Call(ctx, client.Peer(server.Self()), &model.Segment{})
		result <- err
	}()
	<-started
	return result, ended
}

// startProxy forwards connections to address, except while the returned lock is held.
func startProxy(t *testing.T, address string) (string, *sync.RWMutex) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	pause := &sync.RWMutex{}
	forwardBytes := func(to, from net.Conn) {
		defer to.Close()
		buffer := make([]byte, 4096)
		for {
			count, err := from.Read(buffer)
			pause.RLock()
			_, writeErr := to.Write(buffer[:count])
			pause.RUnlock()
			if err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", address); err == nil {
				go forwardBytes(accepted, dialed)
				go forwardBytes(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String(), pause
}

func TestCall_concurrentCallsInBothDirectionsGetTheirOwnResponses(t *testing.T) {
	prerequisite.SkipIfShort(t)
	_, client, server := startPair(t)
	endpoints := []transport.Endpoint{client.Peer(2), server.Peer(1), client.Peer(1), client.Seed(server.Address())}
	var group errgroup.Group
	for caller := range 32 {
		group.Go(func() error {
			for shift := range 22 {
				expected := bytes.Repeat([]byte{byte(caller)}, 1<<shift-1)
				response, err := echoMethod.Call(t.Context(), endpoints[caller%4], &model.Segment{Inline: expected})
				if err != nil {
					return err
				}
				if !bytes.Equal(expected, response.Inline) {
					return fmt.Errorf("caller %d received a different payload for %d bytes", caller, len(expected))
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestCall_slowReaderKeepsItsConnection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	_, client, server := startPair(t)
	// The reader stops while a response that exceeds the socket buffers is being sent.
	client.OnMessage(func(model.NodeID, []byte) { time.Sleep(5 * time.Second) })
	expected := make([]byte, 16<<20)
	blockMethod.Handle(server.Mux(), func(context.Context, *model.Segment) (*model.Segment, error) {
		server.Send(1, []byte{0})
		return &model.Segment{Inline: expected}, nil
	})
	response, err := blockMethod.Call(t.Context(), client.Peer(2), &model.Segment{})
	require.NoError(t, err)
	require.Len(t, response.Inline, len(expected))
}

func TestCall_preservesHandlerError(t *testing.T) {
	_, client, _ := startPair(t)
	for _, node := range []model.NodeID{1, 2} {
		_, err := echoMethod.Call(t.Context(), client.Peer(node), &model.Segment{Offset: -1})
		require.Equal(t, &status.Error{Code: status.NotLeader, Message: "echo: negative offset", Leader: 7}, err)
		_, err = blockMethod.Call(t.Context(), client.Peer(node), &model.Segment{})
		require.Equal(t, status.Unavailable, status.GetCode(err))
	}
}

func TestCall_oversizedRequestLeavesConnectionUsable(t *testing.T) {
	_, client, _ := startPair(t)
	_, err := echoMethod.Call(t.Context(), client.Peer(2), &model.Segment{Inline: make([]byte, transport.MaxPayloadBytes)})
	require.Equal(t, status.LimitExceeded, status.GetCode(err))
	require.NoError(t, callEcho(t, client.Peer(2)))
}

func TestCall_slowHandlerRunsUntilCallerDeadline(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	cluster := &transporttest.Cluster{DetectsSilence: true}
	client, server := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2)
	echoMethod.Handle(server.Mux(), echoSegment)
	waitUntilReachable(t, client.Peer(2))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	result, ended := startBlockedCall(ctx, client, server)
	err := <-result
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.ErrorContains(t, err, context.DeadlineExceeded.Error())
	<-ended
}

func TestCall_stoppedPeerFailsAndRestartedPeerAnswers(t *testing.T) {
	cluster, client, server := startPair(t)
	result, ended := startBlockedCall(t.Context(), client, server)
	server.Close()
	require.Equal(t, status.OutcomeUnknown, status.GetCode(<-result))
	<-ended
	require.Equal(t, status.Unavailable, status.GetCode(callEcho(t, client.Peer(2))))
	echoMethod.Handle(cluster.StartNetwork(t, 2).Mux(), echoSegment)
	waitUntilReachable(t, client.Peer(2))
}

func TestNetwork_silentPeerFailsCallsAndStreams(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	cluster := &transporttest.Cluster{DetectsSilence: true}
	client, server := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2)
	echoMethod.Handle(server.Mux(), echoSegment)
	address, pause := startProxy(t, server.Address())
	cluster.SetAddress(2, address)
	waitUntilReachable(t, client.Peer(2))
	server.HandleHTTP("/stream", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	result, _ := startBlockedCall(t.Context(), client, server)
	response, err := postBody(t, client, 2, "/stream", "")
	require.NoError(t, err)
	defer response.Body.Close()

	pause.Lock()
	require.Equal(t, status.OutcomeUnknown, status.GetCode(<-result))
	_, err = io.ReadAll(response.Body)
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.Equal(t, status.Unavailable, status.GetCode(callEcho(t, client.Peer(2))))
	pause.Unlock()
	waitUntilReachable(t, client.Peer(2))
}

func TestNetwork_rejectsWrongSecretAndWrongNode(t *testing.T) {
	cluster, client, server := startPair(t)
	cluster.SetAddress(3, server.Address())
	require.ErrorContains(t, callEcho(t, client.Peer(3)), "certificate is valid for 2.")

	nonMember, err := transport.NewNetwork(transport.Config{
		Self: 4, Secret: []byte("another secret"), ListenAddress: "127.0.0.1:0", Resolve: cluster.Resolve, MinTimeout: transporttest.MinTimeout,
	})
	require.NoError(t, err)
	defer nonMember.Close()
	require.ErrorContains(t, callEcho(t, nonMember.Peer(2)), "unknown authority")
}

func TestSend_deliversInOrderWithAuthenticatedSender(t *testing.T) {
	_, client, server := startPair(t)
	const messageCount = 10000
	received := make(chan [2]uint64, messageCount)
	server.OnMessage(func(from model.NodeID, payload []byte) { server.Send(from, payload) })
	client.OnMessage(func(from model.NodeID, payload []byte) {
		received <- [2]uint64{uint64(from), binary.BigEndian.Uint64(payload)}
	})
	payload := make([]byte, 8)
	for index := range uint64(messageCount) {
		binary.BigEndian.PutUint64(payload, index)
		client.Send(2, payload)
	}
	for index := range uint64(messageCount) {
		require.Equal(t, [2]uint64{2, index}, <-received)
	}
}

func postBody(t *testing.T, from *transport.Network, to model.NodeID, path, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(body))
	require.NoError(t, err)
	return from.DoHTTP(to, request)
}

func TestDoHTTP_carriesBodiesAndErrors(t *testing.T) {
	_, client, server := startPair(t)
	server.HandleHTTP("POST /echo", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if len(body) == 0 {
			transport.WriteError(w, status.Errorf(status.Invalid, "body is empty"))
		}
		_, _ = w.Write(body)
	}))
	expected := strings.Repeat("0123456789", 200000)
	for _, from := range []*transport.Network{client, server} {
		response, err := postBody(t, from, 2, "/echo", expected)
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, expected == string(actual))
		_, err = postBody(t, from, 2, "/echo", "")
		require.Equal(t, status.Errorf(status.Invalid, "body is empty"), err)
	}
}

func BenchmarkCall(b *testing.B) {
	for _, callerCount := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			_, client, _ := startPair(b)
			request := &model.Segment{Inline: make([]byte, 128)}
			b.ReportAllocs()
			b.ResetTimer()
			var group errgroup.Group
			for range callerCount {
				group.Go(func() (err error) {
					for index := 0; index < b.N && err == nil; index += callerCount {
						_, err = echoMethod.Call(context.Background(), client.Peer(2), request)
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
		})
	}
}
