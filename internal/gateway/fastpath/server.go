// Package fastpath accepts a gateway's connections. It serves small Git requests at a lower
// CPU cost than net/http, and hands a connection to net/http at its first other request.
//
// A Git command opens a connection for about three small requests, so system calls, packets
// and allocations per connection dominate its cost (see journal/http-fast-path.md). Here a
// connection is a bare descriptor, which has a goroutine and buffers only during a request.
package fastpath

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/idlepool"
	"gitfleet/internal/socket"
	"gitfleet/internal/wait"
)

const (
	// processorsPerPoller keeps one acceptor and one poller from limiting a large node.
	processorsPerPoller = 4
	// shutdownGrace lets a Git command that has sent its first request send the others.
	shutdownGrace        = time.Second
	shutdownPollInterval = 5 * time.Millisecond
)

var openConnections = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "gitfleet_http_connections", Help: "Open client connections.",
})

// Config configures a Server.
type Config struct {
	// Handler must not retain its arguments, and must not block on a request that has neither
	// credentials nor a body. Its context does not end when the client leaves.
	// If it is nil, net/http gets every connection.
	Handler func(context.Context, *smarthttp.Request, smarthttp.ResponseWriter)
	// StallTimeout limits the wait for a request, for its body, and for room to write.
	StallTimeout time.Duration
	// MaxConnections includes those of net/http. Further ones wait in the kernel's accept queue.
	MaxConnections int
}

// Server serves the connections of one listener.
type Server struct {
	config   Config
	fallback *socket.ChannelListener
	// connectionSlots has an element for each open connection.
	connectionSlots chan struct{}
	// activeCount counts the running acceptors, and the connections that net/http has not taken.
	activeCount atomic.Int64
	// accepting ends when Shutdown starts.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// closing makes each connection end after its current request.
	closing     atomic.Bool
	idleWorkers idlepool.Pool[*worker]

	mutex   sync.Mutex
	pollers []*poller
}

// NewServer returns a server without a listener.
func NewServer(config Config) *Server {
	s := &Server{config: config, connectionSlots: make(chan struct{}, config.MaxConnections)}
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	return s
}

// Intercept takes over a result of Listen. It returns the listener of the connections that net/http must serve.
func (s *Server) Intercept(listener *net.TCPListener) (net.Listener, error) {
	defer listener.Close() // Each acceptor has a duplicate.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fallback = socket.NewChannelListener(context.Background(), listener.Addr())
	for len(s.pollers)*processorsPerPoller < runtime.GOMAXPROCS(0) && s.accepting.Err() == nil {
		p, err := startPoller(s)
		if err != nil {
			return nil, err
		}
		if err := startAcceptor(s, p, listener); err != nil {
			return nil, errors.Join(err, p.file.Close())
		}
		s.pollers = append(s.pollers, p)
	}
	return s.fallback, nil
}

func (s *Server) acquireConnectionSlot() (acquired bool) {
	select {
	case s.connectionSlots <- struct{}{}:
		openConnections.Inc()
		return true
	case <-s.accepting.Done():
		return false
	}
}

func (s *Server) releaseConnectionSlot() {
	openConnections.Dec()
	<-s.connectionSlots
}

// dispatchConnection takes over a connection that may be readable. It does not block.
func (s *Server) dispatchConnection(conn *connection) {
	w, found := s.idleWorkers.Take()
	if !found {
		w = startWorker(s)
	}
	w.attachConnection(conn)
	hasRequest := w.readRequest()
	if hasRequest && w.canServeInline() {
		hasRequest = w.serveRequest() && w.readRequest()
	}
	if hasRequest {
		w.started <- struct{}{}
	} else {
		s.idleWorkers.Put(w)
	}
}

// Shutdown stops accepting connections and waits for running requests. When ctx ends, it
// aborts their connections. It precedes the shutdown of the net/http server.
func (s *Server) Shutdown(ctx context.Context) {
	s.stopAccepting()
	s.mutex.Lock()
	pollers := s.pollers
	s.pollers = nil
	s.mutex.Unlock()
	for start := time.Now(); s.activeCount.Load() > 0 && wait.Sleep(ctx, shutdownPollInterval); {
		if time.Since(start) > shutdownGrace {
			s.closing.Store(true)
			for _, p := range pollers {
				p.closeIdleConnections(0)
			}
		}
	}
	s.closing.Store(true)
	for _, p := range pollers {
		p.close()
	}
	s.idleWorkers.Close()
}
