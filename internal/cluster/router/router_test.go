package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// appliedIndex is what the replica of startRouter answers to GetBaseIndex.
const appliedIndex = 7

// startRouter returns a router and the methods of the only replica of its only shard.
func startRouter(t *testing.T) (*Router, *transport.Mux) {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1}}
	network := cluster.StartNetwork(t, 1)
	shardapi.GetBaseIndex.Handle(network.Mux(), func(context.Context, *shardapi.ResolveCall) (*shardapi.WriteResponse, error) {
		return &shardapi.WriteResponse{Index: appliedIndex}, nil
	})
	return New(network, cluster), network.Mux()
}

func TestRouter_GetPresumedLeader_skipsNodesThatAreNotLive(t *testing.T) {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{3, 2, 1}}
	router := New(cluster.StartNetwork(t, 1), cluster)
	cluster.StartNetwork(t, 2)
	for last, expected := range map[uint64]model.NodeID{0: 2, 1: 1, 3: 2} {
		router.getRoute(1).leader.Store(last)
		require.Equal(t, expected, router.getPresumedLeader(1, router.getRoute(1)))
	}
}

func TestDelete_renewsMissingOrExpiredBaseIndex(t *testing.T) {
	router, mux := startRouter(t)
	var baseIndexes []uint64
	shardapi.Delete.Handle(mux, func(_ context.Context, call *shardapi.ChangeCall) (*shardapi.WriteResponse, error) {
		baseIndexes = append(baseIndexes, call.Attempt.BaseIndex)
		return &shardapi.WriteResponse{Index: appliedIndex + 1}, nil
	})
	require.NoError(t, router.Delete(t.Context(), shardapi.Target{}, nil))
	require.NoError(t, router.Delete(t.Context(), shardapi.Target{}, nil))
	router.getRoute(1).base.expiry.Add(-int64(maxBaseAge))
	require.NoError(t, router.Delete(t.Context(), shardapi.Target{}, nil))
	require.Equal(t, []uint64{appliedIndex, appliedIndex + 1, appliedIndex}, baseIndexes)
}

func TestPush_resolvesUnansweredAttempt(t *testing.T) {
	for name, testCase := range map[string]struct {
		resolution           *shardapi.WriteResponse
		expectedAttemptCount int
		expectedCode         status.Code
	}{
		"applied":    {&shardapi.WriteResponse{}, 1, ""},
		"aborted":    {&shardapi.WriteResponse{Aborted: true}, 2, ""},
		"unresolved": {nil, 1, status.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			router, mux := startRouter(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			attempts := map[model.Attempt]bool{}
			shardapi.Push.Handle(mux, func(_ context.Context, call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
				if attempts[call.Attempt] = true; len(attempts) == 1 {
					return nil, status.Errorf(status.OutcomeUnknown, "connection lost")
				}
				return nil, nil
			})
			shardapi.Resolve.Handle(mux, func(_ context.Context, call *shardapi.ResolveCall) (*shardapi.WriteResponse, error) {
				require.Contains(t, attempts, call.Attempt)
				if testCase.resolution == nil {
					cancel()
					return nil, status.Errorf(status.NotLeader, "no leader")
				}
				return testCase.resolution, nil
			})
			_, err := router.Push(ctx, &shardapi.PushRequest{})
			require.Equal(t, testCase.expectedCode, status.GetCode(err))
			require.Len(t, attempts, testCase.expectedAttemptCount)
		})
	}
}

type shardedDirectory struct{ model.Directory }

func (shardedDirectory) GetShardCount() int { return 8 }

func TestRevokeToken_refusesOnlyIfNothingWasApplied(t *testing.T) {
	for _, code := range []status.Code{status.Unavailable, status.OutcomeUnknown} {
		router, mux := startRouter(t)
		ctx, cancel := context.WithCancel(t.Context())
		shardapi.RevokeToken.Handle(mux, func(context.Context, *shardapi.RevokeCall) (*actorapi.Empty, error) {
			cancel()
			return nil, status.Errorf(code, "the owner failed")
		})
		require.Equal(t, code, status.GetCode(router.RevokeToken(ctx, model.NewTokenID(1), 1, nil, nil)))
	}

	router, mux := startRouter(t)
	router.directory = shardedDirectory{router.directory}
	applied := make(chan struct{})
	shardapi.RevokeToken.Handle(mux, func(_ context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
		switch call.Shard {
		case 1:
			close(applied)
		case 8:
			<-applied
			return nil, status.Errorf(status.Overloaded, "one shard refuses")
		}
		return nil, nil
	})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(router.RevokeToken(t.Context(), model.NewTokenID(model.SystemShard), 1, nil, nil)))
}

func TestTryLeader_retriesAfterBoundedNumberOfLongUploads(t *testing.T) {
	for _, code := range []status.Code{status.AttemptExpired, status.Unavailable} {
		for failedUploadCount, expectedCode := range map[int]status.Code{maxLongTryCount: "", maxLongTryCount + 1: status.Unavailable} {
			synctest.Test(t, func(t *testing.T) {
				router := New(nil, &transporttest.Cluster{Replicas: []model.NodeID{1, 2}})
				tryCount := 0
				err := router.tryLeader(t.Context(), new(shardapi.Target).FindShard, func(model.ShardID, model.NodeID) error {
					switch tryCount++; {
					case tryCount == 1:
						return status.Errorf(status.NotLeader, "redirected")
					case tryCount > 1+failedUploadCount:
						return nil
					}
					time.Sleep(2 * failoverTimeout) // The upload, in virtual time.
					return status.Errorf(code, "refused")
				})
				require.Equal(t, expectedCode, status.GetCode(err))
			})
		}
	}
}

func TestRevokeToken_refusalDoesNotHideAnUnansweredTry(t *testing.T) {
	router, mux := startRouter(t)
	codes := []status.Code{status.OutcomeUnknown, status.Overloaded}
	shardapi.RevokeToken.Handle(mux, func(context.Context, *shardapi.RevokeCall) (*actorapi.Empty, error) {
		code := codes[0]
		codes = codes[1:]
		return nil, status.Errorf(code, "the owner failed")
	})
	require.Equal(t, status.OutcomeUnknown, status.GetCode(router.RevokeToken(t.Context(), model.NewTokenID(1), 1, nil, nil)))
	require.Empty(t, codes)
}
