package feed

import (
	"context"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func (l Leader) readEvents(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	response, err := l.readEventPage(ctx, call)
	if err != nil && call.StreamID != 0 {
		response, err = l.readPurgedEvents(ctx, call, err)
	}
	if err == nil && call.StreamID != 0 {
		l.State.Streams.recordProgress(call.Target.ID, call.StreamID, response.LastSeq)
	} else if ctx.Err() != nil {
		l.State.Streams.removeStream(call.Target.ID, call.StreamID)
	}
	return response, err
}

func (l Leader) readEventPage(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	const maxEventCount = 256
	repository, err := l.readEventSource(ctx, call)
	if err == nil && repository.State.Seq == call.AfterSeq && !call.SkipsWait {
		l.Replica.WaitForChange(ctx, &repository.State)
		repository, err = l.readEventSource(ctx, call)
	}
	if err != nil {
		return nil, err
	}
	state := &repository.State
	response := &actorapi.EventsResponse{LastSeq: state.Seq}
	if state.Seq > call.AfterSeq {
		request := &actorapi.EventsRequest{Repo: *state, AfterSeq: call.AfterSeq, Limit: maxEventCount, IncludesSurplus: true}
		if response, err = kernel.CallActor(ctx, l.Leader, state.ID, actorapi.ReadEvents, request); err != nil {
			return nil, err
		}
	}
	response.Epochs = state.Epochs
	return response, nil
}

// readEventSource is ReadRepository, but also returns a restorable record that has effects after call.AfterSeq.
func (l Leader) readEventSource(ctx context.Context, call *shardapi.EventsCall) (*model.Repository, error) {
	target := &call.Target
	repository, err := l.ReadRepository(ctx, target)
	if status.GetCode(err) != status.NotFound || !target.TokenRepo.IsZero() && target.TokenRepo != target.ID {
		return repository, err
	}
	if viewErr := l.ViewCatalog(ctx, func(c *catalog.Catalog) error {
		repository = c.GetRepository(target.ID)
		return nil
	}); viewErr != nil {
		return nil, viewErr
	}
	if repository == nil || repository.Phase != model.Restorable && repository.Phase != model.Live || repository.Name != target.Name || repository.State.Seq <= call.AfterSeq {
		return nil, err
	}
	return repository, limiter.Get().AdmitRequest(ctx, kernel.GetAccountKey(repository), limiter.RequestCost)
}
