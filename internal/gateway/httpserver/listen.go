package httpserver

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// deferredAcceptSeconds is how long the kernel withholds a connection that has sent nothing.
const deferredAcceptSeconds = 1

// maxUnsentBytes bounds what the kernel buffers for a slow client, beyond the bytes in flight.
const maxUnsentBytes = 256 << 10

// Listen returns a listener whose sockets need few system calls and packets.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	standard, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer standard.Close()
	file, err := standard.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	// TCP_DEFER_ACCEPT makes the first read of an accepted socket succeed. Without TCP_QUICKACK,
	// a response carries the acknowledgment of its request.
	_ = raw.Control(func(descriptor uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferredAcceptSeconds))
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &listener{File: file, raw: raw, address: standard.Addr()}, nil
}
