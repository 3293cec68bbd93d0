package actor

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// A batch pack has the objects of many small pushes. Ingest validates each push by itself on a committed version, so
// no push depends on another, and merges the packs of those that this version would accept. Prepare stores the result
// only if it accepts all of these pushes. See journal/design/batch-packs.md.

// maxBatchDepth bounds the work of loading the bases of the next push. No cache holds the objects of thousands of writers.
const maxBatchDepth = 8

// ingestBatch writes the batch pack of request.Batch.
func (h *Host) ingestBatch(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	h.AdvanceOvertakenState(ctx, &request.Repo)
	d, committed, err := h.beginBatch(ctx, &request.Repo, request.ClusterVersion)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(committed)
	defer d.histories.release()
	if request.Repo.Adoptions != 0 { // An earlier push of the batch could change how a later one is read.
		return &actorapi.StageResponse{}, nil
	}
	pushedPacks, err := d.validatePushes(ctx, request.Batch)
	if err != nil {
		return nil, err
	}
	var included []int
	for index, pushed := range pushedPacks {
		if pushed != nil {
			included = append(included, index)
		}
	}
	if len(included) < actorapi.MinBatchPackPushes {
		return &actorapi.StageResponse{}, nil
	}
	pushedPacks = slices.DeleteFunc(pushedPacks, func(pushed *odb.Pack) bool { return pushed == nil })
	merged, err := h.mergePushedPacks(ctx, request, committed, pushedPacks)
	if err != nil {
		return nil, err
	}
	response := newStageResponse(&pendingPack{Pack: merged, CollectedSeq: request.Repo.Collected.End, PushCount: len(included)})
	response.IncludedPushes = included
	return response, nil
}

// validatePushes returns the result of validatePush for each of mutations.
func (d *effectBuilder) validatePushes(ctx context.Context, mutations []actorapi.Mutation) ([]*odb.Pack, error) {
	pushedPacks := make([]*odb.Pack, len(mutations))
	var takenCount atomic.Int64
	threads, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		threads.Go(func() (err error) {
			defer panics.Recover(&err, status.Internal)
			base := *d
			base.store, base.mergesPacks = d.store.WithLookupCache(), true
			for index := int(takenCount.Add(1)) - 1; index < len(mutations) && err == nil; index = int(takenCount.Add(1)) - 1 {
				pushedPacks[index], err = base.validatePush(ctx, &mutations[index])
			}
			return err
		})
	}
	return pushedPacks, threads.Wait()
}

// validatePush decides mutation, which has no landing, on a copy of the empty builder d. It returns the
// pushed pack if every update is accepted and needs that pack, and otherwise nil.
func (d effectBuilder) validatePush(ctx context.Context, mutation *actorapi.Mutation) (*odb.Pack, error) {
	result, err := d.addPush(ctx, 0, mutation, nil)
	if err != nil || !isFullyAccepted(result) || len(d.effect.AddedPacks) == 0 {
		return nil, err
	}
	packs := d.store.ListPacks()
	return packs[len(packs)-1], nil
}

func isFullyAccepted(result model.PushResult) bool {
	return result.UnpackError == "" && len(result.Rejections) == 0
}

// mergePushedPacks returns one pack that can follow those of committed in place of pushedPacks.
func (h *Host) mergePushedPacks(ctx context.Context, request *actorapi.StageRequest, committed *version, pushedPacks []*odb.Pack) (*layer.Pack, error) {
	first := len(committed.store.ListPacks())
	end := first + len(pushedPacks)
	source, err := visibility.NewChecker(ctx, committed.getStore(ctx).WithLookupCache().WithPack(pushedPacks...)).PrepareMerge(first)
	if err != nil {
		return nil, err
	}
	limits := computeMergeLimits(request, 0)
	limits.MaxSmallObjectDepth = maxBatchDepth
	merged, err := h.writeMergedPack(ctx, request, model.MaxInlinePackBytes, func(data, index io.Writer) error {
		return repack.Merge(ctx, source, first, end, limits, data, index)
	})
	if err != nil {
		return nil, err
	}
	return merged, h.checkRewrite(ctx, committed, committed.inherited.lineage, first, merged, func(result *odb.Store) (bool, error) {
		h.objects.MoveObjects(pushedPacks, result.GetNewestIndex())
		return housekeeping.IsMergeComplete(ctx, source, first, end, result)
	})
}

// addBatchPack adds request.BatchPack to the empty builder d. It adds nothing unless request has all pushes
// of that pack, and no collection has followed their validation.
func (d *effectBuilder) addBatchPack(ctx context.Context, request *actorapi.PrepareRequest) (isAdded bool, err error) {
	var work pendingPack
	if err := layer.Decode(request.BatchPack, &work); err != nil {
		return false, err
	}
	if work.PushCount != len(request.Mutations) || work.CollectedSeq != d.state.Collected.End {
		return false, nil
	}
	opened, err := d.host.openPack(ctx, work.Pack)
	if err != nil {
		return false, err
	}
	d.store = d.store.WithPack(opened).WithLookupCache()
	d.addPack(work.Pack, d.nextOrdinal)
	d.nextOrdinal++
	return true, nil
}
