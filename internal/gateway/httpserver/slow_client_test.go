package httpserver

import (
	"context"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

// The client frees less than half of maxUnsentBytes within StallTimeout, so the socket does not become writable.
func TestServer_keepsClientThatReadsSlowly(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const stallTimeout, readInterval, readBytes = 2 * time.Second, 100 * time.Millisecond, 2 << 10
	writeErrors := make(chan error, 1)
	server := startServer(t, "http", Config{StallTimeout: stallTimeout, Handler: newLargeResponder(writeErrors)})
	dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { // The kernel then announces room after each read.
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2*readBytes))
		})
	}}
	client, err := dialer.Dial("tcp", server.address)
	require.NoError(t, err)
	defer client.Close()
	fmt.Fprint(client, formatRequest("/", "1"))
	ticks := time.Tick(readInterval)
	for range 2 * stallTimeout / readInterval {
		<-ticks
		_, err := io.CopyN(io.Discard, client, readBytes)
		require.NoError(t, err)
	}
	require.Empty(t, writeErrors)
}
