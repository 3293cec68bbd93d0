package fork

import (
	"context"
	"errors"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// sendCharge counts fork against the max_forks of its token, or refunds that. It may be repeated.
func (l Leader) sendCharge(ctx context.Context, fork *model.Repository, isRefund bool) error {
	if fork.ForkCharge == nil {
		return nil
	}
	call := &ChargeCall{Command: catalog.ChargeFork{Fork: fork.State.ID, Charge: *fork.ForkCharge}}
	call.Command.Charge.IsCancelled = isRefund
	_, err := router.Call(ctx, l.Router, ChargeMethod, call)
	if !isRefund {
		failpoint.WaitIfHeld(failpoint.ForkCharged)
	}
	return err
}

// chargeFork counts no new fork until the existing ones have restored the counts that a forced recovery may have dropped.
func (l Leader) chargeFork(_ context.Context, call *ChargeCall) (*actorapi.Empty, error) {
	if recovery, _ := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetPinRebuild); recovery.MayLackPins() && !call.Command.Charge.IsCancelled {
		return nil, status.Errorf(status.Unavailable, "shard %d is restoring the counts of max_forks after a forced recovery", l.ShardID)
	}
	_, err := l.Propose(&catalog.Command{ChargeFork: &call.Command})
	return nil, err
}

// restoreCharge succeeds if the catalog refuses the charge, as it does at the limit, because no repetition would change that.
func (l Leader) restoreCharge(_ context.Context, call *ChargeCall) (*actorapi.Empty, error) {
	if outcome, err := l.Propose(&catalog.Command{ChargeFork: &call.Command}); outcome.Err == nil {
		return nil, err
	}
	return nil, nil
}

// abortFork frees the name of a pending fork only after its refund, so a repeated request is never counted twice.
func (l Leader) abortFork(fork *model.Repository) error {
	id := fork.State.ID
	if fork.ForkCharge != nil {
		_, err := l.Propose(&catalog.Command{CancelFork: &id})
		if errors.Is(err, catalog.ErrForkNotPending) {
			return nil
		} else if err != nil {
			return err
		}
		if err := l.sendCharge(l.Context, fork, true); err != nil {
			return err
		}
	}
	_, err := l.Propose(&catalog.Command{AbortFork: &id})
	return err
}
