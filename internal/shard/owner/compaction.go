package owner

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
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

var errCollectionStarting = errors.New("a garbage collection is waiting for the running compactions")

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
		response, err := l.compactRepository(id, kind)
		for err == nil && response.IsPartial {
			response, err = l.compactRepository(id, kind)
		}
		if errors.Is(err, errCollectionStarting) {
			return nil, nil
		}
		compactionCounter.RecordResult(err)
		if err != nil && status.GetCode(err) != status.NotFound {
			slog.Warn("compaction failed", "repository_id", id, "kind", kind, "error", err)
		}
		return nil, err
	})
}

func (l leader) compactRepository(id model.RepoID, kind compactionKind) (*actorapi.StageResponse, error) {
	var minOrdinal *int64
	if running, found := l.shard.collections.Load(id); found {
		minOrdinal = running.(*runningCollection).minOrdinal.Load()
		if minOrdinal == nil {
			return nil, errCollectionStarting
		}
	}
	var maxBytes int64
	response, err := l.rewritePacks(id, kind == majorCompaction, nil, func(repository *model.Repository, request *actorapi.StageRequest) error {
		request.MinOrdinal, request.KeepsLineage, maxBytes = minOrdinal, l.isFlatteningRefused(repository), repository.MaxBytes
		if len(repository.State.Lineage.Ancestors) > actorapi.MaxAncestors {
			ctx, cancel := context.WithTimeout(l.ctx, retryInterval) // A fork may be waiting.
			defer cancel()
			ancestors, _ := l.describeAncestors(ctx, repository) // One that gives no answer counts as live.
			request.CollectsAncestors = ancestors.hasDeletedAncestor()
			l.setInheritedRetention(ctx, request, repository, ancestors, l.readExpiryTime())
		}
		return nil
	})
	if err == nil && response.FlatteningError != "" {
		l.service.refusedFlattenings.Add(id, maxBytes)
		return nil, errors.New(response.FlatteningError)
	}
	return response, err
}

// rewritePacks runs actorapi.Compact on the repository's current version, with the request that configure
// completes, and submits the result. The actor ignores a result whose input has been replaced.
// Unless requester is nil, the result is committed only if its token has not been revoked.
func (l leader) rewritePacks(id model.RepoID, isMajor bool, requester *shardapi.CollectCall, configure func(*model.Repository, *actorapi.StageRequest) error) (*actorapi.StageResponse, error) {
	waiting, err := l.replica.GetLiveRepository(id)
	if err != nil {
		return nil, err
	}
	permit, err := l.service.compactionSlots.Acquire(l.ctx, scheduler.Request{Key: new(waiting.GetActorState()).GetFamilyKey(), IsLong: isMajor})
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	if err := l.service.config.Disk.CheckFreeBytes(diskspace.MinForExtents); err != nil {
		return nil, err
	}
	s, err := l.openStage(id)
	if err != nil {
		return nil, err
	}
	defer s.release()
	response, err := s.buildAndReplicate(l.ctx, nil, func() (*actorapi.StageResponse, error) {
		repository, err := l.replica.GetLiveRepository(id)
		if err != nil {
			return nil, err
		}
		request := s.newRequest(repository)
		request.IsMajor = isMajor
		if err := configure(repository, request); err != nil {
			return nil, err
		}
		return callActor(l.ctx, l, id, actorapi.Compact, request)
	})
	if err != nil || len(response.PendingPack) == 0 {
		return response, err
	}
	_, err = l.shard.writes.submit(id, &queuedWrite{stage: s, requester: requester, removed: response, mergedRows: response.Rows, mutation: actorapi.Mutation{PendingPack: response.PendingPack}}, l.shard.runBatch)
	return response, err
}
