package httpserver

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// blockingFilter holds each connection on its acceptor until release is closed.
type blockingFilter struct{ arrivals, release chan struct{} }

func (blockingFilter) IsOverloaded() bool { return true }

func (f blockingFilter) FilterRequest([]byte) (refusal []byte, isAdmitted bool) {
	f.arrivals <- struct{}{}
	<-f.release
	return nil, true
}

func startAcceptors(t testing.TB, acceptorCount int, connectionFilter ConnectionFilter) testServer {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := New(Config{Handler: http.HandlerFunc(echoBody), StallTimeout: time.Hour, MaxConnections: 10_000, ConnectionFilter: connectionFilter})
	server.acceptorCount = acceptorCount
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context()) // The context has ended, so it aborts every connection.
		serving.Wait()
	})
	return testServer{Server: server, address: listener.Addr().String()}
}

func TestServer_Serve_setsUpConnectionsInParallel(t *testing.T) {
	const acceptorCount = 4
	filter := blockingFilter{arrivals: make(chan struct{}, acceptorCount), release: make(chan struct{})}
	server := startAcceptors(t, acceptorCount, filter)
	server.t = t
	release := sync.OnceFunc(func() { close(filter.release) })
	defer release()
	var clients []testClient
	for index := range acceptorCount {
		clients = append(clients, server.connectClient(formatRequest("/", fmt.Sprint(index))))
	}
	require.Eventually(t, func() bool { return len(filter.arrivals) == acceptorCount }, time.Minute, time.Millisecond)
	release()
	for index, client := range clients {
		require.Equal(t, fmt.Sprint("200 ", index, " <nil>"), client.readResponse())
	}
}

func BenchmarkServer_connections(b *testing.B) {
	for _, acceptorCount := range []int{1, 2, 4} {
		b.Run(fmt.Sprint("acceptors=", acceptorCount), func(b *testing.B) {
			server, request := startAcceptors(b, acceptorCount, nil), formatRequest("/close", "")
			b.SetParallelism(8)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					client, err := net.Dial("tcp", server.address)
					if !assert.NoError(b, err) {
						return
					}
					fmt.Fprint(client, request)
					responseBytes, err := io.Copy(io.Discard, client)
					assert.NoError(b, errors.Join(err, client.Close()))
					assert.Positive(b, responseBytes)
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "connections/s")
		})
	}
}
