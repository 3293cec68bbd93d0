package recovery

import (
	"context"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
)

// hasRecoveredCharge reports whether a recovered shard counts record against a max_forks.
func hasRecoveredCharge(record *model.Repository, call *ClaimPinsCall) bool {
	return record.CountedCharge != nil && call.includesRecovered(record.CountedCharge.Limits[0].Token.Shard())
}

// resendForkCharges counts each of forks again whose charge the recovery has dropped. A shard counts a fork only once.
func (l Leader) resendForkCharges(ctx context.Context, call *ClaimPinsCall, forks []*model.Repository) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentIssuances)
	for _, record := range forks {
		if !hasRecoveredCharge(record, call) || record.CountedCharge.ExpiresAt < l.GetEarliestTime() {
			continue
		}
		calls.Go(func() error {
			charge := catalog.ChargeFork{Fork: record.State.ID, Charge: *record.CountedCharge}
			_, err := router.Call(ctx, l.Router, fork.RestoreChargeMethod, &fork.ChargeCall{Command: charge})
			return err
		})
	}
	return calls.Wait()
}
