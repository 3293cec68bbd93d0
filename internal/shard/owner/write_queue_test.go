package owner

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func TestWriteQueues_batchWaitingWritesAndRefuseOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		var batchSizes []int
		unblocked := make(chan struct{})
		runBatch := func(_ model.RepoID, batch []*queuedWrite) {
			<-unblocked
			batchSizes = append(batchSizes, len(batch))
			for _, write := range batch {
				write.response = new(shardapi.WriteResponse)
			}
		}
		var writers sync.WaitGroup
		for range 1 + maxQueuedWrites {
			writers.Go(func() {
				response, err := queues.submit(model.RepoID{1}, new(queuedWrite), runBatch)
				assert.NoError(t, err)
				assert.NotNil(t, response)
			})
		}
		synctest.Wait()
		_, err := queues.submit(model.RepoID{1}, new(queuedWrite), runBatch)
		require.Equal(t, status.Overloaded, status.GetCode(err))

		close(unblocked)
		writers.Wait()
		synctest.Wait()
		require.Len(t, batchSizes, 1+maxQueuedWrites/maxBatchWrites)
		require.Empty(t, queues.waiting)
	})
}

func TestCountBatchWrites_stopsBeforeSecondCompaction(t *testing.T) {
	push, compaction := &queuedWrite{call: new(shardapi.PushCall)}, &queuedWrite{stage: new(stage)}
	require.Equal(t, 3, countBatchWrites([]*queuedWrite{push, compaction, push, compaction, push}))
}

func TestWriteQueues_panicFailsOnlyItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		unblocked := make(chan struct{})
		var writers sync.WaitGroup
		// The first batch runs on its writer's goroutine, and the second on the queue's.
		for range 3 {
			writers.Go(func() {
				_, err := queues.submit(model.RepoID{1}, new(queuedWrite), func(model.RepoID, []*queuedWrite) { <-unblocked; panic("injected") })
				assert.Equal(t, status.OutcomeUnknown, status.GetCode(err))
			})
		}
		synctest.Wait()
		close(unblocked)
		writers.Wait()
		_, err := queues.submit(model.RepoID{1}, new(queuedWrite), func(model.RepoID, []*queuedWrite) {})
		require.NoError(t, err)
	})
}

func TestCountBatchWrites_stopsBeforeLandingOnAReplacedBranch(t *testing.T) {
	newWrite := func(updates ...model.RefUpdate) *queuedWrite {
		return &queuedWrite{call: &shardapi.PushCall{Request: shardapi.PushRequest{Target: shardapi.Target{TokenID: model.NewTokenID(1)}, Updates: updates}},
			mutation: actorapi.Mutation{Updates: updates}}
	}
	replacement := model.RefUpdate{Name: "refs/heads/0", Old: newPushCall(shardapi.Target{}, object.ID{}, 0).Request.Updates[0].New}
	for branch, expected := range map[string]int{"0": 2, "1": 3} {
		landing := newWrite(model.RefUpdate{Name: "refs/land/" + branch, New: replacement.Old})
		require.Equal(t, expected, countBatchWrites([]*queuedWrite{landing, newWrite(replacement), newWrite(landing.mutation.Updates...)}), branch)
	}
}

func TestWriteQueues_repeatsWritesOfAnOversizedBatchAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues writeQueues
		var writers sync.WaitGroup
		unblocked := make(chan struct{})
		runBatch := func(_ model.RepoID, batch []*queuedWrite) {
			<-unblocked
			for _, write := range batch {
				if len(batch) > 1 || len(write.mutation.Pack) > 0 {
					write.err = status.Errorf(status.LimitExceeded, "the log entry exceeds the limit")
				}
			}
		}
		for _, pack := range []string{"", "", "oversized", ""} {
			writers.Go(func() {
				_, err := queues.submit(model.RepoID{1}, &queuedWrite{mutation: actorapi.Mutation{Pack: []byte(pack)}}, runBatch)
				assert.Equal(t, pack != "", err != nil, "%v", err)
			})
			synctest.Wait()
		}
		close(unblocked)
		writers.Wait()
	})
}
