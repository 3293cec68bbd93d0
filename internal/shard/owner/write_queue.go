package owner

import (
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

const (
	maxQueuedWrites = 1024
	maxBatchWrites  = 128
	maxBatchBytes   = 1 << 20
)

// queuedWrite is a push or a compaction that waits for its repository's next batch.
type queuedWrite struct {
	mutation actorapi.Mutation
	// call is nil for a compaction.
	call *shardapi.PushCall
	// requester is set for a collection that a client has requested.
	requester *shardapi.CollectCall
	// removed describes the pack of a compaction or collection.
	removed *actorapi.StageResponse
	// stage is nil for a small push.
	stage *stage
	// checked is set for the push of a Git client once it has reached a batch.
	checked *checkedPush
	// isAnswered is set if response and err do not depend on the other writes of the batch.
	isAnswered bool

	// mergedRows is the result of a compaction that becomes a row extent.
	mergedRows []byte
	// finished is closed once response or err is final. It is nil if the write did not wait.
	finished chan struct{}
	// stages are those of the batch that decided the write.
	spans    timeline.Spans
	response *shardapi.WriteResponse
	err      error
}

// getPack returns the pack that travels in the log.
func (w *queuedWrite) getPack() []byte {
	if w.call == nil {
		return w.mergedRows
	}
	return w.mutation.Pack
}

func (w *queuedWrite) needsOwnBatch() bool {
	return len(w.mergedRows) > 0 || w.mutation.Landing.SharesParent()
}

// writeQueues runs one batch at a time for each repository.
type writeQueues struct {
	mutex sync.Mutex
	// waiting has a key for each repository with a running batch.
	waiting map[model.RepoID][]*queuedWrite
}

// submit returns once runBatch has processed write. An uncontended write runs on the caller's goroutine.
func (q *writeQueues) submit(id model.RepoID, write *queuedWrite, runBatch func(model.RepoID, []*queuedWrite)) (*shardapi.WriteResponse, error) {
	q.mutex.Lock()
	waiting, isRunning := q.waiting[id]
	switch {
	case len(waiting) >= maxQueuedWrites:
		q.mutex.Unlock()
		return nil, status.Errorf(status.Overloaded, "the repository already has %d pushes waiting", maxQueuedWrites)
	case isRunning:
		write.finished = make(chan struct{})
		q.waiting[id] = append(waiting, write)
		q.mutex.Unlock()
		<-write.finished
		return write.response, write.err
	case q.waiting == nil:
		q.waiting = map[model.RepoID][]*queuedWrite{}
	}
	q.waiting[id] = nil
	q.mutex.Unlock()

	runGuardedBatch(id, []*queuedWrite{write}, runBatch)
	if batch := q.takeBatch(id); batch != nil {
		go func() {
			for ; batch != nil; batch = q.takeBatch(id) {
				runGuardedBatch(id, batch, runBatch)
				for _, write := range batch {
					// The size of a batch's log entry is known only after the actor has decided it.
					if len(batch) > 1 && status.GetCode(write.err) == status.LimitExceeded {
						write.err = nil
						runGuardedBatch(id, []*queuedWrite{write}, runBatch)
					}
					close(write.finished)
				}
			}
		}()
	}
	return write.response, write.err
}

// runGuardedBatch confines a panic to batch, so that the repository's queue keeps moving.
func runGuardedBatch(id model.RepoID, batch []*queuedWrite, runBatch func(model.RepoID, []*queuedWrite)) {
	if err := panics.CatchPanic(status.OutcomeUnknown, func() error { runBatch(id, batch); return nil }); err != nil {
		for _, write := range batch {
			write.response, write.err = nil, err
		}
	}
}

// takeBatch removes the oldest waiting writes. If there are none, it marks the repository idle.
func (q *writeQueues) takeBatch(id model.RepoID) []*queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.waiting[id]
	if len(waiting) == 0 {
		delete(q.waiting, id)
		return nil
	}
	count := countBatchWrites(waiting)
	q.waiting[id] = waiting[count:]
	return waiting[:count:count]
}

// countBatchWrites returns how many of waiting form the next batch. An effect holds only one
// compaction, so a second one starts another batch. So does a write that may be a copy because of the batch.
func countBatchWrites(waiting []*queuedWrite) (count int) {
	hasCompaction, earlier := false, newBatchPrefix()
	for byteCount := 0; count < min(len(waiting), maxBatchWrites); count++ {
		write := waiting[count]
		byteCount += write.mutation.Msgsize()
		if count > 0 && (byteCount > maxBatchBytes || write.needsOwnBatch() || waiting[0].needsOwnBatch()) {
			break
		}
		if earlier.mayMakeCopy(write) {
			break
		}
		if count+1 < len(waiting) {
			earlier.addWrite(write)
		}
		if write.call == nil && write.stage != nil {
			if hasCompaction {
				break
			}
			hasCompaction = true
		}
	}
	return count
}
