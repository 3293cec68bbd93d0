package kernel

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// GetCurrentState returns the state of a record that l has just read. A later state of this term can answer a read of it.
func (l Leader) GetCurrentState(repository *model.Repository) model.RepoState {
	state := repository.GetActorState()
	state.OwnerTerm = l.Term
	return state
}

// CallActor runs method on the repository's actor.
func CallActor[Q, R any](ctx context.Context, l Leader, id model.RepoID, method transport.Method[Q, R], request *Q) (*R, error) {
	return RunOnWorker(ctx, l, id, func() (*R, error) { return worker.Call(ctx, l.Config.Workers, id, method, request) })
}

// RunOnWorker calls use, which needs the repository's database and its inherited layers.
func RunOnWorker[R any](ctx context.Context, l Leader, id model.RepoID, use func() (*R, error)) (*R, error) {
	transport.EndInline(ctx)
	defer timeline.RecordStage(ctx, "worker", time.Now())
	result, err := runStep(l.Config, WorkerStep, nil, func() (*R, error) { return replica.RunWithRepair(ctx, l.Replica, id, use) })
	if status.GetCode(err) == status.SnapshotLost {
		return nil, l.ClassifyLostSnapshot(ctx, id, err)
	}
	if status.GetCode(err) == status.Inconsistent {
		integrityFailureCounter.Inc()
		slog.Error(actorapi.IntegrityLogMessage, "repository_id", id, "error", err)
		return nil, status.Errorf(status.Unavailable, "%v", err)
	}
	return result, err
}

var (
	integrityFailureCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "gitfleet_shard_integrity_failures_total", Help: "Writes, compactions and collections that were discarded because they would have lost data."})
)
