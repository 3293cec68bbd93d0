package router

import (
	"context"
	"sync/atomic"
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

func TestPutIdempotencyRecord_ofAnAuditedRequestKeepsAnUnknownOutcome(t *testing.T) {
	router, mux := startRouter(t)
	var mayBeApplied atomic.Bool
	ctx, cancel := context.WithCancel(shardapi.WithWriteFlag(t.Context(), &mayBeApplied))
	defer cancel()
	shardapi.IdempotencyRecord.Handle(mux, func(context.Context, *shardapi.IdempotencyRecordCall) (*shardapi.IdempotencyRecordResponse, error) {
		cancel()
		return nil, status.Errorf(status.OutcomeUnknown, "the leader lost its quorum")
	})
	_, err := router.PutIdempotencyRecord(ctx, shardapi.Target{Audit: &model.AuditRecord{}}, model.Idempotency{}, []byte{0})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.True(t, mayBeApplied.Load())
}

func TestPush_reportsAWriteOnlyIfAnUpdateWasAccepted(t *testing.T) {
	for _, test := range []struct {
		result   model.PushResult
		expected bool
	}{
		{model.PushResult{}, true},
		{model.PushResult{Rejections: []string{"stale", ""}}, true},
		{model.PushResult{Rejections: []string{"stale", "stale"}}, false},
		{model.PushResult{UnpackError: "invalid pack"}, false},
	} {
		router, mux := startRouter(t)
		encoded, err := test.result.MarshalMsg(nil)
		require.NoError(t, err)
		answerWith(mux, shardapi.Push, &shardapi.WriteResponse{Result: encoded}, "")
		var mayBeApplied atomic.Bool
		_, err = router.Push(shardapi.WithWriteFlag(t.Context(), &mayBeApplied), &shardapi.PushRequest{Updates: make([]model.RefUpdate, 2)})
		require.NoError(t, err)
		require.Equal(t, test.expected, mayBeApplied.Load(), "%+v", test.result)
	}
}
