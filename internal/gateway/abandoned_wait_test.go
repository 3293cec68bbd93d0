package gateway

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/scheduler"
)

func TestServer_readStopsWaitingForAdmissionWhenItsClientDisconnects(t *testing.T) {
	prerequisite.SkipIfShort(t)
	server := newTestServer(t, nil)
	queue := scheduler.NewQueue(scheduler.Config{Capacity: 1, MaxWaiting: 1}) // It has no timeout.
	server.git.Admission.Content = queue
	queue.ForceAcquire(scheduler.Request{})
	listener, err := httpserver.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener)
	defer func() {
		server.AbortRequests()
		require.NoError(t, server.Shutdown(context.Background()))
	}()
	waitForCount := func(expectedCount int) {
		require.Eventually(t, func() bool {
			_, waitingCount := queue.GetUsage()
			return waitingCount == expectedCount
		}, time.Minute, time.Millisecond)
	}

	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	_, err = fmt.Fprintf(client, "GET /v1/repos/a/b/archive HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", adminToken)
	require.NoError(t, err)
	waitForCount(1)
	require.NoError(t, client.Close())
	waitForCount(0)
}
