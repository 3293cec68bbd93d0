package fastpath

import (
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sweepsPerTimeout is the number of searches for idle connections within Config.StallTimeout.
const sweepsPerTimeout = 16

// poller is an edge-triggered epoll instance, nested in that of the Go runtime. Unlike the
// runtime's, it registers a connection only when that has to wait, needs no system call to
// remove it, and reports readiness without a read that fails first.
type poller struct {
	server     *Server
	descriptor int
	file       *os.File
	events     [128]unix.EpollEvent

	// mutex also guards the shared fields of the connections.
	mutex sync.Mutex
	// connections holds the registered ones, whose descriptors are open. It is nil after close.
	connections    map[uintptr]*connection
	sweepTimer     *time.Timer
	lastGeneration int32
}

func startPoller(server *Server) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // The runtime polls only non-blocking files.
	p := &poller{server: server, descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll"), connections: map[uintptr]*connection{}}
	raw, _ := p.file.SyscallConn()               // It fails only for a nil file.
	go func() { _ = raw.Read(p.handleEvents) }() // It fails once the file is closed.
	return p, nil
}

// handleEvents handles the pending events; a later one causes another call.
func (p *poller) handleEvents(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor,
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 {
			continue // With valid arguments, the only error is EINTR.
		}
		for _, event := range p.events[:count] {
			if conn := p.recordEvent(event); conn != nil {
				p.server.dispatchConnection(conn)
			}
		}
		if int(count) < len(p.events) {
			return false
		}
	}
}

// recordEvent returns the event's connection if that was idle; the caller then owns it.
// It drops an event of an earlier user of the descriptor, because a hang-up is never cleared.
func (p *poller) recordEvent(event unix.EpollEvent) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn := p.connections[uintptr(event.Fd)]
	if conn == nil || conn.generation != event.Pad {
		return nil
	}
	conn.events.Or(event.Events)
	if conn.idleSince.IsZero() {
		conn.eventSignal.Notify()
		return nil
	}
	conn.idleSince = time.Time{}
	return conn
}

// registerLocked makes sure that the poller reports events, as well as input, for conn.
func (p *poller) registerLocked(conn *connection, events uint32) error {
	if p.connections == nil {
		return net.ErrClosed
	}
	if conn.registeredEvents&events == events {
		return nil
	}
	operation := unix.EPOLL_CTL_MOD
	if conn.registeredEvents == 0 {
		operation = unix.EPOLL_CTL_ADD
		p.lastGeneration++
		p.connections[conn.descriptor], conn.generation = conn, p.lastGeneration
		p.scheduleSweepLocked()
	}
	conn.registeredEvents |= events | unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: conn.registeredEvents, Fd: int32(conn.descriptor), Pad: conn.generation}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, operation, int(conn.descriptor), &event))
}

// scheduleSweepLocked runs the timer only while there are connections.
func (p *poller) scheduleSweepLocked() {
	if p.sweepTimer != nil || len(p.connections) == 0 {
		return
	}
	timeout := p.server.config.StallTimeout
	p.sweepTimer = time.AfterFunc(timeout/sweepsPerTimeout, func() {
		p.closeIdleConnections(timeout)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.sweepTimer = nil
		p.scheduleSweepLocked()
	})
}

// closeIdleConnections closes the connections that have waited at least timeout for a request.
func (p *poller) closeIdleConnections(timeout time.Duration) {
	var expired []*connection
	p.mutex.Lock()
	now := time.Now()
	for _, conn := range p.connections {
		if !conn.idleSince.IsZero() && now.Sub(conn.idleSince) >= timeout {
			conn.idleSince = time.Time{}
			expired = append(expired, conn)
		}
	}
	p.mutex.Unlock()
	for _, conn := range expired {
		conn.close()
	}
}

// close closes the idle connections and fails the reads and writes of the others.
func (p *poller) close() {
	var idle []*connection
	p.mutex.Lock()
	for _, conn := range p.connections {
		if !conn.idleSince.IsZero() {
			idle = append(idle, conn)
		}
		_ = unix.Shutdown(int(conn.descriptor), unix.SHUT_RDWR) // It fails only after a reset.
		conn.events.Or(unix.EPOLLHUP)
		conn.eventSignal.Notify()
	}
	p.connections = nil
	p.mutex.Unlock()
	for _, conn := range idle {
		conn.close()
	}
	p.file.Close()
}
