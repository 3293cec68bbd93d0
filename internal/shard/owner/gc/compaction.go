package gc

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/metrics"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// compactionKind separates the compactions of one repository that may run concurrently.
type compactionKind string

const (
	// MinorCompaction flattens a repository or merges its newest packs.
	MinorCompaction compactionKind = "minor"
	majorCompaction compactionKind = "major"
)

var errCollectionStarting = errors.New("a garbage collection is waiting for the running compactions")

func (l Leader) StartDueCompactions(id model.RepoID, prepared *actorapi.PrepareResponse) {
	minFreeBytes := int64(diskspace.MinForTemporaryFiles)
	if prepared.Backlogged {
		minFreeBytes = diskspace.MinForHousekeeping
	}
	if prepared.NeedsMinorCompaction {
		l.startCompactionWithWatermark(id, MinorCompaction, minFreeBytes)
	}
	if prepared.NeedsMajorCompaction {
		l.startCompactionWithWatermark(id, majorCompaction, minFreeBytes)
	}
}

// StartCompaction compacts a repository, unless a compaction of that kind is already running.
// The returned channel reports the end.
func (l Leader) StartCompaction(id model.RepoID, kind compactionKind) <-chan singleflight.Result {
	return l.startCompactionWithWatermark(id, kind, diskspace.MinForTemporaryFiles)
}

func (l Leader) startCompactionWithWatermark(id model.RepoID, kind compactionKind, minFreeBytes int64) <-chan singleflight.Result {
	return l.State.compactions.DoChan(string(id[:])+string(kind), func() (any, error) {
		response, err := l.compactRepository(id, kind, minFreeBytes)
		for err == nil && response.IsPartial {
			response, err = l.compactRepository(id, kind, minFreeBytes)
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

func (l Leader) compactRepository(id model.RepoID, kind compactionKind, minFreeBytes int64) (*actorapi.StageResponse, error) {
	var minOrdinal *int64
	if running, found := l.State.Collections.Load(id); found {
		minOrdinal = running.(*RunningCollection).minOrdinal.Load()
		if minOrdinal == nil {
			return nil, errCollectionStarting
		}
	}
	var maxBytes int64
	response, err := l.rewritePacks(id, kind == majorCompaction, minFreeBytes, nil, func(repository *model.Repository, request *actorapi.StageRequest) error {
		request.MinOrdinal, request.KeepsLineage, maxBytes = minOrdinal, l.IsFlatteningRefused(repository), repository.MaxBytes
		if len(repository.State.Lineage.Ancestors) > actorapi.MaxAncestors {
			ctx, cancel := context.WithTimeout(l.Context, kernel.RetryInterval) // A fork may be waiting.
			defer cancel()
			ancestors, _ := l.service.fork.Bind(l.Leader).DescribeAncestors(ctx, repository) // One that gives no answer counts as live.
			request.CollectsAncestors = ancestors.HasDeletedAncestor()
			l.SetInheritedRetention(ctx, request, repository, ancestors, l.ReadExpiryTime())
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
// Unless requester is nil, the result is committed only if its token has not been revoked. It leaves minFreeBytes free on each replica.
func (l Leader) rewritePacks(id model.RepoID, isMajor bool, minFreeBytes int64, requester *shardapi.CollectCall, configure func(*model.Repository, *actorapi.StageRequest) error) (*actorapi.StageResponse, error) {
	waiting, err := l.Replica.GetLiveRepository(id)
	if err != nil {
		return nil, err
	}
	permit, err := l.service.compactionSlots.Acquire(l.Context, scheduler.Request{Key: new(waiting.GetActorState()).GetFamilyKey(), IsLong: isMajor})
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	if err := l.Config.Disk.Reserve(0, minFreeBytes); err != nil {
		return nil, err
	}
	s, err := l.service.extents.Bind(l.Leader).OpenStage(id)
	if err != nil {
		return nil, err
	}
	defer s.Release()
	s.MinFreeBytes = minFreeBytes
	response, err := s.BuildAndReplicate(l.Context, nil, func() (*actorapi.StageResponse, error) {
		repository, err := l.Replica.GetLiveRepository(id)
		if err != nil {
			return nil, err
		}
		request := s.NewRequest(repository)
		request.IsMajor = isMajor
		if err := configure(repository, request); err != nil {
			return nil, err
		}
		return kernel.CallActor(l.Context, l.Leader, id, actorapi.Compact, request)
	})
	if err != nil || len(response.PendingPack) == 0 {
		return response, err
	}
	err = l.service.CommitRewrite(l.Leader, id, Rewrite{Stage: s, Requester: requester, Response: response})
	return response, err
}

// chooseCollectionWatermark lets a collection, which can free space, use the reserve of a disk that is full already.
func (l Leader) chooseCollectionWatermark() int64 {
	if l.Config.Disk.CheckFreeBytes(diskspace.MinForTemporaryFiles) != nil {
		return diskspace.MinForHousekeeping
	}
	return diskspace.MinForTemporaryFiles
}

var compactionCounter = metrics.NewResultCounter("gitfleet_shard_compactions_total", "Compactions of repositories that this node owns.")
