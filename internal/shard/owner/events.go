package owner

import (
	"context"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func (l leader) readEvents(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	response, err := l.readEventPage(ctx, call)
	if err != nil && call.StreamID != 0 {
		response, err = l.readPurgedEvents(ctx, call, err)
	}
	if err == nil && call.StreamID != 0 {
		l.shard.streams.recordProgress(call.Target.ID, call.StreamID, response.LastSeq)
	} else if ctx.Err() != nil {
		l.shard.streams.removeStream(call.Target.ID, call.StreamID)
	}
	return response, err
}

func (l leader) readEventPage(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	const maxEventCount = 256
	repository, err := l.readEventSource(ctx, call)
	if err == nil && repository.State.Seq == call.AfterSeq && !call.SkipsWait {
		l.replica.WaitForChange(ctx, &repository.State)
		repository, err = l.readEventSource(ctx, call)
	}
	if err != nil {
		return nil, err
	}
	state := &repository.State
	response := &actorapi.EventsResponse{LastSeq: state.Seq}
	if state.Seq > call.AfterSeq {
		request := &actorapi.EventsRequest{Repo: *state, AfterSeq: call.AfterSeq, Limit: maxEventCount}
		if response, err = callActor(ctx, l, state.ID, actorapi.ReadEvents, request); err != nil {
			return nil, err
		}
	}
	response.Epochs = state.Epochs
	return response, nil
}

// readEventSource is readRepository, but also returns a restorable record that has effects after call.AfterSeq.
func (l leader) readEventSource(ctx context.Context, call *shardapi.EventsCall) (*model.Repository, error) {
	target := &call.Target
	repository, err := l.readRepository(ctx, target)
	if status.GetCode(err) != status.NotFound || !target.TokenRepo.IsZero() && target.TokenRepo != target.ID {
		return repository, err
	}
	if viewErr := l.viewCatalog(ctx, func(c *catalog.Catalog) error {
		repository = c.GetRepository(target.ID)
		return nil
	}); viewErr != nil {
		return nil, viewErr
	}
	if repository == nil || repository.Phase != model.Restorable && repository.Phase != model.Live || repository.Name != target.Name || repository.State.Seq <= call.AfterSeq {
		return nil, err
	}
	return repository, limiter.Get().AdmitRequest(ctx, getAccountKey(repository), limiter.RequestCost)
}
