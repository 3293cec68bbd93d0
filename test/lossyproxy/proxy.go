// Package lossyproxy is a TCP proxy for plain HTTP that loses the response to a push.
package lossyproxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// Proxy is safe for concurrent use.
type Proxy struct {
	// Address is the loopback address on which the proxy listens.
	Address string
	stop    context.CancelFunc
	running sync.WaitGroup
	onLoss  atomic.Pointer[func()]
}

// Start relays connections to the address target until Close.
func Start(target string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { listener.Close() })
	p := &Proxy{Address: listener.Addr().String(), stop: cancel}
	p.running.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.running.Go(func() { p.relayConnection(ctx, client, target) })
		}
	})
	return p, nil
}

// Close ends every connection.
func (p *Proxy) Close() {
	p.stop()
	p.running.Wait()
}

// LoseNextReport makes the proxy withhold the next response to a push, call onLoss, and close that connection.
func (p *Proxy) LoseNextReport(onLoss func()) { p.onLoss.Store(&onLoss) }

func (p *Proxy) relayConnection(ctx context.Context, client net.Conn, target string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	p.running.Go(func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // Every outcome ends the connection.
	})
	_, _ = io.Copy(reportFilter{p, client}, server)
}

// reportFilter fails instead of writing a response that is to be lost.
type reportFilter struct {
	proxy  *Proxy
	client io.Writer
}

func (f reportFilter) Write(data []byte) (int, error) {
	if !bytes.Contains(data, []byte("application/x-git-receive-pack-result")) {
		return f.client.Write(data)
	}
	onLoss := f.proxy.onLoss.Swap(nil)
	if onLoss == nil {
		return f.client.Write(data)
	}
	(*onLoss)()
	return 0, io.ErrClosedPipe
}
