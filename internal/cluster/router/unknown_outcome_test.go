package router

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func loseResponses[Request any](mux *transport.Mux, method transport.Method[Request, shardapi.WriteResponse], callCount *int) {
	method.Handle(mux, func(context.Context, *Request) (*shardapi.WriteResponse, error) {
		*callCount++
		return nil, status.Errorf(status.OutcomeUnknown, "the connection was lost")
	})
}

func TestWrites_areNotRepeatedWhenTheirResolutionFails(t *testing.T) {
	for _, code := range []status.Code{status.Conflict, status.Overloaded, status.AttemptExpired} {
		router, mux := startRouter(t)
		callCount := 0
		loseResponses(mux, shardapi.Create, &callCount)
		loseResponses(mux, shardapi.Update, &callCount)
		loseResponses(mux, shardapi.Push, &callCount)
		var cancel context.CancelFunc
		shardapi.Resolve.Handle(mux, func(context.Context, *shardapi.ResolveCall) (*shardapi.WriteResponse, error) {
			if code == status.AttemptExpired {
				cancel() // The router would ask again until its timeout.
			}
			return nil, status.Errorf(code, "the attempt cannot be resolved")
		})
		for index, write := range []func(context.Context) (any, error){
			func(ctx context.Context) (any, error) { return router.Create(ctx, &shardapi.CreateRequest{}) },
			func(ctx context.Context) (any, error) {
				return router.Update(ctx, shardapi.Target{}, model.RepoSettings{}, nil)
			},
			func(ctx context.Context) (any, error) { return router.Push(ctx, &shardapi.PushRequest{}) },
		} {
			var ctx context.Context
			ctx, cancel = context.WithCancel(t.Context())
			_, err := write(ctx)
			cancel()
			require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "write %d after %s", index, code)
			require.Equal(t, index+1, callCount)
		}
	}
}
