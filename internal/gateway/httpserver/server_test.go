package httpserver

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestServer_answersPipelinedRequests(t *testing.T) {
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		large := strings.Repeat("x", 2*maxBufferedBytes)
		client := server.connectClient(formatRequest("/", large))
		require.Equal(t, "200 "+large+" <nil>", client.readResponse())
		chunked := "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n2\r\n0\r\n\r\n"
		fmt.Fprint(client, formatRequest("/", "")+formatRequest("/unread", "0")+formatRequest("/", "1")+"\r\n"+chunked+formatRequest("/", "3"))
		for _, expected := range []string{"200  <nil>", "403 ", "200 1 <nil>", "200 2 <nil>", "200 3 <nil>"} {
			require.Equal(t, expected, client.readResponse())
		}
	})
}

// Bodies end at and around the end of the input buffer, and arrive in several writes. A buffer that
// kept the state of its last connection would give another client's body.
func TestServer_answersFragmentedRequestsOfManyClients(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		var group sync.WaitGroup
		for seed := range uint64(8) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 40 {
					client := server.connectClient("")
					for range 1 + random.IntN(4) {
						sizes := []int{0, random.IntN(100), inputBufferBytes - random.IntN(100), random.IntN(200_000)}
						body := strings.Repeat(fmt.Sprint(seed), sizes[random.IntN(len(sizes))])
						request := formatRequest("/", body)
						splitIndex := len(request) - random.IntN(2)*random.IntN(len(request))
						fmt.Fprint(client, request[:splitIndex])
						fmt.Fprint(client, request[splitIndex:])
						assert.Equal(t, "200 "+body+" <nil>", client.readResponse())
					}
					client.Close()
				}
			})
		}
		group.Wait()
	})
}

func TestServer_reportsTruncatedBody(t *testing.T) {
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		client := server.connectClient(strings.TrimSuffix(formatRequest("/", "12"), "2"))
		require.NoError(t, client.socket.CloseWrite())
		require.Equal(t, "200 1 unexpected EOF", client.readResponse())
		client.requireClosed(t)
	})
}

func TestServer_refusesInvalidHead(t *testing.T) {
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		for head, expectedStatus := range map[string]string{
			"GET\r\n":                                     "400",
			"GET / HTTP/1.1\r\n":                          "400",
			"GET / HTTP/1.1\r\nHost: a b\r\n":             "400",
			"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n":    "400",
			"GET / HTTP/1.1\r\nHost: h\r\nA: \x01\r\n":    "400",
			"GET / HTTP/2.0\r\nHost: h\r\n":               "505",
			"GET / HTTP/1.1\r\nHost: h\r\nExpect: no\r\n": "417",

			"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n": "400",
			"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n":                                 "400",
			"POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding:\r\n chunked\r\n\r\n0\r\n":                  "400",
			"POST / HTTP/1.1\r\nHost: h\r\nA: b\r\n\tContent-Length: 9\r\n":                              "400",

			"POST / HTTP/1.1\r\nHost: h\r\nContent-Length : 1\r\n":                     "400",
			"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n": "400",
			"POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip\r\n":                "400",
			"GET / HTTP/1.1\r\nHost: " + strings.Repeat("h", 2*MaxHeadBytes) + "\r\n":  "431",
		} {
			client := server.connectClient(head + "\r\n" + formatRequest("/", ""))
			require.Equal(t, expectedStatus, client.readResponse()[:3], "%.80q", head)
			client.requireClosed(t)
		}
		if server.clientTLS != nil {
			server.clientTLS = nil
			require.Equal(t, "400 this port expects HTTPS\n", server.connectClient(formatRequest("/", "")).readResponse())
		}
	})
}

func TestServer_sendsContinueOnlyIfHandlerReads(t *testing.T) {
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		const head = " HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"
		client := server.connectClient("POST /" + head)
		require.Equal(t, "100 ", client.readResponse())
		fmt.Fprint(client, "1POST /unread"+head)
		require.Equal(t, "200 1 <nil>", client.readResponse())
		require.Equal(t, "403 ", client.readResponse())
		client.requireClosed(t)
	})
}

func TestServer_closesConnection(t *testing.T) {
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		for request, expected := range map[string]string{
			formatRequest("/close", "1"):                         "200 1 <nil>",
			formatRequest("/unread", strings.Repeat("x", 1<<20)): "403 ",
			"GET / HTTP/1.0\r\n\r\n":                             "200  <nil>",
			"GET / HTTP/1.1\nHost: h\n\n":                        "200  <nil>",
			formatRequest("/abort", ""):                          "unexpected EOF",
			formatRequest("/truncate", ""):                       "unexpected EOF",
		} {
			client := server.connectClient(request)
			require.Equal(t, expected, client.readResponse())
			client.requireClosed(t)
		}
		require.Contains(t, server.connectClient("GET /truncate HTTP/1.0\r\n\r\n").readResponse(), "connection reset")
	})
}

