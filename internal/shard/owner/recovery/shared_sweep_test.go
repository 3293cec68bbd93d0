package recovery

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestSharedSweep_givesEachShardASweepThatBeganAfterItJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type outcome struct {
			startTime time.Time
			call      *ClaimPinsCall
		}
		sweeps, sweepCount := newSharedSweep[outcome](), 0
		var callers sync.WaitGroup
		for shard := model.ShardID(1); shard <= 100; shard++ {
			callers.Go(func() {
				time.Sleep(time.Duration(shard) * time.Second)
				joinTime := time.Now()
				result, err := sweeps.join(t.Context(), shard, func(shards []model.ShardID) (outcome, error) {
					defer time.Sleep(time.Minute)
					sweepCount++
					return outcome{time.Now(), newClaimPinsCall(shards)}, nil
				})
				assert.NoError(t, err)
				assert.False(t, result.startTime.Before(joinTime), "shard %d", shard)
				assert.True(t, result.call.includesRecovered(shard), "shard %d", shard)
				assert.False(t, result.call.includesRecovered(shard+100), "shard %d", shard)
			})
		}
		callers.Wait()
		require.Equal(t, 3, sweepCount)
	})
}

func TestSharedSweep_failsAllCallersOfASweepThatDidNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sweeps, failure := newSharedSweep[bool](), errors.New("injected")
		run := func([]model.ShardID) (bool, error) {
			time.Sleep(time.Minute)
			return false, failure
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		errs := make(chan error, 3)
		for _, ctx := range []context.Context{t.Context(), ctx, t.Context()} {
			go func() {
				_, err := sweeps.join(ctx, 1, run)
				errs <- err
			}()
			synctest.Wait()
		}
		for _, expected := range []error{context.DeadlineExceeded, context.DeadlineExceeded, failure} {
			require.ErrorIs(t, <-errs, expected)
		}
	})
}
