package httpserver

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const shortStallTimeout = 50 * time.Millisecond

// echoBody answers with the request's body. The path selects other behaviors.
func echoBody(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/abort":
		panic(http.ErrAbortHandler)
	case "/truncate":
		fmt.Fprint(writer, strings.Repeat("x", 2*maxBufferedBytes))
		panic(http.ErrAbortHandler)
	case "/unread":
		writer.WriteHeader(http.StatusForbidden)
		return
	case "/close":
		writer.Header().Set("Connection", "close")
	}
	body, err := io.ReadAll(request.Body)
	fmt.Fprintf(writer, "%s %v", body, err)
}

type testServer struct {
	*Server
	t       *testing.T
	address string
	// clientTLS is nil for plain HTTP.
	clientTLS *tls.Config
}

var schemes = []string{"http", "https"}

func runOnPlainAndTLS(t *testing.T, config Config, test func(*testing.T, testServer)) {
	for _, scheme := range schemes {
		t.Run(scheme, func(t *testing.T) { test(t, startServer(t, scheme, config)) })
	}
}

// startServer serves config, whose zero fields get defaults.
func startServer(t *testing.T, scheme string, config Config) testServer {
	if config.Handler == nil {
		config.Handler = http.HandlerFunc(echoBody)
	}
	if config.StallTimeout == 0 {
		config.StallTimeout = time.Hour
	}
	if config.MaxConnections == 0 {
		config.MaxConnections = 1000
	}
	if config.EvictionResponse == nil {
		config.EvictionResponse = func(*http.Request, bool) []byte { return formatRefusal(http.StatusTooManyRequests, "evicted") }
	}
	var clientTLS *tls.Config
	if scheme == "https" {
		issuer := httptest.NewTLSServer(nil)
		issuer.Close()
		config.TLS = &tls.Config{Certificates: issuer.TLS.Certificates}
		clientTLS = &tls.Config{RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
	}
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := testServer{Server: New(config), t: t, address: listener.Addr().String(), clientTLS: clientTLS}
	server.acceptorCount = 1 // Each further one can exceed MaxConnections by one more, depending on the machine's CPUs.
	go server.Serve(listener)
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context()) // The context has ended, so it aborts every connection.
		require.Eventually(t, func() bool { return server.limiter.Count() == 0 }, time.Minute, time.Millisecond)
	})
	return server
}

type testClient struct {
	net.Conn
	socket *net.TCPConn
	reader *bufio.Reader
}

// connectClient opens a connection and sends text.
func (s testServer) connectClient(text string) testClient {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	socket := conn.(*net.TCPConn)
	s.t.Cleanup(func() { socket.Close() })
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	if s.clientTLS != nil {
		conn = tls.Client(conn, s.clientTLS)
	}
	fmt.Fprint(conn, text)
	return testClient{Conn: conn, socket: socket, reader: bufio.NewReader(conn)}
}

// readResponse returns the status code and body of the next response, or the text of an error.
func (c testClient) readResponse() string {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func (c testClient) requireClosed(t *testing.T) {
	_, err := c.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func formatRequest(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}
