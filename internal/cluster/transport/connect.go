package transport

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const connectTimeout = 1500 * time.Millisecond

// connectAttempt asks the kernel about a running dial. In an overloaded process, the timers of a dial
// expire before its goroutine learns that the connection has opened.
type connectAttempt struct {
	socket atomic.Pointer[syscall.RawConn]
}

// recordSocket is a net.Dialer.Control.
func (a *connectAttempt) recordSocket(_, _ string, socket syscall.RawConn) error {
	a.socket.Store(&socket)
	return nil
}

func (a *connectAttempt) isConnected() (isConnected bool) {
	if socket := a.socket.Load(); socket != nil {
		_ = (*socket).Control(func(descriptor uintptr) { // It fails only for a closed socket.
			_, err := unix.Getpeername(int(descriptor))
			isConnected = err == nil
		})
	}
	return isConnected
}

// runUnlessConnected calls action after delay, if the connection is not open by then.
func (a *connectAttempt) runUnlessConnected(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		if !a.isConnected() {
			action()
		}
	})
}

// connectTCP calls onSlowConnect, unless it is nil, if the connection is not open after relayDelay.
func (n *Network) connectTCP(parent context.Context, address string, onSlowConnect func()) (net.Conn, error) {
	var attempt connectAttempt
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer attempt.runUnlessConnected(n.ExtendTimeout(connectTimeout), cancel).Stop()
	if onSlowConnect != nil {
		defer attempt.runUnlessConnected(n.ExtendTimeout(relayDelay), onSlowConnect).Stop()
	}
	dialer := net.Dialer{KeepAlive: keepAliveInterval, Control: attempt.recordSocket}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		return nil, fmt.Errorf("dial tcp %s: %w", address, os.ErrDeadlineExceeded)
	}
	return conn, err
}
