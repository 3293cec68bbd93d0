package budget

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/scheduler"
)

func TestSumBudgets_isBelowWorkerLimit(t *testing.T) {
	require.Less(t, SumBudgets(), int64(WorkerBytes))
}

func TestHeapBudget_leavesQuarterOfHeap(t *testing.T) {
	for _, heapBytes := range []int64{256 << 20, 1 << 30, fullHeapBytes, math.MaxInt64} {
		require.LessOrEqual(t, heapBudgetSum.scale(heapBytes), heapBytes/4*3)
	}
	require.Equal(t, int64(RefCache), RefCache.scale(math.MaxInt64))
}

func TestAccount_Charge_leavesRoomForShortCalls(t *testing.T) {
	pool := NewPool(func(int) {})
	require.ErrorIs(t, pool.OpenAccount(t.Context()).Charge(LongCallsBytes+1), ErrOverLimit)
	require.NoError(t, pool.OpenAccount(t.Context()).Charge(LongCallsBytes))
	refused := pool.OpenAccount(t.Context())
	require.ErrorIs(t, refused.Charge(shortCallBytes+1), errExhausted)
	require.ErrorIs(t, refused.Charge(1), errExhausted)
	require.ErrorIs(t, refused.Close(), errExhausted)

	ctx, cancel := context.WithCancel(pool.OpenAccount(t.Context()))
	defer cancel()
	require.True(t, FromContext(ctx).IsLimited())
	require.NoError(t, FromContext(ctx).Charge(shortCallBytes))
}

func TestAccount_Spend_asksBeforeCallBecomesCostly(t *testing.T) {
	threadCount := 0
	pool := NewPool(func(delta int) { threadCount += delta })
	pool.AdmitCostlyCall = func(*Account) error { return errExhausted }
	refused, anonymous := pool.OpenAccount(t.Context()), pool.OpenAccount(t.Context())
	refused.Key = scheduler.NewKey("a/b")
	require.NoError(t, refused.Spend(cheapWorkBytes))
	require.Equal(t, errExhausted, refused.Spend(1))
	require.NoError(t, anonymous.Spend(shortCallBytes+1))
	require.Equal(t, 1, threadCount)
	require.Equal(t, errExhausted, refused.Close())
	large := pool.OpenAccount(t.Context())
	large.Key = refused.Key
	require.Equal(t, ErrOverLimit, large.Charge(LongCallsBytes+1))
	require.NoError(t, anonymous.Close())
	require.Zero(t, threadCount)
}

func TestPool_neverExceedsBudgets(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		threadCount := 0
		pool := NewPool(func(delta int) { threadCount += delta })
		var accounts []*Account
		charged := map[*Account]int64{}
		for range rapid.IntRange(0, 200).Draw(t, "stepCount") {
			index := rapid.IntRange(0, len(accounts)).Draw(t, "index")
			if index == len(accounts) {
				accounts = append(accounts, pool.OpenAccount(t.Context()))
			}
			account, size := accounts[index], int64(1)<<rapid.IntRange(16, 23).Draw(t, "shift")
			switch rapid.SampledFrom([]string{"charge", "charge", "refund", "spend", "close"}).Draw(t, "operation") {
			case "charge":
				if account.Charge(size) == nil {
					charged[account] += size
				}
			case "refund":
				size = min(size, charged[account])
				account.Uncharge(size)
				charged[account] -= size
			case "spend":
				_ = account.Spend(size)
			case "close":
				_ = account.Close()
				require.NoError(t, account.Charge(size))
				accounts = slices.Delete(accounts, index, index+1)
			}
			var totalBytes int64
			for _, open := range accounts {
				totalBytes += charged[open]
			}
			require.LessOrEqual(t, totalBytes, int64(ShortCallsBytes+LongCallsBytes))
			require.LessOrEqual(t, threadCount, maxLongCalls)
		}
		for _, open := range accounts {
			_ = open.Close()
		}
		require.Equal(t, []int64{0, 0, 0, 0}, []int64{pool.shortBytes, pool.longBytes, int64(pool.longCallCount), int64(threadCount)})
	})
}

func TestAccount_Spend_asksAgainWheneverWorkDoubles(t *testing.T) {
	pool := NewPool(func(int) {})
	var processCPUTime time.Duration
	var costs []time.Duration
	pool.AdmitCostlyCall = func(account *Account) error {
		costs = append(costs, account.TakeCost(processCPUTime)/time.Millisecond)
		if len(costs) == 4 {
			return errExhausted
		}
		return nil
	}
	account := pool.OpenAccount(t.Context())
	account.Key = scheduler.NewKey("a/b")
	for account.Spend(cheapWorkBytes) == nil {
		processCPUTime += time.Millisecond
	}
	require.Equal(t, []time.Duration{1, 2, 4, 8}, costs)
	require.Equal(t, account.EstimateMaxCost()-processCPUTime, account.TakeCost(time.Hour), "the time of other calls")
	require.Equal(t, errExhausted, account.Close())
}
