// Package fastpath serves the simplest HTTP/1.1 requests at a lower CPU cost than
// net/http, and hands a connection to net/http at its first other request.
//
// A Git command opens a connection for three small requests, so net/http's goroutines and
// allocations per connection and request were a fifth of a node's CPU time (see
// journal/http-fast-path.md). Here goroutines, buffers and requests are reused. A handler
// must not retain its request, cannot flush, and is not canceled when the client leaves.
package fastpath

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxIdleWorkers = 1024
	// shutdownGrace lets a Git command that has sent its first request send the others.
	shutdownGrace        = time.Second
	shutdownPollInterval = 5 * time.Millisecond
)

// Server serves the requests that its predicate selects.
type Server struct {
	handler     http.Handler
	selects     func(*http.Request) bool
	readTimeout time.Duration
	// closing makes each connection end after its current request.
	closing atomic.Bool

	mutex    sync.Mutex
	listener net.Listener
	idle     []*worker
	busy     map[*worker]net.Conn
}

// NewServer returns a server whose requests must arrive within readTimeout.
func NewServer(handler http.Handler, selects func(*http.Request) bool, readTimeout time.Duration) *Server {
	return &Server{handler: handler, selects: selects, readTimeout: readTimeout, busy: map[*worker]net.Conn{}}
}

// Intercept serves the connections of listener. It returns the listener of those that net/http must serve.
func (s *Server) Intercept(listener net.Listener) net.Listener {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listener = listener
	fallback := &fallbackListener{Listener: listener, results: make(chan acceptResult), closed: make(chan struct{})}
	go func() {
		for {
			conn, err := listener.Accept()
			if err == nil {
				s.assignWorker(conn, fallback)
			} else if errors.Is(err, net.ErrClosed) || !fallback.deliverResult(acceptResult{err: err}) {
				return
			}
		}
	}()
	return fallback
}

func (s *Server) assignWorker(conn net.Conn, fallback *fallbackListener) {
	s.mutex.Lock()
	var w *worker
	if last := len(s.idle) - 1; last >= 0 {
		w, s.idle = s.idle[last], s.idle[:last]
	} else {
		w = newWorker(s, fallback)
		go w.run()
	}
	s.busy[w] = conn
	s.mutex.Unlock()
	w.conns <- conn
}

// releaseWorker reports whether w should wait for another connection.
func (s *Server) releaseWorker(w *worker) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.busy, w)
	if s.closing.Load() || len(s.idle) == maxIdleWorkers {
		return false
	}
	s.idle = append(s.idle, w)
	return true
}

// Shutdown stops accepting connections and waits for running requests. When ctx ends, it
// closes their connections. It precedes the shutdown of the net/http server.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listener != nil {
		s.listener.Close()
	}
	for start := time.Now(); len(s.busy) > 0 && ctx.Err() == nil; {
		if time.Since(start) > shutdownGrace {
			s.closing.Store(true)
			for w, conn := range s.busy {
				if w.isAwaitingRequest.CompareAndSwap(true, false) {
					conn.Close()
				}
			}
		}
		s.mutex.Unlock()
		time.Sleep(shutdownPollInterval)
		s.mutex.Lock()
	}
	s.closing.Store(true)
	for _, conn := range s.busy {
		conn.Close()
	}
	for _, w := range s.idle {
		close(w.conns)
	}
	s.idle = nil
}
