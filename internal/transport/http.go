package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/socket"
	"gitfleet/internal/status"
)

const (
	errorContentType     = "application/vnd.gitfleet.error.v1+msgpack"
	maxErrorMessageBytes = 16 << 10
	idleStreamTimeout    = 30 * time.Second
	maxIdleStreams       = 256
	maxIdleStreamsToPeer = 16
)

// streamService carries HTTP/1.1 on connections of its own, so bulk data never delays a frame.
type streamService struct {
	mux      *http.ServeMux
	server   *http.Server
	client   *http.Transport
	listener *socket.ChannelListener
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
	s.server = &http.Server{Handler: s.mux, IdleTimeout: 2 * idleStreamTimeout}
	go func() { _ = s.server.Serve(s.listener) }() // Serve fails only when the network closes.
	return s
}

func (s *streamService) close() {
	s.server.Close()
	s.client.CloseIdleConnections()
}

func (n *Network) dialStream(ctx context.Context, _, host string) (net.Conn, error) {
	node, err := parseHostName(host)
	if err != nil {
		return nil, err
	}
	if node == n.config.Self {
		client, server := net.Pipe()
		return client, n.streams.serveConnection(server)
	}
	stream, err := n.dial(ctx, node, "", protocolHTTP)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "connect to node %d: %v", node, err)
	}
	return stream, nil
}

// HandleHTTP serves an http.ServeMux pattern to DoHTTP.
func (n *Network) HandleHTTP(pattern string, handler http.Handler) {
	n.streams.mux.Handle(pattern, handler)
}

// DoHTTP sends a request, whose URL has only a path and a query, to a node. A status of
// 400 or more is returned as the result of ReadError. The request and the response body
// fail if the node becomes silent. The caller closes the body.
func (n *Network) DoHTTP(to model.NodeID, request *http.Request) (*http.Response, error) {
	ctx, release, err := n.watchPeer(request.Context(), to)
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	target := *request.URL
	target.Scheme, target.Host = "http", formatHostName(to)
	request = request.WithContext(ctx)
	request.URL = &target
	response, err := n.streams.client.RoundTrip(request)
	if err != nil {
		release()
		if dialErr, ok := errors.AsType[*status.Error](err); ok {
			return nil, dialErr
		}
		return nil, status.Errorf(status.OutcomeUnknown, "%s %s on node %d: %v", request.Method, target.Path, to, err)
	}
	response.Body = &watchedBody{ReadCloser: response.Body, release: sync.OnceFunc(release)}
	if err := ReadError(response); err != nil {
		return nil, err
	}
	return response, nil
}

// watchPeer derives a context that also ends when the frame connection to node fails.
func (n *Network) watchPeer(parent context.Context, node model.NodeID) (ctx context.Context, release func(), err error) {
	if node == n.config.Self {
		return parent, func() {}, nil
	}
	conn, err := n.getPeer(node).waitForConn(parent)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(conn.lifetime, func() {
		cancel(status.Errorf(status.OutcomeUnknown, "stream to node %d failed: %v", node, context.Cause(conn.lifetime)))
	})
	conn.addStreams(1)
	return ctx, func() {
		conn.addStreams(-1)
		stop()
		cancel(nil)
	}, nil
}

type watchedBody struct {
	io.ReadCloser
	release func()
}

func (b *watchedBody) Close() error {
	defer b.release()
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
	return decodeResult(kindError, body, nil)
}

// serveConnection passes an established connection to the HTTP server.
func (s *streamService) serveConnection(conn net.Conn) error {
	if !s.listener.Deliver(conn) {
		return status.Errorf(status.Unavailable, "network is closed")
	}
	return nil
}
