package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	errorContentType     = "application/vnd.gitfleet.error.v1+msgpack"
	maxErrorMessageBytes = 16 << 10
	idleStreamTimeout    = 30 * time.Second
	maxIdleStreams       = 256
	maxIdleStreamsToPeer = 16
	faultPollInterval    = time.Second
)

// Context keys for the destination of a request, and for the connection on which it arrived.
type (
	destinationKey struct{}
	connKey        struct{}
)

// streamService carries HTTP/1.1 on connections of its own, so a large transfer never delays a frame.
type streamService struct {
	mux      *http.ServeMux
	server   *http.Server
	client   *http.Transport
	listener *socket.ChannelListener
	// accepted maps the streamID of each connection of server to its *socket.SecureConn.
	accepted sync.Map
}

func newStreamService(n *Network) *streamService {
	s := &streamService{
		mux:      http.NewServeMux(),
		listener: socket.NewChannelListener(n.lifetime, n.listener.Addr()),
		client: &http.Transport{
			DialContext:         n.dialStream,
			DisableCompression:  true,
			IdleConnTimeout:     idleStreamTimeout,
			MaxIdleConns:        maxIdleStreams,
			MaxIdleConnsPerHost: maxIdleStreamsToPeer,
		},
	}
	s.server = &http.Server{
		Handler: http.HandlerFunc(n.serveStream), IdleTimeout: 2 * idleStreamTimeout, ConnState: s.trackConnection,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
	}
	go func() { _ = s.server.Serve(s.listener) }() // Serve fails only when the network closes.
	return s
}

func (s *streamService) close() {
	s.server.Close()
	s.client.CloseIdleConnections()
}

func (n *Network) dialStream(ctx context.Context, _, _ string) (net.Conn, error) {
	to := ctx.Value(destinationKey{}).(destination)
	if to.node == n.config.Self {
		client, server := net.Pipe()
		return client, n.streams.serveConnection(server)
	}
	target := n.getPeer(to.node)
	// Otherwise each stream over a silent link would wait for the timeout of its own handshake.
	if failureTime := target.streamFailureTime.Load(); failureTime != nil && time.Since(*failureTime) < suspicionPeriod {
		if stream, _, err := n.dialAnyRelay(ctx, to.node, protocolHTTP); err == nil {
			return stream, nil
		}
	}
	stream, err := n.dial(ctx, to, protocolHTTP)
	if err == nil {
		return stream, nil
	}
	// The frame connection may be one that only the other node can open.
	if stream, _, relayErr := n.dialAnyRelay(ctx, to.node, protocolHTTP); relayErr == nil {
		target.streamFailureTime.Store(new(time.Now()))
		return stream, nil
	}
	return nil, status.Errorf(status.Unavailable, "connect to node %v: %v", to.node, err)
}

// serveStream closes the request's connection if the caller becomes silent, because a handler
// that cannot write holds buffers that other callers need. So does the start of a fault.
func (n *Network) serveStream(w http.ResponseWriter, request *http.Request) {
	lifetime := n.getStreamLifetime()
	if err := n.GetFault(); err != nil {
		WriteError(w, err)
		return
	}
	if stream, isRemote := request.Context().Value(connKey{}).(*socket.SecureConn); isRemote {
		if err := n.credentials.Load().verifyHandshake(stream.ConnectionState()); err != nil {
			w.Header().Set("Connection", "close")
			WriteError(w, status.Errorf(status.Unavailable, "the connection was authenticated with a former cluster secret: %v", err))
			return
		}
		defer context.AfterFunc(lifetime, func() { stream.Close() })()
		caller, _ := parseHostName(stream.ConnectionState().PeerCertificates[0].Subject.CommonName) // An unknown caller has no connection.
		if conn, start := n.getPeer(caller).newest.Load(), time.Now(); conn.isOpen() {
			conn.addStreams(1)
			defer conn.addStreams(-1)
			defer context.AfterFunc(conn.lifetime, func() {
				if conn.hasTimedOutSince(start) {
					stream.Close()
				}
			})()
		}
	}
	n.streams.mux.ServeHTTP(w, request)
}

// HandleHTTP serves an http.ServeMux pattern to DoHTTP.
func (n *Network) HandleHTTP(pattern string, handler http.Handler) {
	n.streams.mux.Handle(pattern, handler)
}

// DoHTTP sends a request, whose URL has only a path and a query, to a node. A status of
// 400 or more is returned as the result of ReadError. The request and the response body
// fail if the node becomes silent or faulty. The caller closes the body.
func (n *Network) DoHTTP(to model.NodeID, request *http.Request) (*http.Response, error) {
	watch, err := n.watchPeer(request.Context(), to)
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	target := *request.URL
	target.Scheme, target.Host = "http", watch.host
	request = request.WithContext(watch.ctx)
	request.URL = &target
	response, err := n.streams.client.RoundTrip(request)
	if watch.stall.Stop(); err != nil {
		watch.release()
		if dialErr, ok := errors.AsType[*status.Error](err); ok {
			return nil, dialErr
		}
		return nil, status.Errorf(status.OutcomeUnknown, "%s %s on node %v: %v", request.Method, target.Path, to, err)
	}
	response.Body = &watchedBody{ReadCloser: response.Body, watch: watch}
	if err := ReadError(response); err != nil {
		return nil, err
	}
	return response, nil
}

