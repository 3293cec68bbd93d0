package httpserver

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListener_Accept_reportsClientAddressAndInheritsOptions(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		listener, err := Listen(address)
		require.NoError(t, err)
		client, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", listener.Addr().(*net.TCPAddr).Port))
		require.NoError(t, err)
		fmt.Fprint(client, "x")
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.Equal(t, client.LocalAddr().String(), accepted.RemoteAddr().String())

		raw, err := accepted.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY)
			require.NoError(t, err)
			require.Equal(t, 1, value)
		}))
		client.Close()
		accepted.Close()

		go listener.Close()
		_, err = listener.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	}
}
