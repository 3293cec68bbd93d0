package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// startInlinePair serves testMethod inline. A request whose Size is not 0 runs block first.
func startInlinePair(t *testing.T, block func(context.Context)) (client, server *Conn) {
	mux := NewMux()
	testMethod.HandleInlineUntilWait(mux, func(ctx context.Context, request *model.Extent) (*model.Extent, error) {
		if request.Size != 0 {
			block(ctx)
		}
		return request, ctx.Err()
	})
	clientSocket, serverSocket := openSocketPair(t, true)
	client, server = NewConn(clientSocket, NewMux()), NewConn(serverSocket, mux)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	return client, server
}

func startCall(ctx context.Context, to Endpoint, size int64) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := testMethod.Call(ctx, to, &model.Extent{Size: size})
		result <- err
	}()
	return result
}

func TestHandleInlineUntilWait_handlerThatEndsInlineDelaysNoOtherCall(t *testing.T) {
	started, released := make(chan struct{}), make(chan struct{})
	client, _ := startInlinePair(t, func(ctx context.Context) {
		EndInline(ctx)
		EndInline(ctx)
		started <- struct{}{}
		<-released
	})
	var results []<-chan error
	for range 20 {
		results = append(results, startCall(t.Context(), client, 1))
		<-started
		require.NoError(t, <-startCall(t.Context(), client, 0))
	}
	close(released)
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestHandleInlineUntilWait_waitForTheContextEndsLikeThatOfAnyCall(t *testing.T) {
	for name, interrupt := range map[string]func(context.CancelFunc, *Conn){
		"cancellation": func(cancel context.CancelFunc, _ *Conn) { cancel() },
		"closing":      func(_ context.CancelFunc, server *Conn) { server.Close() },
		"fault": func(_ context.CancelFunc, server *Conn) {
			server.failIncomingCalls(status.Errorf(status.OutcomeUnknown, "fault"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			started, ended := make(chan struct{}), make(chan struct{})
			client, server := startInlinePair(t, func(ctx context.Context) {
				derived, cancel := context.WithCancel(ctx)
				defer cancel()
				close(started)
				<-derived.Done()
				close(ended)
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			result := startCall(ctx, client, 1)
			<-started
			require.NoError(t, <-startCall(t.Context(), client, 0))
			interrupt(cancel, server)
			require.Equal(t, status.OutcomeUnknown, status.GetCode(<-result))
			<-ended
		})
	}
}

func TestHandleInlineUntilWait_contextOfAFinishedCallIsDoneAndStartsNoReader(t *testing.T) {
	contexts := make(chan context.Context, 1)
	client, _ := startInlinePair(t, func(ctx context.Context) { contexts <- ctx })
	for range 20 {
		require.NoError(t, <-startCall(t.Context(), client, 1))
		<-(<-contexts).Done()
	}
}

func TestConn_deferredMessageIsSentWithTheNextFrame(t *testing.T) {
	client, server := openSocketPair(t, false)
	sender, receiver := newUnstartedConn(NewMux(), nil), newUnstartedConn(NewMux(), nil)
	defer sender.Close()
	defer receiver.Close()
	received := make(chan string, 2)
	receiver.onMessage = func(payload []byte) { received <- string(payload) }
	receiver.start(server)
	sender.stream, sender.isWriting, sender.averageFrameGap = client, false, 2*busyFrameGap

	require.True(t, sender.enqueueMessage([]byte("deferred"), true))
	require.NotNil(t, sender.queue)
	require.True(t, sender.enqueueMessage([]byte("urgent"), false))
	require.Nil(t, sender.queue)
	require.Equal(t, []string{"deferred", "urgent"}, []string{<-received, <-received})
}
