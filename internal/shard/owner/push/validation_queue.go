package push

import (
	"slices"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// See journal/design/batch-packs.md.
const (
	// A repository is busy while minValidatedPushes of its small pushes are in the write queue. The nth concurrent
	// validation starts once n times as many wait, so that batches grow with the number of writers.
	minValidatedPushes = 64
	// maxValidatedUpdates is the most that an event of the namespace's feed lists.
	maxValidatedUpdates = 256
	maxValidatedBytes   = 4 << 20
	maxValidations      = 12
	// Further pushes of a repository are refused.
	maxUnvalidatedPushes = 16 << 10
	maxUnvalidatedBytes  = 128 << 20
)

// validationQueues divides the small pushes of each busy repository into batches, which are validated concurrently.
type validationQueues struct {
	mutex sync.Mutex
	// queues has a key for each repository with a push between enter and leave.
	queues map[model.RepoID]*validationQueue
}

type validationQueue struct {
	// directCount pushes are in the write queue with their own packs.
	directCount, validationCount int
	waiting                      []*waitingPush
	waitingBytes                 int
	// refCounts counts, for each ref, the pushes that have waited and are now being decided.
	refCounts map[string]int
}

type waitingPush struct {
	write *QueuedWrite
	// released is closed when the push leaves its batch.
	released chan struct{}
}

// batchRunner sets isDecided in those of batch that it gives a response or an error.
type batchRunner func(id model.RepoID, batch []*QueuedWrite)

// submit returns after runBatch has decided write, or else after runDirect has returned.
func (v *validationQueues) submit(id model.RepoID, write *QueuedWrite, runBatch batchRunner, runDirect func()) error {
	v.mutex.Lock()
	q := v.queues[id]
	if q == nil {
		if q = new(validationQueue); v.queues == nil {
			v.queues = map[model.RepoID]*validationQueue{}
		}
		v.queues[id] = q
	}
	if len(q.waiting) >= maxUnvalidatedPushes || q.waitingBytes >= maxUnvalidatedBytes {
		v.mutex.Unlock()
		return status.Errorf(status.Overloaded, "the repository already has %d pushes or %d bytes waiting", maxUnvalidatedPushes, maxUnvalidatedBytes)
	}
	var claimed []model.RefUpdate
	if q.isBusy() {
		push := &waitingPush{write: write, released: make(chan struct{})}
		q.waiting, q.waitingBytes = append(q.waiting, push), q.waitingBytes+len(write.Mutation.Pack)
		v.startBatches(id, q, runBatch)
		v.mutex.Unlock()
		if <-push.released; write.isDecided {
			return nil
		}
		claimed = write.Mutation.Updates
	} else {
		q.directCount++
		v.mutex.Unlock()
	}
	defer func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		q.directCount--
		q.countRefs(claimed, -1)
		v.startBatches(id, q, runBatch)
	}()
	runDirect()
	return nil
}

func (q *validationQueue) isBusy() bool {
	return q.validationCount > 0 || q.directCount >= minValidatedPushes
}

func (q *validationQueue) countRefs(updates []model.RefUpdate, delta int) {
	for _, update := range updates {
		if q.refCounts == nil {
			q.refCounts = map[string]int{}
		}
		if q.refCounts[update.Name] += delta; q.refCounts[update.Name] == 0 {
			delete(q.refCounts, update.Name)
		}
	}
}

// startBatches follows every change of q. Afterwards, q is busy or has no waiting push. The caller holds v.mutex.
func (v *validationQueues) startBatches(id model.RepoID, q *validationQueue, runBatch batchRunner) {
	for q.isValidationDue() {
		taken, batch := q.takePushes()
		q.validationCount++
		go func() {
			runGuardedValidation(id, batch, runBatch)
			v.mutex.Lock()
			defer v.mutex.Unlock()
			q.validationCount--
			q.releasePushes(taken)
			v.startBatches(id, q, runBatch)
		}()
	}
	for !q.isBusy() && len(q.waiting) > 0 {
		taken, _ := q.takePushes()
		q.releasePushes(taken)
	}
	if q.directCount == 0 && q.validationCount == 0 {
		delete(v.queues, id)
	}
}

func (q *validationQueue) isValidationDue() bool {
	minCount := min(minValidatedPushes*(q.validationCount+1), maxValidatedUpdates)
	return q.validationCount < maxValidations && (len(q.waiting) >= minCount || q.waitingBytes >= maxValidatedBytes)
}

// takePushes removes the oldest waiting pushes. batch omits those that race with an earlier push,
// because one lost race would discard the pack of the whole batch.
func (q *validationQueue) takePushes() (taken []*waitingPush, batch []*QueuedWrite) {
	isClaimed := func(update model.RefUpdate) bool { return q.refCounts[update.Name] > 0 }
	count, updateCount, byteCount := 0, 0, 0
	for ; count < len(q.waiting) && byteCount < maxValidatedBytes; count++ {
		write := q.waiting[count].write
		if updateCount += len(write.Mutation.Updates); updateCount > maxValidatedUpdates && count > 0 {
			break
		}
		if !slices.ContainsFunc(write.Mutation.Updates, isClaimed) {
			batch = append(batch, write)
		}
		q.countRefs(write.Mutation.Updates, 1)
		byteCount += len(write.Mutation.Pack)
	}
	taken = slices.Clone(q.waiting[:count])
	clear(q.waiting[:count])
	q.waiting, q.waitingBytes = q.waiting[count:], q.waitingBytes-byteCount
	return taken, batch
}

func (q *validationQueue) releasePushes(pushes []*waitingPush) {
	for _, push := range pushes {
		if push.write.isDecided {
			q.countRefs(push.write.Mutation.Updates, -1)
		} else {
			q.directCount++
		}
		close(push.released)
	}
}

// runGuardedValidation confines a panic to batch, like runGuardedBatch.
func runGuardedValidation(id model.RepoID, batch []*QueuedWrite, runBatch batchRunner) {
	hasReturned := false
	runGuardedBatch(id, batch, func(id model.RepoID, batch []*QueuedWrite) {
		runBatch(id, batch)
		hasReturned = true
	})
	for _, write := range batch {
		write.isDecided = write.isDecided || !hasReturned
	}
}
