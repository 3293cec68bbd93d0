package push

import (
	"errors"
	"log/slog"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/metrics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// The small pushes of a busy repository are validated, merged into a batch pack and replicated outside its write queue,
// like one large push. That step rejects nothing: a push that it omits, and every push of a batch pack
// that cannot be stored, goes through the write queue with its own pack. See journal/design/batch-packs.md.

var batchPackCounter = metrics.NewResultCounter("gitfleet_shard_batch_packs_total", "Packs that merge the concurrent pushes of a busy repository. After a failure, those are stored one by one.")

var errBatchPackRefused = errors.New("the batch pack has the objects of a push that was not accepted")

// submitSmallPush waits for the batch that decides write, whose pack is inline.
func (s *shardState) submitSmallPush(id model.RepoID, write *QueuedWrite) (*shardapi.WriteResponse, error) {
	request := &write.Call.Request
	if len(request.Pack) == 0 || request.Landing != nil || request.Idempotency != nil || slices.ContainsFunc(request.Updates, protocol.IsLanding) {
		return s.Writes.Submit(id, write, s.RunBatch)
	}
	runDirect := func() { write.Response, write.Err = s.Writes.Submit(id, write, s.RunBatch) }
	if err := s.validations.submit(id, write, s.commitAsBatchPack, runDirect); err != nil {
		return nil, err
	}
	return write.Response, write.Err
}

// commitAsBatchPack is a batchRunner. No two writes of batch name one ref, so none is a copy of another.
func (s *shardState) commitAsBatchPack(id model.RepoID, batch []*QueuedWrite) {
	leader, err := s.GetLeader()
	l := Leader{leader, s.service, s}
	if err != nil || len(batch) < actorapi.MinBatchPackPushes || l.Config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil {
		return
	}
	staged, err := l.service.extents.Bind(l.Leader).OpenStage(id)
	if err != nil {
		return
	}
	defer staged.Release()
	response, err := staged.BuildAndReplicate(l.Context, nil, func() (*actorapi.StageResponse, error) { return l.ingestBatch(staged, id, batch) })
	if err != nil {
		batchPackCounter.RecordResult(err)
		slog.Debug("cannot write a batch pack", "repository_id", id, "error", err)
		return
	}
	if len(response.IncludedPushes) == 0 {
		return
	}
	combined := &QueuedWrite{stage: staged}
	for _, index := range response.IncludedPushes {
		combined.included = append(combined.included, batch[index])
	}
	// An error that leaves the pushes undecided is that of a full queue, or a panic.
	if _, err := s.Writes.Submit(id, combined, s.RunBatch); status.GetCode(err) == status.OutcomeUnknown {
		for _, write := range combined.included {
			write.Response, write.Err, write.isDecided = nil, err, true
		}
	}
}

func (l Leader) ingestBatch(staged *extents.Stage, id model.RepoID, batch []*QueuedWrite) (*actorapi.StageResponse, error) {
	repository, err := l.Replica.GetLiveRepository(id)
	if err != nil {
		return nil, err
	}
	request := staged.NewRequest(repository)
	request.Repo = l.GetCurrentState(repository)
	for _, write := range batch {
		request.Batch = append(request.Batch, write.Mutation)
	}
	return kernel.RunOnWorker(l.Context, l.Leader, id, func() (*actorapi.StageResponse, error) {
		return worker.CallExclusive(l.Context, l.Config.Workers, id, actorapi.Ingest, request)
	})
}

// runBatchPack decides all or none of combined.included.
func (s *shardState) runBatchPack(id model.RepoID, combined *QueuedWrite) {
	err := s.decideWrites(combined.included, func(l Leader) error { return l.CommitBatch(id, combined.included, combined.stage) })
	batchPackCounter.RecordResult(err)
	// Any other error shows that no push was applied. In the write queue, it then fails only those that cause it.
	isFinal := err == nil || status.GetCode(err) == status.OutcomeUnknown
	for _, write := range combined.included {
		if write.isDecided = isFinal || write.isAnswered; !write.isDecided {
			write.Response, write.Err = nil, nil
		}
	}
}
