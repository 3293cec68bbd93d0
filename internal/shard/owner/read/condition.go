package read

import (
	"context"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

func (l Leader) serveAdvertisement(ctx context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	condition := l.DelegateConfirmation(call.ChecksCondition)
	response, err := l.advertiseRefs(ctx, call)
	if err != nil {
		return nil, l.ConfirmError(ctx, condition, err)
	}
	response.Condition = condition
	return response, nil
}

func (l Leader) serveFetch(ctx context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	condition := l.DelegateConfirmation(call.ChecksCondition)
	response, err := l.planFetch(ctx, call)
	if err != nil {
		return nil, l.ConfirmError(ctx, condition, err)
	}
	response.Condition = condition
	return response, nil
}
