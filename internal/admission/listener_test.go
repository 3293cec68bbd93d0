package admission

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// floodedListener always has a connection.
type floodedListener struct{ net.Listener }

func (floodedListener) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestPacedListener_refusesBoundedExcessAndThenWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		listener := controller.NewPacedListener(floodedListener{})
		var conns []net.Conn
		acceptConnections := func(count int) time.Duration {
			start := time.Now()
			for range count {
				conn, err := listener.Accept()
				require.NoError(t, err)
				conns = append(conns, conn)
			}
			return time.Since(start)
		}
		require.Zero(t, acceptConnections(controller.Initial.getSpareCapacity()))
		require.NoError(t, controller.CheckCapacity("a"))

		require.Zero(t, acceptConnections(maxConnectionCredit/excessConnectionCost))
		require.Equal(t, ErrOverloaded, controller.CheckCapacity("a"))
		require.Equal(t, maxAcceptDelay, acceptConnections(1))

		for _, conn := range conns {
			listener.RecordState(conn, http.StateClosed)
		}
		require.NoError(t, controller.CheckCapacity("a"))
		require.Zero(t, acceptConnections(1))
	})
}
