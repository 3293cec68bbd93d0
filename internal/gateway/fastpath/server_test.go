package fastpath

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/smarthttp"
)

const shortStallTimeout = 50 * time.Millisecond

// echoBody answers with the request's body. The repository name selects other behaviors.
func echoBody(_ context.Context, request *smarthttp.Request, response smarthttp.ResponseWriter) {
	switch request.Name {
	case "abort":
		panic(http.ErrAbortHandler)
	case "unread":
		response.Begin(smarthttp.Header{StatusCode: http.StatusForbidden})
		return
	}
	body, err := io.ReadAll(request.Body)
	text := fmt.Appendf(nil, "fast %s %v", body, err)
	response.Begin(smarthttp.Header{ContentLength: int64(len(text)), CloseConnection: request.Name == "close"})
	_, _ = response.Write(text)
}

type testServer struct {
	*Server
	t       *testing.T
	address string
}

// startServer serves config, whose zero fields get defaults, in front of a net/http server that echoes bodies.
func startServer(t *testing.T, config Config) testServer {
	if config.Handler == nil {
		config.Handler = echoBody
	}
	if config.StallTimeout == 0 {
		config.StallTimeout = time.Hour
	}
	if config.MaxConnections == 0 {
		config.MaxConnections = 1000
	}
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := testServer{Server: NewServer(config), t: t, address: listener.Addr().String()}
	fallback, err := server.Intercept(listener)
	require.NoError(t, err)
	standard := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		fmt.Fprintf(w, "standard %s %v", body, err)
	})}
	go func() { _ = standard.Serve(fallback) }()
	t.Cleanup(func() {
		server.Shutdown(t.Context())
		require.NoError(t, standard.Close())
		require.Eventually(t, func() bool { return len(server.connectionSlots) == 0 && server.activeCount.Load() == 0 }, time.Minute, time.Millisecond)
	})
	return server
}

type testClient struct {
	*net.TCPConn
	reader *bufio.Reader
}

func (s testServer) connectClient() testClient {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return testClient{TCPConn: conn.(*net.TCPConn), reader: bufio.NewReader(conn)}
}

// readBody returns the body of the next response, or the text of an error.
func (c testClient) readBody() string {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err.Error()
	}
	return string(body)
}

func (c testClient) requireClosed(t *testing.T) {
	_, err := c.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func formatRequest(name, body string) string {
	path := "/" + name + ".git/git-upload-pack"
	if name == "declined" {
		path = "/v1/repos"
	}
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func TestServer_handsOverPipelinedConnection(t *testing.T) {
	client := startServer(t, Config{}).connectClient()
	large := strings.Repeat("x", 2*maxBufferedBytes)
	fmt.Fprint(client, formatRequest("a", large))
	require.Equal(t, "fast "+large+" <nil>", client.readBody())
	fmt.Fprint(client, formatRequest("a", "")+formatRequest("unread", "0")+formatRequest("a", "1")+formatRequest("declined", "2")+formatRequest("a", "3"))
	for _, expected := range []string{"fast  <nil>", "", "fast 1 <nil>", "standard 2 <nil>", "standard 3 <nil>"} {
		require.Equal(t, expected, client.readBody())
	}
}

// Bodies end at and around the end of the input buffer, and arrive in several writes. A lost
// readiness event would hang the test, and a confused descriptor would give another client's body.
func TestServer_answersFragmentedRequestsOfManyClients(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 6})
	var group sync.WaitGroup
	for seed := range uint64(8) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				client := server.connectClient()
				for range 1 + random.IntN(4) {
					sizes := []int{0, random.IntN(100), inputBufferBytes - random.IntN(100), random.IntN(200_000)}
					body := strings.Repeat(fmt.Sprint(seed), sizes[random.IntN(len(sizes))])
					request := formatRequest("a", body)
					splitIndex := len(request) - random.IntN(2)*random.IntN(len(body)+1)
					fmt.Fprint(client, request[:splitIndex])
					fmt.Fprint(client, request[splitIndex:])
					assert.Equal(t, "fast "+body+" <nil>", client.readBody())
				}
				client.Close()
			}
		})
	}
	group.Wait()
}

func TestServer_reportsTruncatedBody(t *testing.T) {
	client := startServer(t, Config{}).connectClient()
	fmt.Fprint(client, strings.TrimSuffix(formatRequest("a", "12"), "2"))
	require.NoError(t, client.CloseWrite())
	require.Equal(t, "fast 1 unexpected EOF", client.readBody())
	client.requireClosed(t)
}

func TestServer_closesConnection(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connectClient()
	fmt.Fprint(client, formatRequest("close", "1"))
	require.Equal(t, "fast 1 <nil>", client.readBody())
	client.requireClosed(t)

	client = server.connectClient()
	fmt.Fprint(client, formatRequest("abort", ""))
	client.requireClosed(t)
}

func TestServer_timesOutSilentClient(t *testing.T) {
	server := startServer(t, Config{StallTimeout: shortStallTimeout})
	for _, request := range []string{"", formatRequest("a", ""), strings.TrimSuffix(formatRequest("a", "12"), "2")} {
		client := server.connectClient()
		fmt.Fprint(client, request)
		require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadAll(client.reader)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

func TestServer_timesOutClientThatDoesNotRead(t *testing.T) {
	writeErrors := make(chan error, 1)
	server := startServer(t, Config{StallTimeout: shortStallTimeout, Handler: newLargeResponder(writeErrors)})
	// A client that is delayed before it sends its request is closed as idle, and tries again.
	require.Eventually(t, func() bool {
		fmt.Fprint(server.connectClient(), formatRequest("a", "1"))
		return len(writeErrors) > 0
	}, time.Minute, 4*shortStallTimeout)
	require.ErrorIs(t, <-writeErrors, os.ErrDeadlineExceeded)
}

const largeResponseBytes = 32 << 20

// newLargeResponder returns a handler whose response exceeds the socket buffers.
func newLargeResponder(writeErrors chan error) func(context.Context, *smarthttp.Request, smarthttp.ResponseWriter) {
	return func(_ context.Context, _ *smarthttp.Request, response smarthttp.ResponseWriter) {
		response.Begin(smarthttp.Header{ContentLength: largeResponseBytes})
		_, err := response.Write(make([]byte, largeResponseBytes))
		select {
		case writeErrors <- err:
		default:
		}
	}
}

func TestServer_sendsResponseLargerThanSocketBuffers(t *testing.T) {
	client := startServer(t, Config{Handler: newLargeResponder(nil)}).connectClient()
	for range 2 {
		fmt.Fprint(client, formatRequest("a", "1"))
		require.Equal(t, largeResponseBytes, strings.Count(client.readBody(), "\x00"))
	}
}

func TestShutdown_closesIdleConnection(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connectClient()
	fmt.Fprint(client, formatRequest("a", ""))
	require.Equal(t, "fast  <nil>", client.readBody())
	server.Shutdown(t.Context())
	client.requireClosed(t)
}

func TestShutdown_abortsBlockedResponseWhenContextEnds(t *testing.T) {
	writeErrors := make(chan error, 1)
	server := startServer(t, Config{Handler: newLargeResponder(writeErrors)})
	client := server.connectClient()
	fmt.Fprint(client, formatRequest("a", "1"))
	_, err := client.reader.Peek(1)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	server.Shutdown(ctx)
	require.Error(t, <-writeErrors)
}
