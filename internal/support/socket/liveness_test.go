package socket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/socket/sockettest"
)

// startTransfer runs transfer on a watched connection. The channel receives its result.
func startTransfer(t *testing.T, isDropped bool, transfer func(*Conn, []byte) (int, error)) (peer net.Conn, result chan error) {
	listener := sockettest.ListenTCP(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, dialed.SetDeadline(time.Now().Add(time.Minute)))
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	if isDropped {
		sockettest.DropPackets(t, peer.(*net.TCPConn))
	}
	conn, result := Wrap(dialed), make(chan error, 1)
	conn.CloseWhenUnacknowledged()
	go func() {
		defer conn.Close()
		_, err := transfer(conn, make([]byte, 64<<20))
		result <- err
	}()
	return peer, result
}

func TestConn_CloseWhenUnacknowledged_endsOnlyConnectionsWhosePacketsAreDropped(t *testing.T) {
	prerequisite.SkipIfShort(t)
	slowReader, blockedWrite := startTransfer(t, false, (*Conn).Write)
	slowWriter, blockedRead := startTransfer(t, false, (*Conn).Read)
	_, droppedWrite := startTransfer(t, true, (*Conn).Write)
	_, droppedRead := startTransfer(t, true, (*Conn).Read)
	require.ErrorIs(t, <-droppedWrite, net.ErrClosed)
	err := <-droppedRead
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Never(t, func() bool { return len(blockedWrite)+len(blockedRead) > 0 }, 2*livenessCheckInterval, 100*time.Millisecond)

	_, err = slowWriter.Write([]byte{0})
	require.NoError(t, err)
	require.NoError(t, <-blockedRead)
	_, err = io.Copy(io.Discard, slowReader)
	require.NoError(t, err)
	require.NoError(t, <-blockedWrite)
}
