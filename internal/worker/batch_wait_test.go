package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// ingestBatchBesideUploads validates a batch while a fork of its repository holds every permit that it can get from uploads.
func ingestBatchBesideUploads(t *testing.T, uploads *exclusiveQueue) error {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	pool.queues.upload = uploads
	request := &actorapi.StageRequest{Repo: model.RepoState{ID: model.RepoID{1}}, Batch: make([]actorapi.Mutation, 2)}
	upload := scheduler.Request{Key: request.Repo.GetFamilyKey(), IsLong: true}
	upload.Key.Repository++
	for permit := uploads.TryAcquire(upload); permit.IsHeld(); {
		permit = uploads.TryAcquire(upload)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := CallExclusive(ctx, pool, request.Repo.ID, actorapi.Ingest, request)
	require.NoError(t, ctx.Err())
	return err
}

func TestCall_validatesABatchWhileLargePushesUseTheShareOfItsFamily(t *testing.T) {
	require.NoError(t, ingestBatchBesideUploads(t, newExclusiveQueue("upload", 2)))
}

func TestCall_refusesABatchWhileALargePushHasTheOnlyWorker(t *testing.T) {
	require.Equal(t, status.Overloaded, status.GetCode(ingestBatchBesideUploads(t, newExclusiveQueue("upload", 0))))
}
