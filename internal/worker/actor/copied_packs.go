package actor

import (
	"context"
	"runtime"

	"gitfleet/internal/worker/actorapi"
)

// MeasureCopiedPacks implements actorapi.MeasureCopiedPacks.
func (h *Host) MeasureCopiedPacks(ctx context.Context, request *actorapi.StageRequest) (*actorapi.CopiedPacksResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(committed)
	response := new(actorapi.CopiedPacksResponse)
	for _, copied := range committed.own.Packs[:committed.own.SearchPack(0)] {
		response.CopiedBytes += copied.GetSize()
	}
	for _, inherited := range committed.inherited.packs {
		response.InheritedBytes += inherited.Index.GetPackSize()
	}
	return response, nil
}
