package shard

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/model"
)

// maxSharedFetchBytes covers the first round of Git's negotiation.
const maxSharedFetchBytes = 4 << 10

// fetchKey has everything that the response to a fetch depends on.
type fetchKey struct {
	snapshot            model.Snapshot
	defaultBranch, body string
	protocolV2          bool
}

type runningFetch struct {
	// finished is closed once response is final. That is nil if it cannot be shared.
	finished chan struct{}
	response *actorapi.FetchResponse
}

// sharedFetches lets identical incremental fetches share one actor call. The clients that follow
// a branch all send the same request, and the next push would wait behind them in the worker.
type sharedFetches struct {
	running sync.Map // fetchKey -> *runningFetch
}

// planFetch returns the result of plan, or that of a concurrent call with an equal request.
func (s *sharedFetches) planFetch(ctx context.Context, request *actorapi.FetchRequest, plan func() (*actorapi.FetchResponse, error)) (*actorapi.FetchResponse, error) {
	if len(request.Body) > maxSharedFetchBytes || !bytes.Contains(request.Body, []byte("have ")) {
		return plan()
	}
	key := fetchKey{request.Repo.GetSnapshot(), request.Repo.DefaultBranch, string(request.Body), request.ProtocolV2}
	value, isRunning := s.running.LoadOrStore(key, &runningFetch{finished: make(chan struct{})})
	fetch := value.(*runningFetch)
	if isRunning {
		if response := fetch.awaitResponse(ctx); response != nil {
			return response, nil
		}
		return plan()
	}
	defer close(fetch.finished)
	defer s.running.Delete(key)
	response, err := plan()
	if err == nil && !usesLocalBlob(response.Plan) {
		fetch.response = response
	}
	return response, err
}

func (f *runningFetch) awaitResponse(ctx context.Context) *actorapi.FetchResponse {
	select {
	case <-f.finished:
		return f.response
	case <-ctx.Done():
		return nil
	}
}

// usesLocalBlob reports whether plan may have a spool, which lasts for only one response.
func usesLocalBlob(plan *model.Plan) bool {
	return plan != nil && slices.ContainsFunc(plan.Blobs, func(blob model.Blob) bool { return blob.Node != 0 })
}
