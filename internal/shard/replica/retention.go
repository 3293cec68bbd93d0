package replica

import (
	"context"
	"log/slog"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const pinPageSize = 1024

// ListPinnedSeqs returns at least the seqs of a repository that stay pinned during the call. A new
// pin is at the newest seq, which a database keeps anyway.
func (r *Replica) ListPinnedSeqs(id model.RepoID) (seqs []uint64, err error) {
	for firstSeq := uint64(0); ; firstSeq = seqs[len(seqs)-1] + 1 {
		page, err := QueryCatalog(r, func(c *catalog.Catalog) []uint64 { return c.ListPinnedSeqs(id, firstSeq, pinPageSize) })
		if seqs = append(seqs, page...); len(page) < pinPageSize {
			return seqs, err
		}
	}
}

// setRetention completes request with what the database has to keep.
func (r *Replica) setRetention(request *actorapi.CheckpointRequest) (err error) {
	request.ClusterVersion = r.config.Directory.GetClusterVersion()
	if request.PinnedSeqs, err = r.ListPinnedSeqs(request.Repo); err != nil {
		return err
	}
	return r.ViewCatalog(func(c *catalog.Catalog) error {
		if repository := c.GetRepository(request.Repo); repository != nil {
			request.Collected, request.GarbageMark, request.SizeBytes = repository.State.Collected, repository.GarbageMark, repository.SizeBytes
		}
		return nil
	})
}

// updateTables has a worker move the journal and the effects of request into the tables. The caller locks the database.
func (r *Replica) updateTables(ctx context.Context, request *actorapi.CheckpointRequest) error {
	r.retainExportedDatabase(request.Repo)
	err := r.setRetention(request)
	if err == nil {
		repodb.PrefetchForCheckpoint(ctx, r.config.DataDirectory, request.Repo)
		_, err = worker.Call(ctx, r.config.Workers, request.Repo, actorapi.Checkpoint, request)
	}
	return err
}

// shrinkDatabase prunes a database that has reached stored.Seq if enough of its versions have lost their
// pins, or if it holds collected objects. It logs a failure and returns false.
func (r *Replica) shrinkDatabase(ctx context.Context, stored model.LayerID) bool {
	defer r.lockDatabase(stored.Repo).Unlock()
	request := &actorapi.CheckpointRequest{Repo: stored.Repo, FirstSeq: stored.Seq + 1}
	err := r.setRetention(request)
	isDue := false
	if err == nil {
		isDue, err = repodb.NeedsPruning(r.config.DataDirectory, request)
	}
	if isDue && err == nil {
		err = r.updateTables(ctx, request)
	}
	if ctx.Err() != nil {
		return false
	}
	if taskCounter.RecordResult(err, "database_pruning"); err != nil {
		slog.Warn("cannot remove the unpinned versions of a database", "repository_id", stored.Repo, "error", err)
	}
	return err == nil
}

// checkPinnedVersions fails with status.Corrupt if the database lacks a pinned version.
func (r *Replica) checkPinnedVersions(id model.RepoID) error {
	logged, err := r.getLoggedEffects(id)
	if err != nil || logged.FirstSeq == 1 {
		return err
	}
	seqs, err := r.ListPinnedSeqs(id)
	if err != nil {
		return err
	}
	return repodb.CheckVersions(r.config.DataDirectory, model.LayerID{Repo: id}, seqs)
}
