package router

import (
	"context"
	"math/rand/v2"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const (
	// tokenCheckInterval is the time after which CheckToken asks twice as many shards.
	tokenCheckInterval = 100 * time.Millisecond
	maxTokenCheckCount = 64
)

// CheckToken implements shardapi.Backend. A revocation is acknowledged after every shard has stored it, so the
// first answer decides. The status of a cluster is needed most while shards are unavailable.
func (r *Router) CheckToken(ctx context.Context, token model.TokenID) (err error) {
	shardCount := r.directory.GetShardCount()
	if shardCount == 0 {
		return errNoPlacementMap
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	firstIndex, maxCount := rand.IntN(shardCount), min(shardCount, maxTokenCheckCount)
	results := make(chan error, maxCount)
	for startedCount, failedCount := 0, 0; failedCount < maxCount; {
		for end := min(2*startedCount+1, maxCount); startedCount < end; startedCount++ {
			call := &shardapi.CheckTokenCall{Shard: model.ShardID((firstIndex+startedCount)%shardCount + 1), Token: token}
			go func() {
				_, err := Call(ctx, r, shardapi.CheckToken, call)
				results <- err
			}()
		}
		select {
		case <-ticker.C:
		case err = <-results:
			if failedCount++; err == nil || status.GetCode(err) == status.Unauthenticated {
				return err
			}
		}
	}
	return status.Errorf(status.Unavailable, "no shard can tell whether token %s was revoked; use the admin token: %v", token, err)
}

// RecordPushGrants implements shardapi.Backend.
func (r *Router) RecordPushGrants(ctx context.Context, call *shardapi.PushGrantsCall) error {
	_, err := CallRepeatableWrite(ctx, r, shardapi.RecordPushGrants, call)
	return err
}
