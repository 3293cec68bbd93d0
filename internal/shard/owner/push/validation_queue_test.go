package push

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func newWriteOfRef(number int) *QueuedWrite {
	return &QueuedWrite{Mutation: actorapi.Mutation{Updates: []model.RefUpdate{{Name: fmt.Sprint("refs/heads/", number)}}}}
}

// occupyWriteQueue makes the zero repository id busy until release is called.
func occupyWriteQueue(t *testing.T, queues *validationQueues, runBatch batchRunner) (release func()) {
	var started, finished sync.WaitGroup
	released := make(chan struct{})
	for range minValidatedPushes {
		started.Add(1)
		finished.Go(func() {
			assert.NoError(t, queues.submit(model.RepoID{}, newWriteOfRef(-1), runBatch, func() { started.Done(); <-released }))
		})
	}
	started.Wait()
	return func() { close(released); finished.Wait() }
}

func TestValidationQueues_decidesEachPushOnceAndNoTwoOfOneRefInBatches(t *testing.T) {
	const writerCount, refCount, pushCount = 600, 1000, 20
	var queues validationQueues
	var decisionCounts, batchedRefs sync.Map
	var batchedCount atomic.Int64
	countDecision := func(write *QueuedWrite) {
		_, isRepeated := decisionCounts.Swap(write, nil)
		assert.False(t, isRepeated)
	}
	runBatch := func(_ model.RepoID, batch []*QueuedWrite) {
		assert.LessOrEqual(t, len(batch), maxValidatedUpdates)
		for _, write := range batch {
			_, isRacing := batchedRefs.Swap(write.Mutation.Updates[0].Name, nil)
			assert.False(t, isRacing)
		}
		runtime.Gosched()
		for index, write := range batch {
			if write.isDecided = index%3 > 0; write.isDecided {
				countDecision(write)
				batchedCount.Add(1)
			}
			batchedRefs.Delete(write.Mutation.Updates[0].Name)
		}
	}
	release := occupyWriteQueue(t, &queues, runBatch)
	var writers sync.WaitGroup
	for writer := range uint64(writerCount) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(writer, 0))
			for range pushCount {
				write := newWriteOfRef(random.IntN(refCount))
				assert.NoError(t, queues.submit(model.RepoID{}, write, runBatch, func() { runtime.Gosched(); countDecision(write) }))
				_, isDecided := decisionCounts.Load(write)
				assert.True(t, isDecided)
			}
		})
	}
	require.Eventually(t, func() bool { return batchedCount.Load() > 0 }, time.Minute, time.Millisecond)
	release()
	writers.Wait()
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	require.Empty(t, queues.queues)
}

func TestValidationQueues_confinesAPanicToItsBatch(t *testing.T) {
	var queues validationQueues
	runBatch := func(model.RepoID, []*QueuedWrite) { panic("injected") }
	defer occupyWriteQueue(t, &queues, runBatch)()
	var writers sync.WaitGroup
	for number := range minValidatedPushes {
		writers.Go(func() {
			write := newWriteOfRef(number)
			assert.NoError(t, queues.submit(model.RepoID{}, write, runBatch, func() { t.Error("the push was decided again") }))
			assert.Equal(t, status.OutcomeUnknown, status.GetCode(write.Err))
		})
	}
	writers.Wait()
}