// streamWatch ends ctx when the frame connection to a node fails, when either node becomes faulty,
// or when stall fires.
type streamWatch struct {
	ctx   context.Context
	stall *time.Timer
	// host selects the pool of idle connections. It changes with the link and with the credentials.
	host    string
	release func()
	// stream is nil until the request has a connection to another node.
	stream atomic.Pointer[socket.SecureConn]
	// isFinished is set once the response body has been read to its end.
	isFinished atomic.Bool
}

func (n *Network) watchPeer(parent context.Context, node model.NodeID) (*streamWatch, error) {
	route := &link{}
	if node != n.config.Self {
		var err error
		if route, err = n.getPeer(node).waitForLink(parent); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, destinationKey{}, destination{node: node, relay: route.relay}))
	fail := func(cause error) {
		cancel(status.Errorf(status.OutcomeUnknown, "stream to node %v failed: %v", node, cause))
	}
	watch := &streamWatch{
		ctx: ctx, stall: time.AfterFunc(streamStallTimeout, func() { fail(errStreamStalled) }),
		host: fmt.Sprint("link", route.number, "-", n.credentials.Load().generation), release: func() { cancel(nil) },
	}
	if conn := route.conn; conn != nil {
		stop := context.AfterFunc(conn.lifetime, func() { fail(context.Cause(conn.lifetime)) })
		lifetime := n.getStreamLifetime()
		stopAbort := context.AfterFunc(lifetime, func() { fail(context.Cause(lifetime)) })
		watch.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			watch.stream.Store(info.Conn.(*socket.SecureConn))
		}})
		faultPoll := time.AfterFunc(faultPollInterval, func() { fail(n.streams.waitForPeerFault(ctx, conn, watch)) })
		conn.addStreams(1)
		watch.release = sync.OnceFunc(func() {
			conn.addStreams(-1)
			faultPoll.Stop()
			stop()
			stopAbort()
			cancel(nil)
			if stream := watch.stream.Load(); stream != nil && !watch.isFinished.Load() {
				time.AfterFunc(faultPollInterval, func() { resetIfClosed(conn, stream) })
			}
		})
	}
	return watch, nil
}

// waitForPeerFault returns the peer's refusal once that node is faulty, or the cause of ctx. A faulty
// node closes its streams, but the firewall that caused the fault may drop those packets too. It also ends a stalled connection.
func (s *streamService) waitForPeerFault(ctx context.Context, frames *Conn, watch *streamWatch) error {
	var detector stallDetector
	for {
		_, err := pingMethod.Call(ctx, frames, &msgp.Raw{})
		if refusal, ok := errors.AsType[*status.Error](err); ok && refusal.IsNodeFault {
			return refusal
		}
		if stream := watch.stream.Load(); stream != nil {
			s.closeIfStalled(ctx, frames, stream, &detector)
		}
		if !wait.Sleep(ctx, faultPollInterval) {
			return context.Cause(ctx)
		}
	}
}

type watchedBody struct {
	io.ReadCloser
	watch *streamWatch
}

func (b *watchedBody) Read(output []byte) (int, error) {
	b.watch.stall.Reset(streamStallTimeout)
	defer b.watch.stall.Stop()
	count, err := b.ReadCloser.Read(output)
	if err == io.EOF { //nolint:errorlint // A Reader does not wrap it.
		b.watch.isFinished.Store(true)
	}
	return count, err
}

func (b *watchedBody) Close() error {
	defer b.watch.release()
	return b.ReadCloser.Close()
}

func truncateError(err error) *status.Error {
	converted := convertHandlerError(err)
	converted.Message = converted.Message[:min(len(converted.Message), maxErrorMessageBytes)]
	return converted
}

// WriteError answers an internal HTTP request with err, preserving its code.
func WriteError(w http.ResponseWriter, err error) {
	body, _ := truncateError(err).MarshalMsg(nil) // A status.Error always encodes.
	w.Header().Del("Content-Length")
	w.Header().Set("Content-Type", errorContentType)
	w.WriteHeader(http.StatusInternalServerError)
	_, _ = w.Write(body) // The caller detects a failed connection itself.
}

// ReadError returns nil for a status below 400. Otherwise it closes the body and returns
// the *status.Error that WriteError sent, or Internal for any other body.
func ReadError(response *http.Response) error {
	if response.StatusCode < http.StatusBadRequest {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 2*maxErrorMessageBytes))
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "read body of HTTP status %d: %v", response.StatusCode, err)
	}
	if response.Header.Get("Content-Type") != errorContentType {
		return status.Errorf(status.Internal, "HTTP status %d: %.200q", response.StatusCode, body)
	}
	return new(outgoingCall).decodeResult(kindError, body)
}

// serveConnection passes an established connection to the HTTP server.
func (s *streamService) serveConnection(conn net.Conn) error {
	if !s.listener.Deliver(conn) {
		return status.Errorf(status.Unavailable, "network is closed")
	}
	return nil
}
