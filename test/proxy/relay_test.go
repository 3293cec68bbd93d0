package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// relay is a TCP load balancer for plain connections, which can break one of them at a chosen text.
type relay struct {
	url     string
	target  atomic.Pointer[string]
	fault   atomic.Pointer[relayFault]
	running sync.WaitGroup
}

// relayFault withholds the first write in either direction that contains text, and closes the proxy's connection
// once handle has returned. handle can pass that write and all later ones to the node, at any time.
type relayFault struct {
	text   string
	handle func(deliver func())
}

func startRelay(t *testing.T, target string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &relay{url: "http://" + listener.Addr().String()}
	r.target.Store(&target)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	t.Cleanup(r.running.Wait)
	r.running.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", *r.target.Load())
			if err != nil {
				client.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { client.Close(); server.Close() })
			r.running.Go(func() { r.copyBytes(server, client, client) })
			r.running.Go(func() { r.copyBytes(client, server, client) })
		}
	})
	return r
}

// breakAt arms a relayFault.
func (r *relay) breakAt(text string, handle func(deliver func())) {
	r.fault.Store(&relayFault{text, handle})
}

// copyBytes leaves the node's connection open, like a link that fails.
func (r *relay) copyBytes(output io.Writer, input io.Reader, client net.Conn) {
	defer client.Close()
	for buffer := make([]byte, 256<<10); ; {
		count, err := input.Read(buffer)
		if fault := r.fault.Load(); fault != nil && bytes.Contains(buffer[:count], []byte(fault.text)) && r.fault.CompareAndSwap(fault, nil) {
			fault.handle(func() { _, _ = output.Write(buffer[:count]) }) // The test checks the effect.
			return
		}
		if _, writeErr := output.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}
