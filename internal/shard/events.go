package shard

import (
	"context"
	"time"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/model"
	"gitfleet/internal/shardapi"
)

const eventWaitTimeout = 5 * time.Second

func (l leader) readEvents(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	const maxEventCount = 256
	repository, err := l.readRepository(ctx, &call.Target)
	if err == nil && repository.State.Seq <= call.AfterSeq {
		select {
		case <-l.watchRepository(&repository.State):
		case <-time.After(eventWaitTimeout):
		case <-ctx.Done():
		}
		repository, err = l.readRepository(ctx, &call.Target)
	}
	if err != nil {
		return nil, err
	}
	if repository.State.Seq <= call.AfterSeq {
		return &actorapi.EventsResponse{LastSeq: call.AfterSeq}, nil
	}
	request := &actorapi.EventsRequest{Repo: repository.State, AfterSeq: call.AfterSeq, Limit: maxEventCount}
	return callActor(ctx, l.replica, repository.State.ID, actorapi.ReadEvents, request)
}

// watchRepository returns a channel that is closed once a repository has left state.
func (r *replica) watchRepository(state *model.RepoState) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return r.ctx.Done()
	}
	watcher := make(chan struct{})
	if current, err := r.catalog.GetLiveRepository(state.ID); err != nil || current.State.Seq != state.Seq {
		close(watcher)
		return watcher
	}
	if _, found := r.watchers[state.ID]; !found {
		r.watchers[state.ID] = watcher
	}
	return r.watchers[state.ID]
}
