package httpserver

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/connlimit"
)

func TestServer_queueTimeout_servesABurstBeyondTheLimit(t *testing.T) {
	server := startServer(t, "http", Config{MaxConnections: 2, EvictionGrace: time.Hour, QueueTimeout: time.Hour})
	var clients []testClient
	for range 20 {
		clients = append(clients, server.connectClient(formatRequest("/", "first")))
	}
	for _, client := range clients {
		require.Equal(t, "200 first <nil>", client.readResponse())
		fmt.Fprint(client, formatRequest("/", "second"))
		require.Equal(t, "200 second <nil>", client.readResponse(), "a command continues after a pause")
		require.NoError(t, client.Close())
	}
}

func TestServer_queueTimeout_replacesAnIdleConnection(t *testing.T) {
	server := startServer(t, "http", Config{MaxConnections: 1, EvictionGrace: time.Millisecond, QueueTimeout: time.Hour})
	require.Equal(t, "200 first <nil>", server.connectClient(formatRequest("/", "first")).readResponse())
	server.evictOnlyConnection()
}

func TestServer_queueTimeout_refusesWhileNoConnectionEnds(t *testing.T) {
	started := make(chan struct{})
	server := startServer(t, "http", Config{
		MaxConnections: 1, EvictionGrace: time.Hour, QueueTimeout: time.Millisecond,
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			connlimit.FromContext(request.Context()).SetBusy(true)
			close(started)
			<-request.Context().Done()
		}),
	})
	server.connectClient(formatRequest("/", "feed"))
	<-started
	require.Equal(t, evictionResponseText, server.connectClient(formatRequest("/", "second")).readResponse())
}