func TestServer_timesOutSilentClient(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{StallTimeout: shortStallTimeout}, func(t *testing.T, server testServer) {
		for _, request := range []string{"", "GET / HT", formatRequest("/", ""), strings.TrimSuffix(formatRequest("/", "12"), "2")} {
			_, err := io.ReadAll(server.connectClient(request).reader)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	})
}

func TestServer_keepsIdleConnectionBeyondStallTimeout(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{StallTimeout: time.Second, IdleTimeout: time.Hour}, func(t *testing.T, server testServer) {
		t.Parallel()
		idle := server.connectClient(formatRequest("/", "1"))
		// A client that is delayed before its first request is closed, and tries again.
		for idle.readResponse() != "200 1 <nil>" {
			idle = server.connectClient(formatRequest("/", "1"))
		}
		_, err := io.ReadAll(server.connectClient("GET / HT").reader)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

		fmt.Fprint(idle, formatRequest("/", "2")+"GET / HT")
		require.Equal(t, "200 2 <nil>", idle.readResponse())
		_, err = io.ReadAll(idle.reader)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "a started request gets StallTimeout")
	})
}

// Closing the socket is all that the kernel does when the process dies.
func TestServer_closeDelimitedBodyEndsCleanlyOnlyIfComplete(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, "start")
		assert.NoError(t, http.NewResponseController(writer).Flush())
		if request.URL.Path == "/hang" {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, " end")
	})
	runOnPlainAndTLS(t, Config{Handler: handler}, func(t *testing.T, server testServer) {
		require.Equal(t, "200 start end", server.connectClient("GET / HTTP/1.0\r\n\r\n").readResponse())
		client := server.connectClient("GET /hang HTTP/1.0\r\n\r\n")
		_, err := client.reader.Peek(1)
		require.NoError(t, err)
		server.AbortRequests()
		require.Contains(t, client.readResponse(), "connection reset")
	})
}

const largeResponseBytes = 32 << 20

// newLargeResponder returns a handler whose response exceeds the socket buffers.
func newLargeResponder(writeErrors chan error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if _, err := writer.Write(make([]byte, largeResponseBytes)); err != nil {
			<-request.Context().Done()
			select {
			case writeErrors <- err:
			default:
			}
		}
	}
}

func TestServer_timesOutClientThatDoesNotRead(t *testing.T) {
	for _, scheme := range schemes {
		writeErrors := make(chan error, 1)
		server := startServer(t, scheme, Config{StallTimeout: shortStallTimeout, Handler: newLargeResponder(writeErrors)})
		// A client that is delayed before it sends its request is closed as idle, and tries again.
		require.Eventually(t, func() bool {
			server.connectClient(formatRequest("/", "1"))
			return len(writeErrors) > 0
		}, time.Minute, 4*shortStallTimeout)
		require.ErrorIs(t, <-writeErrors, os.ErrDeadlineExceeded, scheme)
	}
}

func TestServer_sendsResponseLargerThanSocketBuffers(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{Handler: newLargeResponder(nil)}, func(t *testing.T, server testServer) {
		client := server.connectClient("")
		for range 2 {
			fmt.Fprint(client, formatRequest("/", "1"))
			require.Equal(t, largeResponseBytes, strings.Count(client.readResponse(), "\x00"))
		}
	})
}

func TestServer_Shutdown_closesIdleConnection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	runOnPlainAndTLS(t, Config{}, func(t *testing.T, server testServer) {
		client := server.connectClient(formatRequest("/", ""))
		require.Equal(t, "200  <nil>", client.readResponse())
		require.NoError(t, server.Shutdown(t.Context()))
		client.requireClosed(t)
	})
}

func TestServer_Shutdown_abortsBlockedResponseWhenContextEnds(t *testing.T) {
	writeErrors := make(chan error, 1)
	runOnPlainAndTLS(t, Config{Handler: newLargeResponder(writeErrors)}, func(t *testing.T, server testServer) {
		_, err := server.connectClient(formatRequest("/", "1")).reader.Peek(1)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, server.Shutdown(ctx), context.Canceled)
		require.Error(t, <-writeErrors)
	})
}
