package socket

import (
	"context"
	"net"
)

// ChannelListener passes connections that were accepted elsewhere to a server.
type ChannelListener struct {
	address net.Addr
	conns   chan net.Conn
	closed  <-chan struct{}
	cancel  context.CancelFunc
}

// NewChannelListener returns a listener that also closes when ctx ends.
func NewChannelListener(ctx context.Context, address net.Addr) *ChannelListener {
	ctx, cancel := context.WithCancel(ctx)
	return &ChannelListener{address: address, conns: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
}

// Deliver waits until Accept takes conn. If the listener closes first, the caller still owns conn.
func (l *ChannelListener) Deliver(conn net.Conn) (isDelivered bool) {
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
		return false
	}
}

// Accept implements net.Listener.
func (l *ChannelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *ChannelListener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *ChannelListener) Addr() net.Addr { return l.address }
