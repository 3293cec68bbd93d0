package owner

import (
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// getCurrentState returns the state of a record that l has just read. A later state of this term can answer a read of it.
func (l leader) getCurrentState(repository *model.Repository) model.RepoState {
	state := repository.GetActorState()
	state.OwnerTerm = l.term
	return state
}

// callActor runs method on the repository's actor.
func callActor[Q, R any](ctx context.Context, l leader, id model.RepoID, method transport.Method[Q, R], request *Q) (*R, error) {
	return runOnWorker(ctx, l, id, func() (*R, error) { return worker.Call(ctx, l.service.config.Workers, id, method, request) })
}

// runOnWorker calls use, which needs the repository's database and its inherited layers.
func runOnWorker[R any](ctx context.Context, l leader, id model.RepoID, use func() (*R, error)) (*R, error) {
	transport.EndInline(ctx)
	defer timeline.RecordStage(ctx, "worker", time.Now())
	result, err := runStep(l.service, workerStep, nil, func() (*R, error) { return replica.RunWithRepair(ctx, l.replica, id, use) })
	if status.GetCode(err) == status.SnapshotLost {
		return nil, l.shard.classifyLostSnapshot(ctx, id, err)
	}
	if status.GetCode(err) == status.Inconsistent {
		integrityFailureCounter.Inc()
		slog.Error(actorapi.IntegrityLogMessage, "repository_id", id, "error", err)
		return nil, status.Errorf(status.Unavailable, "%v", err)
	}
	return result, err
}
