package gitservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/support/scheduler"
)

func TestAdmit_forksOfOneParentTakeSlotsSideBySide(t *testing.T) {
	service := &Service{Authority: auth.NewAuthority(nil), Admission: admission.NewController(t.TempDir())}
	synctest.Test(t, func(t *testing.T) {
		const forkCount = 4
		slots := scheduler.NewQueue(scheduler.Config{Name: "initial", Capacity: forkCount, MaxWaiting: scheduler.Unlimited})
		service.Admission.Initial = slots
		blocker := slots.TryAcquire(scheduler.Request{Key: scheduler.NewKey("team/blocker"), Size: forkCount})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var admittedCount atomic.Int64
		for range forkCount {
			call := new(Call)
			require.NoError(t, service.Authorize(ctx, Request{Class: ForkWork, Token: auth.DeriveAdminToken(nil), Permission: auth.Fork, Subject: "team/base"}, call))
			go func() {
				if call.Admit(ctx, Load{HasCapacity: true}) == nil {
					admittedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		for index := range forkCount {
			go slots.Acquire(ctx, scheduler.Request{Key: scheduler.NewKey(fmt.Sprint("team/later-", index))}) //nolint:errcheck // Only its turn matters.
		}
		synctest.Wait()
		blocker.Release()
		synctest.Wait()
		require.EqualValues(t, forkCount, admittedCount.Load())
	})
}
