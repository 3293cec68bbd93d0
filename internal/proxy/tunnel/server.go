package tunnel

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"gitfleet/internal/model"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/socket"
)

// keepaliveInterval of silence makes either side test a connection.
const keepaliveInterval = 30 * time.Second

var errStreamAborted = errors.New("the node aborted the stream")

// Node is what a Server needs of its node.
type Node interface {
	// ServeTunneled is http.Handler.ServeHTTP. It must not retain its arguments.
	ServeTunneled(*Exchange, *http.Request)
	GetStatus() *NodeStatus
	// IsWithdrawn returns ResponseHead.IsWithdrawn.
	IsWithdrawn() bool
	// FindRoute returns ResponseHead.OwnerURL and ResponseHead.BaseIndex.
	FindRoute(model.ShardID) (ownerURL string, baseIndex uint64)
	GetRecoveryID() string
	HasRecovery(id string) bool
	// IssuePushTicket returns ResponseHead.PushTicket, or an error if another node may be able to.
	IssuePushTicket(context.Context, *RequestHead) ([]byte, error)
}

// Server is the node's end of all tunnels.
type Server struct {
	node Node
	// stallTimeout limits each wait for the proxy within a request.
	stallTimeout time.Duration
	grpc         *grpc.Server
	listener     *socket.ChannelListener
	// stopping ends when Shutdown starts.
	stopping context.Context
	stop     context.CancelFunc
}

// NewServer returns a server that accepts connections once Serve runs.
func NewServer(node Node, stallTimeout time.Duration) *Server {
	s := &Server{node: node, stallTimeout: stallTimeout}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.listener = socket.NewChannelListener(s.stopping, &net.TCPAddr{})
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(codec{}), grpc.MaxRecvMsgSize(maxFrameBytes), grpc.MaxConcurrentStreams(maxStreamCount), grpc.MaxHeaderListSize(4<<10),
		grpc.StaticStreamWindowSize(requestWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), grpc.WriteBufferSize(writeBufferBytes), grpc.ConnectionTimeout(stallTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 4 * keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}),
	)
	s.grpc.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{{
		StreamName: methodName, Handler: s.serveStream, ClientStreams: true, ServerStreams: true,
	}}}, nil)
	return s
}

// Serve runs until Shutdown.
func (s *Server) Serve() { _ = s.grpc.Serve(s.listener) } // It fails only because Shutdown closes the listener.

// ServeConn serves an upgraded connection until it ends. entry limits it and its streams, and remoteAddress is the proxy's.
func (s *Server) ServeConn(conn net.Conn, entry *connlimit.Entry, remoteAddress string) {
	accepted := &serverConn{Conn: conn, entry: entry, remoteAddress: remoteAddress, closed: make(chan struct{})}
	if s.listener.Deliver(accepted) {
		<-accepted.closed
	}
}

// Shutdown closes each connection once its running requests have ended. It does not wait.
func (s *Server) Shutdown() {
	s.stop()
	go s.grpc.GracefulStop()
}

// serverConn is its own remote address, by which a stream finds it.
type serverConn struct {
	net.Conn
	entry         *connlimit.Entry
	remoteAddress string
	closed        chan struct{}
	closeOnce     sync.Once

	mutex       sync.Mutex
	streamCount int
}

func (c *serverConn) RemoteAddr() net.Addr { return c }
func (c *serverConn) Network() string      { return "tcp" }
func (c *serverConn) String() string       { return c.remoteAddress }

func (c *serverConn) Close() error {
	defer c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// addStreams protects the connection from eviction while it has a stream. Each stream is evicted like a connection.
func (c *serverConn) addStreams(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streamCount += count
	c.entry.SetBusy(c.streamCount > 0)
}

// serverStream is a sequence of requests.
type serverStream struct {
	grpc.ServerStream
	server *Server
	conn   *serverConn
	entry  *connlimit.Entry
	// ctx is the parent of the contexts of requests. abort ends it and the stream.
	ctx   context.Context
	abort context.CancelFunc
	// running is held during a request.
	running sync.Mutex
	// firstFrame is that of the latest request, whose Data the next one reuses.
	firstFrame Frame
}

// serveStream leaves the requests to another goroutine, because only its own return interrupts RecvMsg and SendMsg.
func (s *Server) serveStream(_ any, transport grpc.ServerStream) error {
	remote, _ := peer.FromContext(transport.Context()) // Every stream of a server has one.
	stream := &serverStream{ServerStream: transport, server: s, conn: remote.Addr.(*serverConn)}
	stream.ctx, stream.abort = context.WithCancel(context.Background())
	defer stream.abort()
	stream.conn.addStreams(1)
	defer stream.conn.addStreams(-1)
	if stream.entry = stream.conn.entry.AddSibling(stream.abort); stream.ctx.Err() != nil {
		return errStreamAborted
	}
	stream.ctx = connlimit.NewContext(stream.ctx, stream.entry)
	defer context.AfterFunc(s.stopping, func() {
		stream.running.Lock()
		defer stream.running.Unlock()
		stream.abort()
	})()
	go func() {
		defer stream.entry.Remove()
		defer stream.abort()
		for stream.serveRequest() {
		}
	}()
	select {
	case <-stream.ctx.Done():
	case <-transport.Context().Done():
	}
	return errStreamAborted // The proxy reads it only after every complete response.
}

// serveRequest waits for a request and answers it. It reports whether another one may follow.
func (s *serverStream) serveRequest() (isReusable bool) {
	first := &s.firstFrame
	if *first = (Frame{Data: first.Data}); cap(first.Data) > smallFrameBytes { // An idle stream keeps little memory.
		first.Data = nil
	}
	if s.RecvMsg(first) != nil || first.Request == nil {
		return false
	}
	s.running.Lock()
	defer s.running.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	exchange := newExchange(s, first)
	defer exchange.release()
	head, node := first.Request, s.server.node
	switch {
	case head.RecoveryID != "" && !node.HasRecovery(head.RecoveryID),
		slices.ContainsFunc(head.EarlierRecoveryIDs, func(id string) bool { return !node.HasRecovery(id) }):
		exchange.response, exchange.isHeadComplete = ResponseHead{IsForeign: true}, true
	case head.IsProbe:
		exchange.answerProbe()
	case !exchange.runHandler():
		return false
	}
	s.entry.SetBusy(false)
	return exchange.finishResponse()
}

func (e *Exchange) answerProbe() {
	node := e.stream.server.node
	if e.Head.Target == "" {
		e.response.Status = node.GetStatus()
		return
	}
	var err error
	if e.response.PushTicket, err = node.IssuePushTicket(e.stream.ctx, e.Head); err != nil {
		e.WriteHeader(http.StatusServiceUnavailable)
	}
}

// waitForProxy aborts the stream if transfer stalls or fails.
func (s *serverStream) waitForProxy(transfer func(any) error, frame *Frame) error {
	timer := time.AfterFunc(s.server.stallTimeout, s.abort)
	defer timer.Stop()
	err := transfer(frame)
	if err != nil {
		s.abort()
	}
	return err
}
