package tunnel

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"gitfleet/internal/support/socket"
)

// maxIdleStreamCount bounds the streams that a Conn keeps for later requests.
const maxIdleStreamCount = 64

var streamDescription = grpc.StreamDesc{StreamName: methodName, ClientStreams: true, ServerStreams: true}

// Conn is the proxy's end of one TCP connection. It does not reconnect. It is safe for concurrent use.
type Conn struct {
	grpc   *grpc.ClientConn
	socket *socket.Conn

	mutex sync.Mutex
	// idle is a stack.
	idle   []*Stream
	active map[*Stream]struct{}
	// usedAt is when a request other than a probe last started.
	usedAt time.Time
}

// Dial connects to the node or load balancer at base, whose scheme selects whether tlsConfig is used.
func Dial(ctx context.Context, base *url.URL, tlsConfig *tls.Config) (*Conn, error) {
	port := base.Port()
	if port == "" {
		port = base.Scheme
	}
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(base.Hostname(), port))
	if err != nil {
		return nil, err
	}
	c := &Conn{socket: socket.Wrap(tcp), active: map[*Stream]struct{}{}, usedAt: time.Now()}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	var conn net.Conn = c.socket
	if base.Scheme == "https" {
		secure := socket.Secure(c.socket, tlsConfig, tls.Client)
		conn, err = secure, secure.Handshake()
	}
	if err == nil {
		conn, err = upgradeConn(conn, base)
	}
	if err == nil {
		c.grpc, err = newClient(conn)
	}
	if err != nil {
		tcp.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return c, nil
}

// upgradedConn starts with the bytes that were read with the response.
type upgradedConn struct {
	net.Conn
	reader io.Reader
}

func (c *upgradedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func upgradeConn(conn net.Conn, base *url.URL) (net.Conn, error) {
	request := &http.Request{URL: base.JoinPath(Path), Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}}
	request.URL.Path = "/" + strings.TrimPrefix(request.URL.Path, "/")
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxFrameBytes))
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300)) // The status suffices.
		return nil, fmt.Errorf("GET %s with \"Upgrade: %s\" returned %s: %q", Path, Protocol, response.Status, text)
	}
	return &upgradedConn{conn, io.MultiReader(io.LimitReader(reader, int64(reader.Buffered())), conn)}, nil
}

func newClient(conn net.Conn) (*grpc.ClientConn, error) {
	var isUsed atomic.Bool
	takeConn := func(context.Context, string) (net.Conn, error) {
		if isUsed.Swap(true) {
			return nil, net.ErrClosed
		}
		return conn, nil
	}
	return grpc.NewClient("passthrough:///node",
		grpc.WithContextDialer(takeConn), grpc.WithTransportCredentials(insecure.NewCredentials()), // conn is encrypted already.
		grpc.WithDisableRetry(), grpc.WithIdleTimeout(0), grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval}),
		grpc.WithStaticStreamWindowSize(responseWindowBytes), grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxFrameBytes)),
	)
}

// IsOpen reports whether new requests can start. It is false before the first one.
func (c *Conn) IsOpen() bool { return c.grpc.GetState() == connectivity.Ready }

// Close fails the running requests.
func (c *Conn) Close() {
	_ = c.socket.Close() // gRPC would wait for room to write. Both calls fail only if they are repeated.
	_ = c.grpc.Close()
}

// GetReceivedBytes grows while the node runs.
func (c *Conn) GetReceivedBytes() uint64 {
	_, received := c.socket.GetByteCounts()
	return received
}

// Activity describes the requests of a Conn.
type Activity struct {
	RunningCount int
	// LongestWait is for how long a request has been waiting for the node.
	LongestWait time.Duration
	IdleTime    time.Duration
}

// GetActivity also closes the streams that have been idle for maxIdleTime.
func (c *Conn) GetActivity(maxIdleTime time.Duration) Activity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.idle) > 0 && time.Since(c.idle[0].releasedAt) > maxIdleTime {
		c.idle[0].cancel()
		c.idle[0], c.idle = nil, c.idle[1:]
	}
	activity := Activity{RunningCount: len(c.active), IdleTime: time.Since(c.usedAt)}
	for stream := range c.active {
		if start := stream.waitStart.Load(); start != 0 {
			activity.LongestWait = max(activity.LongestWait, time.Since(processStart)-time.Duration(start))
		}
	}
	return activity
}

// CancelMovable fails the running requests that have called Stream.SetMovable(true).
func (c *Conn) CancelMovable() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for stream := range c.active {
		if stream.isMovable.Load() {
			stream.cancel()
		}
	}
}

// Probe sends head as a probe, and returns the head of the response.
func (c *Conn) Probe(ctx context.Context, head *RequestHead) (*ResponseHead, error) {
	stream, err := c.openStream(ctx, false)
	if err != nil {
		return nil, err
	}
	defer stream.Release()
	head.IsProbe = true
	frame := Frame{Request: head, IsLast: true}
	if err := stream.Send(&frame); err != nil {
		return nil, err
	}
	if err := stream.Receive(&frame); err != nil {
		return nil, err
	}
	if frame.Response == nil || head.Target == "" && frame.Response.Status == nil && !frame.Response.IsForeign {
		return nil, errors.New("the response to a probe has no status")
	}
	return frame.Response, nil
}

// OpenStream returns a stream for one request, which fails when ctx ends. The caller releases it.
func (c *Conn) OpenStream(ctx context.Context) (*Stream, error) { return c.openStream(ctx, true) }

func (c *Conn) openStream(ctx context.Context, countsAsUse bool) (_ *Stream, err error) {
	var stream *Stream
	c.mutex.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		stream, c.idle[last], c.idle = c.idle[last], nil, c.idle[:last]
	} else {
		stream = &Stream{conn: c}
		stream.ctx, stream.cancel = context.WithCancel(context.Background())
	}
	if c.active[stream] = struct{}{}; countsAsUse {
		c.usedAt = time.Now()
	}
	c.mutex.Unlock()
	stream.isComplete, stream.isFeed, stream.stopCancel = false, false, context.AfterFunc(ctx, stream.cancel)
	if stream.wasIdle = stream.grpc != nil; !stream.wasIdle {
		stream.beginWait()
		if stream.grpc, err = c.startStream(stream.ctx); err != nil {
			stream.Release()
			return nil, err
		}
	}
	return stream, nil
}

func (c *Conn) startStream(ctx context.Context) (grpc.ClientStream, error) {
	return c.grpc.NewStream(ctx, &streamDescription, "/"+serviceName+"/"+methodName)
}
