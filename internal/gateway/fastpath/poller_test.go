package fastpath

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// With the hang-up of its predecessor, a connection would never become idle, and its poller would spin.
func TestPoller_recordEvent_dropsEventOfEarlierConnection(t *testing.T) {
	p := &poller{descriptor: -1, server: NewServer(Config{StallTimeout: time.Hour}), connections: map[uintptr]*connection{}}
	closed, current := newConnection(p, 7, netip.AddrPort{}), newConnection(p, 7, netip.AddrPort{})
	for _, conn := range []*connection{closed, current} {
		require.ErrorIs(t, p.registerLocked(conn, unix.EPOLLIN), unix.EBADF, "the poller has no epoll instance")
	}
	p.sweepTimer.Stop()

	p.recordEvent(unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: 7, Pad: closed.generation})
	require.Zero(t, current.events.Load()&unix.EPOLLRDHUP)
	p.recordEvent(unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: 7, Pad: current.generation})
	require.NotZero(t, current.events.Load()&unix.EPOLLRDHUP)
}
