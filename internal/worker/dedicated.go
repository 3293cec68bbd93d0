package worker

import (
	"container/list"
	"context"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/support/scheduler"
)

// dedicatedWorkers gives each active actor a worker, and so a cgroup, of its own. A new
// actor takes over the least recently used idle worker instead of starting a process.
//
// It is off by default because a call that waits keeps a whole worker, which delays other
// repositories. Turn it on when one repository must not be able to restart another's actor.
// See journal/design/worker-pool.md.
type dedicatedWorkers struct {
	// queue admits as many calls as there are workers, so each finds one idle or its own.
	queue *scheduler.Queue

	mutex    sync.Mutex
	assigned map[model.RepoID]*dedicatedWorker
	idle     list.List // of *dedicatedWorker, next to be reassigned first
}

type dedicatedWorker struct {
	slot
	repo        model.RepoID
	callCount   int
	idleElement *list.Element
}

func newDedicatedWorkers(processes *supervisor, config settings, count int) *dedicatedWorkers {
	queue := newCallQueue(scheduler.Config{Name: "dedicated", Capacity: int64(count), Share: maxRepositoryCallCount})
	d := &dedicatedWorkers{queue: queue, assigned: make(map[model.RepoID]*dedicatedWorker)}
	for range count {
		w := &dedicatedWorker{slot: slot{supervisor: processes, settings: config}}
		w.idleElement = d.idle.PushBack(w)
	}
	return d
}

func (d *dedicatedWorkers) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	chosen.key.Family = 0
	if acquired.call, err = acquirePermit(ctx, d.queue, scheduler.Request{Key: chosen.key, IsLong: chosen.isLong}); err != nil {
		return lease{}, err
	}
	w := d.assignWorker(chosen.repo)
	acquired.release = func(bool) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if w.callCount--; w.callCount == 0 {
			w.idleElement = d.idle.PushBack(w)
		}
	}
	if acquired.process, err = w.getProcess(); err != nil {
		acquired.end(true)
	}
	return acquired, err
}

func (d *dedicatedWorkers) assignWorker(repo model.RepoID) *dedicatedWorker {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	w := d.assigned[repo]
	if w == nil {
		w = d.idle.Front().Value.(*dedicatedWorker)
		delete(d.assigned, w.repo)
		w.repo, d.assigned[repo] = repo, w
	}
	if w.callCount++; w.callCount == 1 {
		d.idle.Remove(w.idleElement)
	}
	return w
}

// markUnused makes the worker of repo the next to be reassigned. It returns its slot, or nil.
func (d *dedicatedWorkers) markUnused(repo model.RepoID) *slot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	w := d.assigned[repo]
	if w == nil {
		return nil
	}
	d.idle.MoveToFront(w.idleElement) // No effect while the worker has calls.
	return &w.slot
}
