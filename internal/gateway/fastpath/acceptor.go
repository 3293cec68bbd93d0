package fastpath

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/wait"
)

const (
	acceptRetryInterval = 250 * time.Millisecond
	// deferredAcceptSeconds is how long the kernel withholds a connection that has sent nothing.
	deferredAcceptSeconds = 1
)

// Listen returns a listener whose sockets need few system calls and packets.
func Listen(address string) (*net.TCPListener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	opened, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	listener := opened.(*net.TCPListener)
	raw, _ := listener.SyscallConn() // It fails only for a nil listener.
	// Accepted sockets inherit TCP_NODELAY. TCP_DEFER_ACCEPT makes their first read succeed.
	// Without TCP_QUICKACK, the first response carries the acknowledgment of its request.
	_ = raw.Control(func(descriptor uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferredAcceptSeconds))
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// acceptor accepts connections and dispatches the first request of each.
type acceptor struct {
	server *Server
	poller *poller
}

func startAcceptor(server *Server, poller *poller, listener *net.TCPListener) error {
	file, err := listener.File()
	if err != nil {
		return err
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	server.activeCount.Add(1)
	context.AfterFunc(server.accepting, func() { file.Close() })
	go func() {
		defer server.activeCount.Add(-1)
		_ = raw.Read((&acceptor{server: server, poller: poller}).acceptQueued) // It fails once file is closed.
	}()
	return nil
}

// acceptQueued accepts the connections that are queued now; a later one causes another call.
// Counting them is cheaper than a last accept that fails, for which the kernel allocates a socket.
func (a *acceptor) acceptQueued(listener uintptr) (isDone bool) {
	for remaining := countQueuedConnections(listener); remaining > 0; {
		if !a.server.acquireConnectionSlot() {
			return true
		}
		descriptor, address, errno := acceptSocket(listener)
		if errno == 0 {
			remaining--
			a.serveConnection(newConnection(a.poller, descriptor, address))
			continue
		}
		a.server.releaseConnectionSlot()
		if errno == unix.EAGAIN {
			break
		}
		if errno != unix.ECONNABORTED && errno != unix.EINTR {
			slog.Warn("cannot accept a client connection; retrying", "error", errno)
			if !wait.Sleep(a.server.accepting, acceptRetryInterval) {
				return true
			}
		}
	}
	return false
}

// serveConnection waits for net/http if that gets every connection, so that the connections
// which it is not ready for stay in the kernel's queue. That keeps the TLS handshakes of refused
// commands from taking the CPU of an overloaded node (journal/admission-control.md).
func (a *acceptor) serveConnection(conn *connection) {
	if a.server.config.Handler == nil {
		a.server.handOverConnection(conn, nil)
	} else {
		a.server.dispatchConnection(conn)
	}
}

func countQueuedConnections(listener uintptr) int {
	var info unix.TCPInfo
	length := uint32(unix.SizeofTCPInfo)
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, listener, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0) // It cannot fail on a TCP socket.
	return int(info.Unacked) // For a listener, this field is the length of the accept queue.
}

func acceptSocket(listener uintptr) (descriptor uintptr, remote netip.AddrPort, errno syscall.Errno) {
	var address unix.RawSockaddrInet6
	length := uint32(unix.SizeofSockaddrInet6)
	descriptor, _, errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, listener,
		uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&length)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	ip := netip.AddrFrom16(address.Addr).Unmap()
	if address.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&address)).Addr)
	}
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&address.Port))[:])
	return descriptor, netip.AddrPortFrom(ip, port), errno
}
