package shard

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const eventWaitTimeout = 5 * time.Second

func (l leader) readEvents(ctx context.Context, call *shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	const maxEventCount = 256
	repository, err := l.readRepository(ctx, &call.Target)
	if err == nil && repository.State.Seq == call.AfterSeq {
		l.waitForChange(ctx, &repository.State)
		repository, err = l.readRepository(ctx, &call.Target)
	}
	if err != nil {
		return nil, err
	}
	state := &repository.State
	response := &actorapi.EventsResponse{LastSeq: state.Seq}
	if state.Seq > call.AfterSeq {
		request := &actorapi.EventsRequest{Repo: *state, AfterSeq: call.AfterSeq, Limit: maxEventCount}
		if response, err = callActor(ctx, l.replica, state.ID, actorapi.ReadEvents, request); err != nil {
			return nil, err
		}
	}
	response.Epochs = state.Epochs
	return response, nil
}

// watcher is shared by the requests that wait for the next change of one repository.
type watcher struct {
	changed     chan struct{}
	waiterCount int
}

// waitForChange returns once a repository has left state, ctx has ended or eventWaitTimeout has passed.
func (r *replica) waitForChange(ctx context.Context, state *model.RepoState) {
	if w := r.acquireWatcher(state); w != nil {
		wait.Signal(w.changed).WaitWithTimeout(ctx, eventWaitTimeout)
		r.releaseWatcher(state.ID, w)
	}
}

// acquireWatcher returns nil if the repository has already left state or the replica has stopped.
func (r *replica) acquireWatcher(state *model.RepoState) *watcher {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return nil
	}
	if current, err := r.catalog.GetLiveRepository(state.ID); err != nil || current.State.Seq != state.Seq {
		return nil
	}
	w := r.watchers[state.ID]
	if w == nil {
		w = &watcher{changed: make(chan struct{})}
		r.watchers[state.ID] = w
	}
	w.waiterCount++
	return w
}

func (r *replica) releaseWatcher(id model.RepoID, w *watcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.waiterCount--; w.waiterCount == 0 && r.watchers[id] == w {
		delete(r.watchers, id)
	}
}
