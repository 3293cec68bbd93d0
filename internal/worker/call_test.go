package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

func TestCall_canceledCheckpointEndsItsExclusiveWorker(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	actorapi.ReadLoggedRows.Handle(pool.supervisor.mux, func(callCtx context.Context, _ *actorapi.LoggedRowsRequest) (*actorapi.Payload, error) {
		cancel()
		select {
		case <-callCtx.Done():
		case <-time.After(20 * time.Second):
		}
		return nil, status.Errorf(status.Invalid, "the worker outlived the cancellation")
	})
	repo := model.NewRepoID(1)
	require.NoError(t, repodb.CreateShardDirectory(repodb.GetShardDirectory(pool.shared.workers[0].settings.DataDirectory, repo.Shard())))
	rows := model.NewRowExtent(model.LayerID{Repo: repo, Seq: 1, EffectID: 1}, 0, 100)
	effect := layer.Encode(&layer.Effect{ID: 1, AddedPacks: []*layer.Pack{{DataExtent: &rows, Index: []byte("index")}}})
	request := &actorapi.CheckpointRequest{Repo: repo, FirstSeq: 1, Effects: [][]byte{effect}, RowIndexes: []actorapi.SeqIndex{{Seq: 1, Index: 1}}}
	_, err := CallExclusive(ctx, pool, repo, actorapi.Checkpoint, request)
	require.ErrorContains(t, err, "did not answer")
	require.Error(t, ctx.Err())
}
