package httpserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

const evictionResponseText = "429 evicted\n"

// evictOnlyConnection requires a MaxConnections of 1.
func (s testServer) evictOnlyConnection() {
	require.Equal(s.t, "200 new <nil>", s.connectClient(formatRequest("/", "new")).readResponse())
}

// startOnlyRequest starts a server with a MaxConnections of 1, and returns once handler serves text, a request for /first.
func startOnlyRequest(t *testing.T, scheme, text string, isBusy bool, handler http.HandlerFunc) (testServer, testClient) {
	started := make(chan struct{})
	server := startServer(t, scheme, Config{MaxConnections: 1, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/first" {
			echoBody(writer, request)
			return
		}
		connlimit.FromContext(request.Context()).SetBusy(isBusy)
		close(started)
		handler(writer, request)
	})})
	client := server.connectClient(text)
	<-started
	return server, client
}

func TestServer_evictionRefusesTheNextRequest(t *testing.T) {
	for name, text := range map[string]string{
		"idle":                formatRequest("/unread", ""),
		"partial head":        formatRequest("/unread", "") + "POST / HTTP/1.1\r\nHost",
		"partial unread body": strings.TrimSuffix(formatRequest("/unread", "ab"), "b"),
	} {
		t.Run(name, func(t *testing.T) {
			runOnPlainAndTLS(t, Config{MaxConnections: 1}, func(t *testing.T, server testServer) {
				client := server.connectClient(text)
				require.Equal(t, "403 ", client.readResponse())
				server.evictOnlyConnection()
				fmt.Fprint(client, formatRequest("/", "push"))
				require.Equal(t, evictionResponseText, client.readResponse())
			})
		})
	}
}

func TestServer_evictionKeepsTheResponseOfARunningHandler(t *testing.T) {
	for _, scheme := range schemes {
		evicted := make(chan struct{})
		server, client := startOnlyRequest(t, scheme, formatRequest("/first", "push"), false, func(writer http.ResponseWriter, request *http.Request) {
			<-evicted
			echoBody(writer, request)
		})
		server.evictOnlyConnection()
		close(evicted)
		require.Equal(t, "200 push <nil>", client.readResponse(), scheme)
		client.requireClosed(t)
	}
}

func TestServer_evictionFailsAnIncompleteBodyAsOverloaded(t *testing.T) {
	for _, scheme := range schemes {
		text := strings.TrimSuffix(formatRequest("/first", "ab"), "b")
		server, client := startOnlyRequest(t, scheme, text, false, func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			fmt.Fprint(writer, status.GetCode(err))
		})
		server.evictOnlyConnection()
		require.Equal(t, "200 "+string(status.Overloaded), client.readResponse(), scheme)
	}
}

func TestServer_evictionClosesAConnectionWithAStalledWrite(t *testing.T) {
	for _, scheme := range schemes {
		server, _ := startOnlyRequest(t, scheme, formatRequest("/first", ""), false, func(writer http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = writer.Write(make([]byte, 1<<20))
			}
		})
		server.evictOnlyConnection()
		require.Eventually(t, func() bool { return server.countConnections() == 1 }, time.Minute, time.Millisecond, scheme)
	}
}

func TestServer_refusesANewConnectionIfAllAreBusy(t *testing.T) {
	server, _ := startOnlyRequest(t, "http", formatRequest("/first", ""), true, func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	})
	require.Equal(t, evictionResponseText, server.connectClient(formatRequest("/", "push")).readResponse())
}

// describeEviction is a Config.EvictionResponse that shows its arguments.
func describeEviction(request *http.Request, isDirect bool) []byte {
	return formatRefusal(http.StatusTooManyRequests, fmt.Sprintf("hasHead=%t isDirect=%t", request != nil, isDirect))
}

// waitForGrace returns once the only connection has a grace deadline.
func (s testServer) waitForGrace() {
	require.Eventually(s.t, func() (hasDeadline bool) {
		s.visitConnections(func(c *connection) { hasDeadline = c.graceDeadline.Load() != nil })
		return hasDeadline
	}, time.Minute, time.Millisecond)
}

func TestServer_evictionWaitsForTheHeadDuringTheGrace(t *testing.T) {
	runOnPlainAndTLS(t, Config{MaxConnections: 1, EvictionGrace: time.Hour, EvictionResponse: describeEviction}, func(t *testing.T, server testServer) {
		client := server.connectClient(formatRequest("/unread", ""))
		require.Equal(t, "403 ", client.readResponse())
		server.waitForGrace()
		server.evictOnlyConnection()
		fmt.Fprint(client, formatRequest("/", "push"))
		require.Equal(t, "429 hasHead=true isDirect=false\n", client.readResponse())
	})
}

