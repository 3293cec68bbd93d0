package push

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// recordRaceOutcome tells package racequeue how a push was decided.
func (l Leader) recordRaceOutcome(request *shardapi.PushRequest, response *shardapi.WriteResponse) {
	var result model.PushResult
	if len(response.Result) > 0 {
		if _, err := result.UnmarshalMsg(response.Result); err != nil || result.UnpackError != "" {
			return
		}
	}
	l.service.read.Races.RecordPush(request.Target.Name, request.Target.TokenID, request.FollowsAdvertisement, request.Updates, result.Rejections)
}
