package neighbour

import (
	"errors"
	"io"
	"net"
	"net/url"
	"syscall"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/wait"
)

// countAvailableSockets leaves a few descriptors for other uses, and stays within the default range of local ports.
func countAvailableSockets() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur-20, 25_000))
}

func prepareIdleConnections(e *environment) (step, error) {
	node, err := url.Parse(e.URLs[0])
	if err != nil {
		return nil, err
	}
	var dialer net.Dialer
	// Another source address leaves the main job its local ports.
	if net.ParseIP(node.Hostname()).Equal(net.IPv4(127, 0, 0, 1)) {
		dialer.LocalAddr, dialer.Control = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, postponePortChoice
	}
	// This byte starts a request line, and is accepted as the start of a TLS record too.
	firstByte := []byte{0x16}
	return func(int, int) error {
		dialed, err := dialer.DialContext(e.running, "tcp", node.Host)
		if err != nil {
			return err
		}
		socket := fastLink.wrapSocket(e.running, dialed, &e.transferredBytes)
		if _, err = socket.Write(firstByte); err == nil {
			_, _ = io.Copy(io.Discard, socket) // The server may close the connection in any way.
		}
		socket.Close()
		wait.Sleep(e.running, 10*retryDelay)
		return err
	}, nil
}

func postponePortChoice(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}
