package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestCall_isNeverRefusedAfterItsHandlerHasRun(t *testing.T) {
	_, client, server := startPair(t)
	peer := client.Peer(server.Self())
	waitUntilReachable(t, peer)
	blockMethod.Handle(server.Mux(), func(context.Context, *model.Segment) (*model.Segment, error) { return nil, context.DeadlineExceeded })
	for _, endpoint := range []transport.Endpoint{peer, server.Mux()} {
		_, err := blockMethod.Call(t.Context(), endpoint, &model.Segment{})
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "the handler was interrupted")
	}
	_, err := transport.NewMethod[model.Segment, model.ShardID](echoMethod.GetID()).Call(t.Context(), peer, &model.Segment{})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "the response cannot be decoded")
}
