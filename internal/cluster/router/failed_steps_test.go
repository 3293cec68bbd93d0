package router

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// answerWith makes method return response, or an error with code if that is not empty.
func answerWith[Q, R any](mux *transport.Mux, method transport.Method[Q, R], response *R, code status.Code) {
	method.Handle(mux, func(context.Context, *Q) (*R, error) {
		if code != "" {
			return nil, status.Errorf(code, "injected failure")
		}
		return response, nil
	})
}

// "No record" would make the gateway repeat a write, and NotFound would deny a fork that exists.
func TestCreate_ofARepeatedForkWithoutItsParentFollowsTheIdempotencyRecord(t *testing.T) {
	record, err := (&model.Repository{Name: "a/fork"}).MarshalMsg(nil)
	require.NoError(t, err)
	for _, test := range []struct {
		isFound                          bool
		parentCode, recordCode, expected status.Code
	}{
		{true, status.NotFound, "", ""},
		{true, status.Forbidden, "", ""},
		{true, status.Unauthenticated, "", status.Unauthenticated},
		{false, status.NotFound, "", status.NotFound},
		{true, status.NotFound, status.Overloaded, status.Overloaded},
	} {
		router, mux := startRouter(t)
		answerWith(mux, shardapi.Get, nil, test.parentCode)
		answerWith(mux, shardapi.IdempotencyRecord, &shardapi.IdempotencyRecordResponse{Found: test.isFound, IdempotencyRecord: record}, test.recordCode)
		fork, err := router.Create(t.Context(), &shardapi.CreateRequest{Parent: &shardapi.Target{}, Idempotency: &model.Idempotency{}})
		require.Equal(t, test.expected, status.GetCode(err), "%+v", test)
		if err == nil {
			require.Equal(t, "a/fork", fork.Name)
		}
	}
}

func TestCreate_bindsAForkToTheIDAndLimitsOfTheAuthorizedParent(t *testing.T) {
	router, mux := startRouter(t)
	answerWith(mux, shardapi.Get, &model.Repository{Name: "a/parent", State: model.RepoState{ID: model.RepoID{1}}, ExpiresAt: 2, MaxBytes: 3}, "")
	var sent shardapi.CreateRequest
	shardapi.Create.Handle(mux, func(_ context.Context, call *shardapi.CreateCall) (*shardapi.WriteResponse, error) {
		sent = call.Request
		return nil, nil
	})
	_, err := router.Create(t.Context(), &shardapi.CreateRequest{Parent: &shardapi.Target{Name: "a/parent"}, Limits: &shardapi.ForkLimits{TokenExpiresAt: 4}})
	require.NoError(t, err)
	require.Equal(t, model.RepoID{1}, sent.Parent.ID)
	require.Equal(t, &shardapi.ForkLimits{TokenExpiresAt: 4, ExpiresAt: 2, MaxBytes: 3}, sent.Limits)
}

func TestPush_publishesNothingAfterAnUnpackError(t *testing.T) {
	router, mux := startRouter(t)
	answerWith(mux, shardapi.Upload, &shardapi.UploadResponse{UnpackError: "invalid pack"}, "")
	answerWith(mux, shardapi.Push, nil, status.Internal)
	result, err := router.Push(t.Context(), &shardapi.PushRequest{Spool: &model.Extent{}})
	require.NoError(t, err)
	require.Equal(t, "invalid pack", result.UnpackError)
}

func TestRevokeTokenAndDerived_succeedsOnlyIfEveryDescendantIsRevoked(t *testing.T) {
	tokens := []model.TokenID{model.NewTokenID(1), model.NewTokenID(1), model.NewTokenID(1), model.NewTokenID(1)}
	children := map[model.TokenID]shardapi.TokenIDs{tokens[0]: {tokens[1], tokens[2]}, tokens[2]: {tokens[3]}}
	const totalCallCount = 4 + 4 + 3 // A revocation and an empty page for each token, and a page for each child.
	for failedCall := range int64(totalCallCount + 1) {
		router, mux := startRouter(t)
		var callCount, revocationCount atomic.Int64
		countCall := func() error {
			if callCount.Add(1) == failedCall {
				return status.Errorf(status.Overloaded, "injected failure")
			}
			return nil
		}
		shardapi.RevokeToken.Handle(mux, func(context.Context, *shardapi.RevokeCall) (*actorapi.Empty, error) {
			revocationCount.Add(1)
			return nil, countCall()
		})
		shardapi.ListDerivedTokens.Handle(mux, func(_ context.Context, call *shardapi.DerivedTokensCall) (*shardapi.TokenIDs, error) {
			remaining := children[call.Issuer][slices.Index(children[call.Issuer], call.After)+1:]
			return new(remaining[:min(len(remaining), 1)]), countCall()
		})
		code := status.GetCode(router.RevokeTokenAndDerived(t.Context(), tokens[0], 1, nil, nil))
		switch failedCall {
		case 0:
			require.Empty(t, code)
			require.EqualValues(t, len(tokens), revocationCount.Load())
		case 1:
			require.Equal(t, status.Overloaded, code)
		default:
			require.Equal(t, status.OutcomeUnknown, code, "call %d failed", failedCall)
		}
	}
}

func TestFetch_discardsTheResponseOfADeposedLeader(t *testing.T) {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}
	leader, follower := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2)
	answerWith(follower.Mux(), shardapi.GetTermReport, &model.TermReport{Node: 2, Term: 6}, "")
	shardapi.Fetch.Handle(leader.Mux(), func(_ context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
		if !call.Options.ChecksCondition {
			return nil, status.Errorf(status.Conflict, "no quorum")
		}
		return &actorapi.FetchResponse{Metadata: model.ReadMetadata{Condition: model.ReadCondition{Term: 5, Followers: [2]model.NodeID{2}}}}, nil
	})
	router := New(leader, cluster)
	requireConnections(t, router, 2)
	_, err := router.Fetch(t.Context(), shardapi.FetchCall{})
	require.Equal(t, status.Conflict, status.GetCode(err))
}

type emptyDirectory struct{ model.Directory }

func (emptyDirectory) GetShardCount() int { return 0 }

func TestRouter_acknowledgesNoCallToAllShardsWithoutAMap(t *testing.T) {
	router, _ := startRouter(t)
	router.directory = emptyDirectory{router.directory}
	require.Error(t, router.RevokeToken(t.Context(), model.NewTokenID(model.SystemShard), 1, nil, nil))
	require.Error(t, router.CallEachShard(t.Context(), func(context.Context, model.ShardID) error { return nil }))
}
