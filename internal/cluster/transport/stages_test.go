package transport_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

func TestCall_returnsStagesOfHandlerWithResponseOrError(t *testing.T) {
	var cluster transporttest.Cluster
	caller, callee := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2)
	method := transport.NewMethod[status.Error, status.Error](250)
	method.Handle(callee.Mux(), func(ctx context.Context, request *status.Error) (*status.Error, error) {
		timeline.AddStage(ctx, timeline.Span{Name: "repeated", Duration: time.Second})
		timeline.AddStage(ctx, timeline.Span{Name: "short", Duration: timeline.MinDuration - 1})
		timeline.AddStage(ctx, timeline.Span{Name: "repeated", Duration: time.Second})
		if request.Code != "" {
			return nil, request
		}
		return request, nil
	})
	for _, code := range []status.Code{"", status.Conflict} {
		ctx := &timeline.Timeline{Context: t.Context()}
		_, err := method.Call(ctx, caller.Peer(2), &status.Error{Code: code})
		require.Equal(t, code, status.GetCode(err))
		spans := slices.DeleteFunc(ctx.ListStages(), func(span timeline.Span) bool { return span.Name == "connect" })
		require.Equal(t, "repeated=2s", spans.String())
	}
}
