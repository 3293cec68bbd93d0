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
)

// Ingest implements actorapi.Ingest.
func (h *Host) Ingest(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	if err := h.requireExclusive("large push"); err != nil {
		return nil, err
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
	return newStageResponse(&pendingPack{Pack: pushed, CollectedSeq: request.Repo.Collected.End}), nil
}

func newStageResponse(work *pendingPack) *actorapi.StageResponse {
	response := &actorapi.StageResponse{PendingPack: layer.Encode(work)}
	if work.Pack != nil {
		response.Extents = work.Pack.ListFiles()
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
	index := h.newPartWriter(ctx, request.Stage.NewExtentID(indexOrdinal), maxFileIndexBytes)
	defer index.abort()
	err = ingest.IndexLargePack(ctx, view.Store, stream, file, index, request.AdmittedObjects...)
	if failpoint.WaitIfHeld(failpoint.Indexing); err != nil {
		return nil, err
	}
	pushed := &layer.Pack{DataExtent: &model.Extent{ID: packID, Size: readLimit - stream.N}}
	pushed.Index, pushed.IndexExtent, err = index.commit(maxFileIndexBytes)
	return pushed, err
}
