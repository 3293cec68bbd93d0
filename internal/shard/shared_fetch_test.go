package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/model"
)

// countPlanCalls runs requests concurrently, and the first one again afterwards.
func countPlanCalls(t *testing.T, response *actorapi.FetchResponse, planErr error, requests ...actorapi.FetchRequest) int {
	var callCount atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		var fetches sharedFetches
		unblocked := make(chan struct{})
		runFetch := func(request actorapi.FetchRequest) {
			actual, err := fetches.planFetch(t.Context(), &request, func() (*actorapi.FetchResponse, error) {
				callCount.Add(1)
				<-unblocked
				return response, planErr
			})
			assert.Same(t, response, actual)
			assert.Equal(t, planErr, err)
		}
		for _, request := range requests {
			go runFetch(request)
		}
		synctest.Wait()
		close(unblocked)
		synctest.Wait()
		runFetch(requests[0])
	})
	return int(callCount.Load())
}

func TestSharedFetches_shareOnlyReusableResponsesToEqualRequests(t *testing.T) {
	request, response := actorapi.FetchRequest{Body: []byte("have 1")}, &actorapi.FetchResponse{Plan: &model.Plan{Blobs: []model.Blob{{}}}}
	require.Equal(t, 2, countPlanCalls(t, response, nil, request, request, request))
	require.Equal(t, 4, countPlanCalls(t, nil, context.Canceled, request, request, request))
	spooled := &actorapi.FetchResponse{Plan: &model.Plan{Blobs: []model.Blob{{Node: 1}}}}
	require.Equal(t, 4, countPlanCalls(t, spooled, nil, request, request, request))

	for _, other := range []actorapi.FetchRequest{
		{Body: []byte("have 2")},
		{Body: request.Body, ProtocolV2: true},
		{Body: request.Body, Repo: model.RepoState{Seq: 1}},
		{Body: request.Body, Repo: model.RepoState{ID: model.RepoID{1}}},
	} {
		require.Equal(t, 3, countPlanCalls(t, response, nil, request, other))
	}
}
