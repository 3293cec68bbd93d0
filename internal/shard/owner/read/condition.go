package read

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

func (l Leader) serveAdvertisement(ctx context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	condition := l.DelegateConfirmation(call.Options.ChecksCondition)
	response, err := l.advertiseRefs(ctx, call)
	if err != nil {
		return nil, l.ConfirmError(ctx, condition, err)
	}
	response.Metadata = l.buildMetadata(call.Options, condition)
	return response, nil
}

func (l Leader) serveFetch(ctx context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	condition := l.DelegateConfirmation(call.Options.ChecksCondition)
	response, err := l.planFetch(ctx, call)
	if err != nil {
		return nil, l.ConfirmError(ctx, condition, err)
	}
	response.Metadata = l.buildMetadata(call.Options, condition)
	return response, nil
}

func (l Leader) buildMetadata(options shardapi.ReadOptions, condition model.ReadCondition) model.ReadMetadata {
	metadata := model.ReadMetadata{Condition: condition}
	if options.LeaderCursor != 0 {
		metadata.Leaders = l.Group.ListLeaderChanges(options.LeaderCursor)
	}
	return metadata
}
