package push

import (
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/pushdedup"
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

// QueuedWrite is a push or a compaction that waits for its repository's next batch.
type QueuedWrite struct {
	Mutation actorapi.Mutation
	// Call is nil for a compaction.
	Call *shardapi.PushCall
	// allowanceIdempotency replaces the Idempotency of Call if only the allowance for ref deletions has admitted it.
	allowanceIdempotency *model.Idempotency
	// requester is set for a collection that a client has requested.
	requester *shardapi.CollectCall
	// progress is the kernel.Leader.Writes of the call that has submitted Call or requester.
	progress []*kernel.WriteProgress
	// removed describes the pack of a compaction or collection.
	removed *actorapi.StageResponse
	// stage is nil for a small push.
	stage *extents.Stage
	// Checked is set for the push of a Git client once it has reached a batch.
	Checked *CheckedPush
	// search, unless it is nil, has the events that searchEarly has read in searchTerm.
	search     *pushdedup.Search
	searchTerm uint64
	// isAnswered is set if response and err do not depend on the other writes of the batch.
	isAnswered bool

	// included is set if the write only stands for these pushes, whose batch pack stage has.
	included []*QueuedWrite
	// isDecided is set if the batch pack of the push has given it its response or error.
	isDecided bool

	// mergedRows is the result of a compaction that becomes a row extent.
	mergedRows []byte
	// finished is closed once response or err is final. It is nil if the write did not wait.
	finished chan struct{}
	// stages are those of the batch that decided the write.
	spans    timeline.Spans
	Response *shardapi.WriteResponse
	Err      error
}

// getPack returns the pack that travels in the log.
func (w *QueuedWrite) getPack() []byte {
	if w.Call == nil {
		return w.mergedRows
	}
	return w.Mutation.Pack
}

func (w *QueuedWrite) needsOwnBatch() bool {
	return len(w.mergedRows) > 0 || w.included != nil || w.Mutation.Landing.SharesParent()
}

// writeQueues runs one batch at a time for each repository.
type writeQueues struct {
	Mutex sync.Mutex
	// Waiting has a key for each repository with a running batch.
	Waiting map[model.RepoID][]*QueuedWrite
}

// Submit returns once RunBatch has processed write. An uncontended write runs on the caller's goroutine.
func (q *writeQueues) Submit(id model.RepoID, write *QueuedWrite, runBatch func(model.RepoID, []*QueuedWrite)) (*shardapi.WriteResponse, error) {
	q.Mutex.Lock()
	waiting, isRunning := q.Waiting[id]
	switch {
	case len(waiting) >= maxQueuedWrites:
		q.Mutex.Unlock()
		return nil, status.Errorf(status.Overloaded, "the repository already has %d pushes waiting", maxQueuedWrites)
	case isRunning:
		write.finished = make(chan struct{})
		q.Waiting[id] = append(waiting, write)
		q.Mutex.Unlock()
		<-write.finished
		return write.Response, write.Err
	case q.Waiting == nil:
		q.Waiting = map[model.RepoID][]*QueuedWrite{}
	}
	q.Waiting[id] = nil
	q.Mutex.Unlock()

	runGuardedBatch(id, []*QueuedWrite{write}, runBatch)
	if batch := q.takeBatch(id); batch != nil {
		go func() {
			for ; batch != nil; batch = q.takeBatch(id) {
				runGuardedBatch(id, batch, runBatch)
				for _, write := range batch {
					// The size of a batch's log entry is known only after the actor has decided it.
					if len(batch) > 1 && status.GetCode(write.Err) == status.LimitExceeded {
						write.Err = nil
						runGuardedBatch(id, []*QueuedWrite{write}, runBatch)
					}
					close(write.finished)
				}
			}
		}()
	}
	return write.Response, write.Err
}

// runGuardedBatch confines a panic to batch, so that the repository's queue keeps moving.
func runGuardedBatch(id model.RepoID, batch []*QueuedWrite, runBatch func(model.RepoID, []*QueuedWrite)) {
	if err := panics.CatchPanic(status.OutcomeUnknown, func() error { runBatch(id, batch); return nil }); err != nil {
		for _, write := range batch {
			write.Response, write.Err = nil, err
		}
	}
}

// takeBatch removes the oldest waiting writes. If there are none, it marks the repository idle.
func (q *writeQueues) takeBatch(id model.RepoID) []*QueuedWrite {
	q.Mutex.Lock()
	defer q.Mutex.Unlock()
	waiting := q.Waiting[id]
	if len(waiting) == 0 {
		delete(q.Waiting, id)
		return nil
	}
	count := CountBatchWrites(waiting)
	q.Waiting[id] = waiting[count:]
	return waiting[:count:count]
}

// CountBatchWrites returns how many of waiting form the next batch. An effect holds only one
// compaction, so a second one starts another batch. So does a write that may be a copy because of the batch.
func CountBatchWrites(waiting []*QueuedWrite) (count int) {
	hasCompaction, earlier := false, newBatchPrefix()
	for byteCount := 0; count < min(len(waiting), maxBatchWrites); count++ {
		write := waiting[count]
		byteCount += write.Mutation.Msgsize()
		if count > 0 && (byteCount > maxBatchBytes || write.needsOwnBatch() || waiting[0].needsOwnBatch()) {
			break
		}
		if earlier.mayMakeCopy(write) {
			break
		}
		if count+1 < len(waiting) {
			earlier.addWrite(write)
		}
		if write.Call == nil && write.stage != nil {
			if hasCompaction {
				break
			}
			hasCompaction = true
		}
	}
	return count
}
