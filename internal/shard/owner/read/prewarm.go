package read

import (
	"context"

	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/worker/actorapi"
)

// prewarmFetch plans a fetch only for the derived packs that this leaves in the caches. No client receives
// the pack, so it records no cloned tip and charges no bytes.
func (l Leader) prewarmFetch(ctx context.Context, request *actorapi.FetchRequest) (*actorapi.FetchResponse, error) {
	response, err := kernel.CallActor(ctx, l.Leader, request.Repo.ID, actorapi.Fetch, request)
	if err != nil {
		return nil, err
	}
	return &actorapi.FetchResponse{Prefix: response.Prefix}, nil
}
