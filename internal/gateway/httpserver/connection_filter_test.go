package httpserver

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/connlimit"
)

// pathFilter refuses the path /refused.
type pathFilter struct{}

func (*pathFilter) IsOverloaded() bool { return true }

func (*pathFilter) FilterRequest(start []byte) ([]byte, bool) {
	if bytes.Contains(start, []byte("/refused")) {
		return formatRefusal(http.StatusTooManyRequests, "filtered"), false
	}
	return nil, true
}

func TestServer_filtersOnlyTheFirstRequest(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, WasAdmitted(writer)) })
	server := startServer(t, "http", Config{Handler: handler, ConnectionFilter: new(pathFilter)})
	refused := server.connectClient(formatRequest("/refused", ""))
	require.Equal(t, "429 filtered\n", refused.readResponse())
	refused.requireClosed(t)

	client := server.connectClient(formatRequest("/", ""))
	require.Equal(t, "200 true", client.readResponse())
	fmt.Fprint(client, formatRequest("/refused", ""))
	require.Equal(t, "200 false", client.readResponse())
}

func TestServer_answersTLSConnectionsDuringOverload(t *testing.T) {
	server := startServer(t, "https", Config{ConnectionFilter: new(pathFilter)})
	require.Equal(t, "200 a <nil>", server.connectClient(formatRequest("/refused", "a")).readResponse())
}

func TestServer_idleConnectionsYieldToNewOnesAndBusyOnesDoNot(t *testing.T) {
	const limit = 8
	started, finish := make(chan struct{}), make(chan struct{})
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/busy" {
			connlimit.FromContext(request.Context()).SetBusy(true)
			started <- struct{}{}
			<-finish
		}
		echoBody(writer, request)
	})
	runOnPlainAndTLS(t, Config{Handler: handler, MaxConnections: limit}, func(t *testing.T, server testServer) {
		busy := server.connectClient(formatRequest("/busy", "busy"))
		<-started
		for range 5 * limit {
			server.connectClient("GET / HTTP/1.1\r\nHost")
		}
		require.Equal(t, "200 new <nil>", server.connectClient(formatRequest("/", "new")).readResponse())
		require.Eventually(t, func() bool { return server.visitConnections(func(*connection) {}) <= limit }, time.Minute, time.Millisecond)
		finish <- struct{}{}
		require.Equal(t, "200 busy <nil>", busy.readResponse())
	})
}
