package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// undecodable is a message whose decoder panics.
type undecodable struct{ model.Segment }

func (*undecodable) UnmarshalMsg([]byte) ([]byte, error) { panic("injected") }

func TestCall_panicFailsOnlyItsCall(t *testing.T) {
	_, client, server := startPair(t)
	handlerMethod := transport.NewMethod[model.Segment, model.Segment](210)
	for index, network := range []*transport.Network{client, server} {
		handlerMethod.Handle(network.Mux(), func(context.Context, *model.Segment) (*model.Segment, error) { panic("injected") })
		_, err := handlerMethod.Call(t.Context(), client.Peer(model.NodeID(index+1)), &model.Segment{})
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	}
	requestMethod := transport.NewMethod[undecodable, model.Segment](211)
	requestMethod.Handle(server.Mux(), func(context.Context, *undecodable) (*model.Segment, error) { return nil, nil })
	_, err := requestMethod.Call(t.Context(), client.Peer(2), &undecodable{})
	require.Equal(t, status.Invalid, status.GetCode(err))

	responseMethod := transport.NewMethod[model.Segment, undecodable](212)
	responseMethod.Handle(server.Mux(), func(context.Context, *model.Segment) (*undecodable, error) { return nil, nil })
	_, err = responseMethod.Call(t.Context(), client.Peer(2), &model.Segment{})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.NoError(t, callEcho(t, client.Peer(2)))
}
