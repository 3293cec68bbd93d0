package actor

import (
	"context"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// A fork waits for the flattening of its parent, so that avoids the copy of a sealed layer. The older layers
// then stay too, and these limits bound their number and their memory. See journal/bugs/fork-waits-for-flattening.md.
const (
	maxSkippedAncestors     = 48
	maxSkippedAncestorBytes = 4 << 20
)

// CheckFlattening implements actorapi.CheckFlattening.
func (h *Host) CheckFlattening(ctx context.Context, request *actorapi.ListRefsRequest) (*actorapi.FlatteningResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	_, isDue := planFlattening(committed.inherited.layers)
	return &actorapi.FlatteningResponse{IsDue: isDue}, nil
}

// planFlattening returns how many of the oldest ancestors stay shared if a flattening is due.
func planFlattening(ancestors []*layer.Layer) (keptCount int, isDue bool) {
	if housekeeping.HasExcessRefs(ancestors) {
		return housekeeping.CountKeptAncestors(ancestors), true
	}
	skippedCount := countSkippedAncestors(ancestors)
	if !isLineageTooLong(ancestors) {
		return len(ancestors), false
	}
	return skippedCount + housekeeping.CountKeptAncestors(ancestors[skippedCount:]), true
}

func isLineageTooLong(ancestors []*layer.Layer) bool {
	return len(ancestors)-countSkippedAncestors(ancestors) > actorapi.MaxAncestors
}

// countSkippedAncestors returns the index of the layer that a flattening treats as the first: the newest
// sealed one within the limits that it would otherwise copy, or 0.
func countSkippedAncestors(ancestors []*layer.Layer) (skippedCount int) {
	firstCopied, size := housekeeping.CountKeptAncestors(ancestors), int64(0)
	for index := 1; index < len(ancestors) && index <= maxSkippedAncestors; index++ {
		ancestor := ancestors[index]
		size += estimateLayerSize(ancestor) + ancestor.OmittedRefBytes
		if size > maxSkippedAncestorBytes {
			break
		}
		if index >= firstCopied && housekeeping.IsSealed(ancestor) {
			skippedCount = index
		}
	}
	return skippedCount
}
