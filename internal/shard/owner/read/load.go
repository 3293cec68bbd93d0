package read

import (
	"context"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// admitCommand decides on the first call of a Git command, which is the only one that load refuses.
// It returns an advertisement without refs.
func admitCommand(repository *model.Repository) (*shardapi.AdvertiseResponse, error) {
	key := kernel.GetAccountKey(repository)
	if !limiter.Get().AdmitAtOwner(key) {
		return nil, limiter.ErrOverloaded
	}
	return &shardapi.AdvertiseResponse{
		Advertisement: shardapi.Advertisement{Format: repository.State.Format, AdoptsFormat: repository.State.Adoptions.Has(model.AdoptsFormat)},
		Family:        key.Family, IsElastic: !limiter.Get().IsInteractive(key),
	}, nil
}

// fetchFromActor charges the bytes of a fetch, and returns when the gateway may begin to send the pack.
func (l Leader) fetchFromActor(ctx context.Context, request *actorapi.FetchRequest) (*actorapi.FetchResponse, error) {
	response, err := kernel.CallActor(ctx, l.Leader, request.Repo.ID, actorapi.Fetch, request)
	if err != nil {
		return nil, err
	}
	key := request.Repo.GetFamilyKey()
	limiter.Get().ChargeWork(key, limiter.EstimateMessageCost(len(request.Body)+response.Msgsize()))
	if response.Plan == nil {
		return response, nil
	}
	var packBytes int64
	for index := range response.Plan.Segments {
		packBytes += response.Plan.Segments[index].Length
	}
	if cost := limiter.EstimatePrepaidCost(packBytes); !limiter.IsWithinQuantum(cost) {
		err = limiter.Get().AdmitRequest(ctx, key, cost)
	}
	return response, err
}
