package httpserver

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestCancelOnDisconnect_cancelsRequestOfClosedConnection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	started, wasCanceled := make(chan struct{}), make(chan bool)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		defer CancelOnDisconnect(writer)()
		started <- struct{}{}
		select {
		case <-request.Context().Done():
			wasCanceled <- true
		case <-time.After(20 * time.Second):
			wasCanceled <- false
		}
	}
	runOnPlainAndTLS(t, Config{Handler: http.HandlerFunc(handler)}, func(t *testing.T, server testServer) {
		client := server.connectClient(formatRequest("/", ""))
		<-started
		require.NoError(t, client.Close())
		require.True(t, <-wasCanceled)
	})
}

func TestCancelOnDisconnect_answersHalfClosedConnection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	resume := make(chan struct{})
	handler := func(writer http.ResponseWriter, request *http.Request) {
		stop := CancelOnDisconnect(writer)
		<-resume
		stop()
		fmt.Fprint(writer, request.Context().Err())
	}
	runOnPlainAndTLS(t, Config{Handler: http.HandlerFunc(handler)}, func(t *testing.T, server testServer) {
		client := server.connectClient(formatRequest("/", "") + formatRequest("/", ""))
		require.NoError(t, client.socket.CloseWrite())
		for range 2 {
			_, err := client.reader.Peek(len(statusLinePrefix))
			resume <- struct{}{}
			require.NoError(t, err)
			require.Equal(t, "200 <nil>", client.readResponse())
		}
	})
}
