package replica

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const eventWaitTimeout = 5 * time.Second

// watcher is shared by the requests that wait for the next change of one repository.
type watcher struct {
	changed     chan struct{}
	waiterCount int
}

// WaitForChange returns once a repository has left state, ctx has ended or eventWaitTimeout has passed.
func (r *Replica) WaitForChange(ctx context.Context, state *model.RepoState) {
	if w := r.acquireWatcher(state); w != nil {
		wait.Signal(w.changed).WaitWithTimeout(ctx, eventWaitTimeout)
		r.releaseWatcher(state.ID, w)
	}
}

// acquireWatcher returns nil if the repository has already left state or the replica has stopped.
func (r *Replica) acquireWatcher(state *model.RepoState) *watcher {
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

func (r *Replica) releaseWatcher(id model.RepoID, w *watcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.waiterCount--; w.waiterCount == 0 && r.watchers[id] == w {
		delete(r.watchers, id)
	}
}
