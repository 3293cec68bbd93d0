package fork

import (
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

const (
	maxBatchPins = 256
	// pinBatchInterval is the least time from the start of a batch to the start of one that had
	// to wait for it. It bounds the Raft rounds that a burst of forks costs the parent's replicas.
	pinBatchInterval = 10 * time.Millisecond
)

// pinBatch is the pins on one parent that share a log entry.
type pinBatch struct {
	// pinBatcher.mutex guards forks until startedAt is set.
	forks     []model.RepoID
	startedAt time.Time
	// finished is closed once responses, which parallels forks, or err is final.
	finished  chan struct{}
	responses []pinResponse
	err       error
}

type commitPinsFunc func(*catalog.AddPins) ([]pinResponse, error)

// pinBatcher runs one batch at a time for each parent. A pin joins only a batch that has not
// started, so it contains every push that was acknowledged before its request.
type pinBatcher struct {
	mutex sync.Mutex
	// newest has a key for each parent with an unfinished batch.
	newest map[model.RepoID]*pinBatch
}

// submitPin returns once a call of commit has included key. An uncontended pin does not wait.
func (b *pinBatcher) submitPin(key catalog.PinKey, commit commitPinsFunc) (*pinResponse, error) {
	b.mutex.Lock()
	if b.newest == nil {
		b.newest = map[model.RepoID]*pinBatch{}
	}
	previous := b.newest[key.Parent]
	batch := previous
	if batch == nil || !batch.startedAt.IsZero() || len(batch.forks) == maxBatchPins {
		batch = &pinBatch{finished: make(chan struct{})}
		b.newest[key.Parent] = batch
	}
	index := len(batch.forks)
	batch.forks = append(batch.forks, key.Fork)
	b.mutex.Unlock()

	if index == 0 {
		b.runBatch(key.Parent, previous, batch, commit)
	}
	if <-batch.finished; batch.err != nil {
		return nil, batch.err
	}
	return &batch.responses[index], nil
}

func (b *pinBatcher) runBatch(parent model.RepoID, previous, batch *pinBatch, commit commitPinsFunc) {
	defer close(batch.finished)
	if previous != nil {
		if <-previous.finished; len(previous.forks) < maxBatchPins {
			time.Sleep(pinBatchInterval - time.Since(previous.startedAt))
		}
	}
	b.mutex.Lock()
	batch.startedAt = time.Now()
	b.mutex.Unlock()

	batch.err = panics.CatchPanic(status.OutcomeUnknown, func() (err error) {
		batch.responses, err = commit(&catalog.AddPins{Parent: parent, Forks: batch.forks})
		return err
	})

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.newest[parent] == batch {
		delete(b.newest, parent)
	}
}
