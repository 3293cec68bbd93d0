package owner

import (
	"log/slog"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// compactionKind separates the compactions of one repository that may run concurrently.
type compactionKind string

const (
	// minorCompaction flattens a repository or merges its newest packs.
	minorCompaction compactionKind = "minor"
	majorCompaction compactionKind = "major"
)

func (l leader) startDueCompactions(id model.RepoID, prepared *actorapi.PrepareResponse) {
	if prepared.NeedsMinorCompaction {
		l.startCompaction(id, minorCompaction)
	}
	if prepared.NeedsMajorCompaction {
		l.startCompaction(id, majorCompaction)
	}
}

// startCompaction compacts a repository, unless a compaction of that kind is already running.
// The returned channel reports the end.
func (l leader) startCompaction(id model.RepoID, kind compactionKind) <-chan singleflight.Result {
	return l.shard.compactions.DoChan(string(id[:])+string(kind), func() (any, error) {
		err := l.compactRepository(id, kind)
		compactionCounter.RecordResult(err)
		if err != nil && status.GetCode(err) != status.NotFound {
			slog.Warn("compaction failed", "repository_id", id, "kind", kind, "error", err)
		}
		return nil, err
	})
}

func (l leader) compactRepository(id model.RepoID, kind compactionKind) error {
	waiting, err := l.replica.GetLiveRepository(id)
	if err != nil {
		return err
	}
	permit, err := l.service.compactionSlots.Acquire(l.ctx, scheduler.Request{Key: new(waiting.GetActorState()).GetFamilyKey(), IsLong: kind == majorCompaction})
	if err != nil {
		return err
	}
	defer permit.Release()
	if err := l.service.config.Disk.CheckFreeBytes(diskspace.MinForExtents); err != nil {
		return err
	}
	s, err := l.openStage(id)
	if err != nil {
		return err
	}
	defer s.release()
	response, err := s.buildAndReplicate(l.ctx, nil, func() (*actorapi.StageResponse, error) {
		repository, err := l.replica.GetLiveRepository(id)
		if err != nil {
			return nil, err
		}
		request := s.newRequest(repository)
		request.IsMajor = kind == majorCompaction
		return callActor(l.ctx, l, id, actorapi.Compact, request)
	})
	if err != nil || len(response.PendingPack) == 0 {
		return err
	}
	_, err = l.shard.writes.submit(id, &queuedWrite{stage: s, mergedRows: response.Rows, mutation: actorapi.Mutation{PendingPack: response.PendingPack}}, l.shard.runBatch)
	return err
}
