package push

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func TestWriteQueues_batchWaitingWritesAndRefuseOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		var batchSizes []int
		unblocked := make(chan struct{})
		runBatch := func(_ model.RepoID, batch []*QueuedWrite) {
			<-unblocked
			batchSizes = append(batchSizes, len(batch))
			for _, write := range batch {
				write.Response = new(shardapi.WriteResponse)
			}
		}
		var writers sync.WaitGroup
		for range 1 + maxQueuedWrites {
			writers.Go(func() {
				response, err := queues.Submit(model.RepoID{1}, new(QueuedWrite), runBatch)
				assert.NoError(t, err)
				assert.NotNil(t, response)
			})
		}
		synctest.Wait()
		_, err := queues.Submit(model.RepoID{1}, new(QueuedWrite), runBatch)
		require.Equal(t, status.Overloaded, status.GetCode(err))

		close(unblocked)
		writers.Wait()
		synctest.Wait()
		require.Len(t, batchSizes, 1+maxQueuedWrites/maxBatchWrites)
		require.Empty(t, queues.Waiting)
	})
}

func TestCountBatchWrites_stopsBeforeSecondCompaction(t *testing.T) {
	push, compaction := &QueuedWrite{Call: new(shardapi.PushCall)}, &QueuedWrite{stage: new(extents.Stage)}
	require.Equal(t, 3, CountBatchWrites([]*QueuedWrite{push, compaction, push, compaction, push}))
}

func TestWriteQueues_panicFailsOnlyItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		unblocked := make(chan struct{})
		var writers sync.WaitGroup
		// The first batch runs on its writer's goroutine, and the second on the queue's.
		for range 3 {
			writers.Go(func() {
				_, err := queues.Submit(model.RepoID{1}, new(QueuedWrite), func(model.RepoID, []*QueuedWrite) { <-unblocked; panic("injected") })
				assert.Equal(t, status.OutcomeUnknown, status.GetCode(err))
			})
		}
		synctest.Wait()
		close(unblocked)
		writers.Wait()
		_, err := queues.Submit(model.RepoID{1}, new(QueuedWrite), func(model.RepoID, []*QueuedWrite) {})
		require.NoError(t, err)
	})
}

func TestCountBatchWrites_stopsBeforeLandingOnAReplacedBranch(t *testing.T) {
	newWrite := func(updates ...model.RefUpdate) *QueuedWrite {
		return &QueuedWrite{Call: &shardapi.PushCall{Request: shardapi.PushRequest{Target: shardapi.Target{TokenID: model.NewTokenID(1)}, Updates: updates}},
			Mutation: actorapi.Mutation{Updates: updates}}
	}
	replacement := model.RefUpdate{Name: "refs/heads/0", Old: object.NewID(slices.Repeat([]byte{1}, 20))}
	for branch, expected := range map[string]int{"0": 2, "1": 3} {
		landing := newWrite(model.RefUpdate{Name: "refs/land/" + branch, New: replacement.Old})
		require.Equal(t, expected, CountBatchWrites([]*QueuedWrite{landing, newWrite(replacement), newWrite(landing.Mutation.Updates...)}), branch)
	}
}

func TestWriteQueues_repeatsWritesOfAnOversizedBatchAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		var writers sync.WaitGroup
		unblocked := make(chan struct{})
		runBatch := func(_ model.RepoID, batch []*QueuedWrite) {
			<-unblocked
			for _, write := range batch {
				if len(batch) > 1 || len(write.Mutation.Pack) > 0 {
					write.Err = status.Errorf(status.LimitExceeded, "the log entry exceeds the limit")
				}
			}
		}
		for _, pack := range []string{"", "", "oversized", ""} {
			writers.Go(func() {
				_, err := queues.Submit(model.RepoID{1}, &QueuedWrite{Mutation: actorapi.Mutation{Pack: []byte(pack)}}, runBatch)
				assert.Equal(t, pack != "", err != nil, "%v", err)
			})
			synctest.Wait()
		}
		close(unblocked)
		writers.Wait()
	})
}