func TestServer_evictionEndsASilentConnection(t *testing.T) {
	for isDirect, grace := range map[bool]time.Duration{false: shortStallTimeout, true: time.Hour} {
		config := Config{MaxConnections: 1, EvictionGrace: grace, EvictionResponse: describeEviction, IsDirect: func(*http.Request) bool { return isDirect }}
		runOnPlainAndTLS(t, config, func(t *testing.T, server testServer) {
			client := server.connectClient(formatRequest("/unread", ""))
			require.Equal(t, "403 ", client.readResponse())
			server.evictOnlyConnection()
			require.Equal(t, fmt.Sprintf("429 hasHead=false isDirect=%t\n", isDirect), client.readResponse())
			server.evictOnlyConnection() // It needs the capacity of the first connection.
		})
	}
}

// evictBeforeHandshake returns a client without TLS whose connection to a TLS server has been evicted.
func evictBeforeHandshake(t *testing.T, grace time.Duration) (testServer, testClient) {
	server := startServer(t, "https", Config{MaxConnections: 1, EvictionGrace: grace})
	plainServer := server
	plainServer.clientTLS = nil
	client := plainServer.connectClient("")
	require.Eventually(t, func() bool { return server.countConnections() == 1 }, time.Minute, time.Millisecond)
	server.evictOnlyConnection()
	return server, client
}

// sendRequestWithTLS returns the response to a request that follows a handshake on the socket of client.
func (s testServer) sendRequestWithTLS(client testClient) string {
	client.Conn = tls.Client(client.socket, s.clientTLS)
	client.reader.Reset(client.Conn)
	fmt.Fprint(client, formatRequest("/", "push"))
	return client.readResponse()
}

func TestServer_evictionRefusesAConnectionBeforeItsTLSHandshake(t *testing.T) {
	prerequisite.SkipIfShort(t)
	server, client := evictBeforeHandshake(t, time.Hour)
	require.Equal(t, evictionResponseText, server.sendRequestWithTLS(client))
}

func TestServer_evictionRefusesATLSHandshakeAfterTheGrace(t *testing.T) {
	prerequisite.SkipIfShort(t)
	server, client := evictBeforeHandshake(t, 0)
	require.Eventually(t, func() bool { return server.countConnections() == 1 }, time.Minute, time.Millisecond)
	response := server.sendRequestWithTLS(client)
	knownbug.ExpectFailure(t, "an evicted TLS handshake that exceeds the grace gets no 429", func(t require.TestingT) {
		require.Equal(t, evictionResponseText, response)
	})
}

func TestServer_graceIncludesTheDeferredAccept(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{EvictionGrace: deferredAcceptSeconds * time.Second}, func(t *testing.T, server testServer) {
		server.clientTLS = nil
		server.connectClient("")
		server.waitForGrace()
		server.visitConnections(func(c *connection) { require.LessOrEqual(t, time.Until(*c.graceDeadline.Load()), time.Duration(0)) })
	})
}

func TestServer_incompleteRequestsDoNotDelayANewOne(t *testing.T) {
	runOnPlainAndTLS(t, Config{MaxConnections: 1, EvictionGrace: time.Hour}, func(t *testing.T, server testServer) {
		plainServer, prefixes := server, []string{"P", "POST / HTTP/1.1\r\nHost: h\r\n"}
		if plainServer.clientTLS = nil; server.clientTLS != nil {
			prefixes = []string{"\x16", "\x16\x03\x01\x02\x00\x01"}
		}
		for _, prefix := range append(prefixes, prefixes...) {
			plainServer.connectClient(prefix)
		}
		require.Equal(t, "200 new <nil>", server.connectClient(formatRequest("/", "new")).readResponse())
	})
}

// hookedReader calls beforeRead before each read.
type hookedReader struct {
	net.Conn
	beforeRead func()
}

func (r hookedReader) Read(buffer []byte) (int, error) {
	r.beforeRead()
	return r.Conn.Read(buffer)
}

func TestServer_completeClientHelloGetsTheWholeGrace(t *testing.T) {
	server := startServer(t, "https", Config{MaxConnections: 1, EvictionGrace: time.Hour})
	plainServer := server
	plainServer.clientTLS = nil
	client := plainServer.connectClient("")
	client.Conn = tls.Client(hookedReader{client.socket, sync.OnceFunc(func() {
		server.waitForGrace()
		server.visitConnections(func(c *connection) { require.Greater(t, time.Until(*c.graceDeadline.Load()), time.Minute) })
		server.evictOnlyConnection()
	})}, server.clientTLS)
	client.reader.Reset(client.Conn)
	fmt.Fprint(client, formatRequest("/", "push"))
	require.Equal(t, evictionResponseText, client.readResponse())
}

func TestServer_idleForwardedConnectionsDoNotDelayANewOne(t *testing.T) {
	server := startServer(t, "http", Config{MaxConnections: 1, EvictionGrace: time.Hour})
	for range 2 {
		require.Equal(t, "200 idle <nil>", server.connectClient(formatRequest("/", "idle")).readResponse())
		server.waitForGrace()
	}
	client := server.connectClient(formatRequest("/", "new"))
	require.NoError(t, client.SetDeadline(time.Now().Add(shortStallTimeout)))
	response := client.readResponse()
	knownbug.ExpectFailure(t, "evicted connections that have sent a complete message delay new ones", func(t require.TestingT) {
		require.Equal(t, "200 new <nil>", response)
	})
}
