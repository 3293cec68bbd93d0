package read

import (
	"context"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// checkTurn precedes an authorized listing of refs, and fails with shardapi.ErrQueued if other writers are to read them first.
func (l Leader) checkTurn(target *shardapi.Target, isPush bool) error {
	if target.AcceptsWait && l.service.Races.MustWait(target.Name, target.TokenID, isPush) {
		return shardapi.ErrQueued
	}
	return nil
}

func (l Leader) waitForTurn(ctx context.Context, call *shardapi.TurnCall) (*actorapi.Empty, error) {
	l.service.Races.Wait(ctx, call.Name, call.TokenID, call.IsPush, call.Timeout)
	return &actorapi.Empty{}, nil
}
