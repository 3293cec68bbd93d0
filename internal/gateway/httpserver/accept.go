package httpserver

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listener is a net.TCPListener with fewer system calls for each connection. Its sockets inherit their options.
type listener struct {
	*os.File
	raw     syscall.RawConn
	address net.Addr
}

// clientSocket is an accepted connection. Its local address is that of the listener.
type clientSocket struct {
	*os.File
	listener      *listener
	remoteAddress tcpAddress
}

type tcpAddress struct{ netip.AddrPort }

func (tcpAddress) Network() string { return "tcp" }

func (s *clientSocket) LocalAddr() net.Addr { return s.listener.address }

func (s *clientSocket) RemoteAddr() net.Addr { return &s.remoteAddress }

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	result, err := l.acceptDescriptor()
	if err != nil {
		return nil, err
	}
	return l.newClientSocket(result), nil
}

func (l *listener) acceptDescriptor() (*acceptResult, error) {
	result := new(acceptResult)
	if err := l.raw.Read(result.tryAccept); err != nil {
		return nil, net.ErrClosed // The listener has no deadline.
	}
	if result.errno != 0 {
		return nil, os.NewSyscallError("accept4", result.errno)
	}
	return result, nil
}

func (l *listener) newClientSocket(result *acceptResult) *clientSocket {
	return &clientSocket{File: os.NewFile(result.descriptor, "client"), listener: l, remoteAddress: tcpAddress{result.getAddress()}}
}

type acceptResult struct {
	descriptor uintptr
	// address may hold the shorter unix.RawSockaddrInet4, whose family and port have the same offsets.
	address unix.RawSockaddrInet6
	errno   syscall.Errno
}

// tryAccept polls first, because accept4 creates and destroys a socket even if no connection waits.
func (r *acceptResult) tryAccept(listening uintptr) (isDone bool) {
	for {
		request, timeout := unix.PollFd{Fd: int32(listening), Events: unix.POLLIN}, unix.Timespec{}
		readyCount, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if readyCount == 0 {
			return false
		}
		size := uint32(unsafe.Sizeof(r.address))
		r.descriptor, _, r.errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, listening,
			uintptr(unsafe.Pointer(&r.address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if r.errno != unix.EINTR && r.errno != unix.ECONNABORTED {
			return r.errno != unix.EAGAIN
		}
	}
}

func (r *acceptResult) getAddress() netip.AddrPort {
	address := netip.AddrFrom16(r.address.Addr).Unmap()
	if r.address.Family == unix.AF_INET {
		address = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&r.address)).Addr)
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, r.address.Port)))
}
