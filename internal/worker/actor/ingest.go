package actor

import (
	"context"
	"errors"
	"io"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// The ordinals of a stage's extents, which are below model.StageExtentCount.
const (
	pushedPackOrdinal = iota
	indexOrdinal
	mergedPackOrdinal
	// sourceIndexOrdinal holds the index of the pushed pack if indexOrdinal may be needed for a reduced pack.
	sourceIndexOrdinal
)

// Ingest implements actorapi.Ingest.
func (h *Host) Ingest(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	if err := h.requireExclusive("large push"); err != nil {
		return nil, err
	}
	if len(request.Batch) > 0 {
		return h.ingestBatch(ctx, request)
	}
	pushed, err := h.indexLargePack(ctx, request)
	switch {
	case errors.Is(err, pack.ErrMissingObject):
		// The report depends on Mutation.FromShallow, which only Prepare receives.
		return newStageResponse(newRejectedPack(err)), nil
	case errors.Is(err, pack.ErrInvalid):
		return &actorapi.StageResponse{UnpackError: err.Error()}, nil
	case err != nil:
		return nil, err
	}
	work := &pendingPack{Pack: pushed, CollectedSeq: request.Repo.Collected.End}
	if request.Merge != nil {
		if err := h.extents.WaitForInstallation(ctx, pushed.DataExtent); err != nil {
			return nil, err
		}
		if err := h.reduceSourcePack(ctx, request, work); err != nil {
			return nil, err
		}
	}
	return newStageResponse(work), nil
}

func newStageResponse(work *pendingPack) *actorapi.StageResponse {
	response := &actorapi.StageResponse{PendingPack: layer.Encode(work)}
	for _, staged := range [...]*layer.Pack{work.Pack, work.ReducedPack} {
		if staged != nil {
			response.Extents = append(response.Extents, staged.ListFiles()...)
		}
	}
	return response
}

func (h *Host) indexLargePack(ctx context.Context, request *actorapi.StageRequest) (*layer.Pack, error) {
	view, err := h.OpenView(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	packID := request.Stage.NewExtentID(pushedPackOrdinal)
	file, err := h.extents.Follow(ctx, packID)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The indexer reports a pack over the limit; this reader only counts.
	const readLimit = 2 * pack.MaxPackBytes
	stream := &io.LimitedReader{R: file, N: readLimit}
	indexID := request.Stage.NewExtentID(indexOrdinal)
	if request.Merge != nil {
		indexID = request.Stage.NewExtentID(sourceIndexOrdinal)
	}
	index := h.newPartWriter(ctx, indexID, maxFileIndexBytes)
	defer index.abort()
	err = ingest.IndexLargePack(ctx, view.Store, stream, file, index, request.AdmittedObjects...)
	if failpoint.WaitIfHeld(failpoint.Indexing); err != nil {
		return nil, err
	}
	pushed := &layer.Pack{DataExtent: &model.Extent{ID: packID, Size: readLimit - stream.N}}
	pushed.Index, pushed.IndexExtent, err = index.commit(maxFileIndexBytes)
	return pushed, err
}
