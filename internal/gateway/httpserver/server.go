// Package httpserver serves HTTP/1.x to an http.Handler, with or without TLS.
//
// A Git command opens a connection for about three small requests, so the cost of a connection
// dominates. Unlike http.Server, this server reuses goroutines and buffers, starts no goroutine
// for a request, and sends the end of a connection in the packet of the last response. net/http
// parses all but the simplest requests. See journal/design/http-server.md.
//
// A request's context ends when a write fails, the handler returns or Shutdown aborts it. It does
// not end at EOF, which only means that no further request follows, but see CancelOnDisconnect.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/idlepool"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/wait"
)

const (
	// cpusPerAcceptor keeps each accepting goroutine below a third of a CPU. See journal/design/acceptors.md.
	cpusPerAcceptor     = 16
	acceptRetryInterval = 250 * time.Millisecond
	// shutdownGrace lets a Git command that has sent its first request send the others.
	shutdownGrace        = time.Second
	shutdownPollInterval = 5 * time.Millisecond
)

var openConnections = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "gitfleet_http_connections", Help: "Open client connections.",
})

// Config configures a Server.
type Config struct {
	// Handler must not retain its arguments.
	Handler http.Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// StallTimeout limits the wait for the first request, for the rest of any request, and for room to write.
	StallTimeout time.Duration
	// IdleTimeout limits the wait for each further request. It is at least StallTimeout.
	IdleTimeout time.Duration
	// MaxConnections are open at a time. A further one replaces one that the handler has not marked
	// as busy, through the connlimit.Entry in the context of its request.
	MaxConnections int
	// EvictionResponse returns the complete, last response of a replaced connection on which no handler is running.
	// request is nil if its head has not arrived. isDirect is the result of IsDirect for the preceding request, if any.
	EvictionResponse func(request *http.Request, isDirect bool) []byte
	// IsDirect reports whether a request shows that its connection does not come from an HTTP proxy. It may be nil.
	IsDirect func(*http.Request) bool
	// EvictionGrace is the time that a connection has for its TLS handshake, and for the head of a request, even if it is
	// replaced. It counts from the start of that wait, so a connection that has been idle for longer delays no new one.
	// A connection whose first message is incomplete gets less: see getFirstGrace.
	EvictionGrace time.Duration
	// QueueTimeout, unless it is 0, makes a connection beyond MaxConnections wait until another one ends or has been
	// idle for EvictionGrace. Once neither has happened for QueueTimeout, none waits.
	QueueTimeout time.Duration
	// ConnectionFilter may be nil.
	ConnectionFilter ConnectionFilter
}

// Server serves the connections of one listener.
type Server struct {
	config Config
	// acceptorCount goroutines take turns at the listener, and set up their connections in parallel.
	acceptorCount int
	goroutines    *idlepool.Pool[*connection]
	limiter       *connlimit.Limiter
	// accepting ends when Shutdown starts.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// isClosing makes each connection end after its current request.
	isClosing atomic.Bool
	// removals is notified when connections shrinks.
	removals wait.Signal
	// fullSince belongs to waitForRoom, which needs a single acceptor.
	fullSince time.Time

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// New returns a server without a listener.
func New(config Config) *Server {
	s := &Server{
		config: config, acceptorCount: (threads.GetLimit() + cpusPerAcceptor - 1) / cpusPerAcceptor,
		goroutines: idlepool.New((*connection).serve), removals: wait.NewSignal(),
		limiter: connlimit.NewLimiter("client", config.MaxConnections), connections: map[*connection]struct{}{},
	}
	if config.QueueTimeout > 0 {
		s.acceptorCount = 1
	}
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	return s
}

// Serve accepts the connections of a result of Listen until Shutdown.
func (s *Server) Serve(listening net.Listener) {
	context.AfterFunc(s.accepting, func() { listening.Close() })
	var acceptors sync.WaitGroup
	for range s.acceptorCount {
		acceptors.Go(func() { s.acceptConnections(listening.(*listener)) })
	}
	acceptors.Wait()
}

func (s *Server) acceptConnections(l *listener) {
	buffer := make([]byte, inputBufferBytes)
	for s.waitForCapacity() {
		accepted, err := l.acceptDescriptor()
		if err == nil {
			s.waitForRoom()
			s.startConnection(l, accepted, buffer)
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		slog.Warn("cannot accept a client connection; retrying", "error", err)
		wait.Sleep(s.accepting, acceptRetryInterval)
	}
}

func (s *Server) startConnection(l *listener, accepted *acceptResult, buffer []byte) {
	isRefused, wasAdmitted := s.filterConnection(accepted.descriptor, buffer)
	if isRefused {
		_, _, _ = syscall.RawSyscall(syscall.SYS_CLOSE, accepted.descriptor, 0, 0)
		return
	}
	firstGrace := s.getFirstGrace(socket.Peek(accepted.descriptor, buffer))
	c := newConnection(s, l.newClientSocket(accepted), firstGrace)
	c.wasAdmitted = wasAdmitted
	// Close waits for the connection's goroutine, and the accept loop must not.
	c.entry = s.limiter.AddWithEviction(func() { go c.abort() }, c.beginEviction)
	openConnections.Inc()
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	s.mutex.Unlock()
	s.goroutines.Go(c)
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	delete(s.connections, c)
	s.mutex.Unlock()
	openConnections.Dec()
	c.entry.Remove()
	s.removals.Notify()
}

// visitConnections returns the number of open connections.
func (s *Server) visitConnections(visit func(*connection)) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		visit(c)
	}
	return len(s.connections)
}

// AbortRequests closes every connection on which a handler is running, and cancels its request.
func (s *Server) AbortRequests() { s.visitConnections((*connection).abortIfBusy) }

// Shutdown stops accepting connections and waits for running requests. When ctx ends, it aborts
// them and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.goroutines.Close()
	s.stopAccepting()
	start := time.Now()
	closeAfterGrace := func(c *connection) {
		if time.Since(start) > shutdownGrace {
			s.isClosing.Store(true)
			c.closeIfIdle()
		}
	}
	for s.visitConnections(closeAfterGrace) > 0 {
		if !wait.Sleep(ctx, shutdownPollInterval) {
			s.visitConnections((*connection).abort)
			return ctx.Err()
		}
	}
	return nil
}
