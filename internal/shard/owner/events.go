package owner

import (
	"context"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

func (l leader) readEvents(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	const maxEventCount = 256
	repository, err := l.readRepository(ctx, &call.Target)
	if err == nil && repository.State.Seq == call.AfterSeq {
		l.replica.WaitForChange(ctx, &repository.State)
		repository, err = l.readRepository(ctx, &call.Target)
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
