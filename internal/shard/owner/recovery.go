package owner

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// After a forced recovery the leader restores what other shards rely on, in the phases of
// catalog.RecoveryPhase. A new leader repeats the current phase. See journal/design/forced-recovery.md.

const (
	revocationPageSize   = 256
	recoveryPollInterval = 100 * time.Millisecond
	// restoredRevocationLifetime exceeds that of any token, also on a node whose clock is behind.
	restoredRevocationLifetime = model.MaxTokenLifetime + 24*time.Hour
)

// errRevocationsComplete ends the copy from the other shards.
var errRevocationsComplete = errors.New("a shard has supplied every revocation")

// enterEpoch returns once the catalog is in the epoch of the leader's term. It precedes every
// other command and read of that term.
func (l leader) enterEpoch() error {
	if l.hasEnteredEpoch() {
		return nil
	}
	epoch := model.GetRecoveryEpoch(l.term)
	recovery, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetPinRebuild)
	if err == nil && recovery.Epoch < epoch {
		_, err = l.propose(&catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: epoch}})
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "begin recovery epoch %d of shard %d: %v", epoch, l.shard.id, err)
	}
	l.shard.enteredTerm.Store(l.term)
	l.shard.recoverySignal.Notify()
	return nil
}

func (l leader) hasEnteredEpoch() bool {
	return model.GetRecoveryEpoch(l.term) == 0 || l.shard.enteredTerm.Load() == l.term
}

func (s *shard) runPinRebuild() {
	s.runLeaderLoop("recovery", s.recoverySignal, func(l leader) (time.Duration, error) {
		recovery, err := replica.QueryCatalog(s.replica, (*catalog.Catalog).GetPinRebuild)
		if err != nil {
			return 0, err
		}
		switch recovery.Phase {
		case catalog.RestoringRevocations:
			if err = l.service.router.CallEachShard(l.ctx, l.copyRevocations); errors.Is(err, errRevocationsComplete) {
				err = nil
			}
		case catalog.RestoredRevocations:
		case catalog.RebuildingPins:
			err = l.service.router.CallEachShard(l.ctx, l.requestPinClaims)
		case catalog.AwaitingShards:
			err = l.service.router.CallEachShard(l.ctx, l.awaitPinClaims)
		case catalog.ReleasingPins:
			err = l.reconcileAllPins()
		case catalog.Recovered:
			return l.searchLostExtents()
		}
		if recovery.Phase++; err == nil {
			_, err = l.propose(&catalog.Command{PinRebuild: &recovery})
		}
		if err == nil && recovery.Phase == catalog.Recovered {
			slog.Info("restored pins and revocations after a forced recovery", "shard", l.shard.id)
		}
		return maintenanceDelay, err
	})
}

// repeatUntilComplete calls step until it reports completion, and keeps its progress for as long
// as another shard is unavailable. It fails only when ctx or the leader's term ends.
func (l leader) repeatUntilComplete(ctx context.Context, step func() (isComplete bool, err error)) error {
	backoff := replica.TaskBackoff
	for ctx.Err() == nil {
		if l.hasTermEnded() {
			return status.Errorf(status.NotLeader, "term %d of shard %d has ended", l.term, l.shard.id)
		}
		isComplete, err := step()
		if err == nil && isComplete {
			return nil
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("a recovered shard is waiting for another shard", "shard", l.shard.id, "error", err)
			backoff.Wait(ctx)
		}
	}
	return ctx.Err()
}

// copyRevocations adds the namespace revocations of source. Every shard stores an acknowledged
// one, so a single source suffices unless it is being restored itself.
func (l leader) copyRevocations(ctx context.Context, source model.ShardID) error {
	call, hasAll := &revocationsCall{Shard: source}, true
	err := l.repeatUntilComplete(ctx, func() (bool, error) {
		page, err := router.Call(ctx, l.service.router, listRevocationsMethod, call)
		if err == nil {
			err = l.restoreRevocations(page.Tokens)
		}
		if err != nil {
			return false, err
		}
		if hasAll = hasAll && page.Recovery.Phase > catalog.RestoringRevocations; len(page.Tokens) < revocationPageSize {
			return true, nil
		}
		call.After = page.Tokens[len(page.Tokens)-1]
		return false, nil
	})
	if err == nil && hasAll {
		return errRevocationsComplete
	}
	return err
}

func (l leader) restoreRevocations(tokens []model.TokenID) error {
	now, err := l.readClock()
	if err != nil {
		return err
	}
	expiresAt := now.Latest + restoredRevocationLifetime.Milliseconds()
	var group errgroup.Group
	for _, token := range tokens {
		group.Go(func() error {
			isRevoked, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) bool { return c.IsRevoked(token) })
			if err == nil && !isRevoked {
				_, err = l.propose(&catalog.Command{Revoke: &catalog.Revocation{Token: token, ExpiresAt: expiresAt}})
			}
			return err
		})
	}
	return group.Wait()
}

func (l leader) listRevocations(ctx context.Context, call *revocationsCall) (*revocationsResponse, error) {
	response := new(revocationsResponse)
	return response, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		response.Recovery, response.Tokens = c.GetPinRebuild(), c.ListNamespaceRevocations(call.After, revocationPageSize)
		return nil
	})
}

// requestPinClaims has forkShard claim the pins that this shard's recovery may have affected.
func (l leader) requestPinClaims(ctx context.Context, forkShard model.ShardID) error {
	call := &claimPinsCall{Shard: forkShard, Recovered: l.shard.id}
	return l.repeatUntilComplete(ctx, func() (bool, error) {
		page, err := router.Call(ctx, l.service.router, claimPinsMethod, call)
		if err != nil {
			return false, err
		}
		if !page.IsComplete && page.Last == call.After {
			wait.Sleep(ctx, recoveryPollInterval)
		}
		call.After = page.Last
		return page.IsComplete, nil
	})
}

// awaitPinClaims returns once other, if it was recovered too, has had its pins claimed.
func (l leader) awaitPinClaims(ctx context.Context, other model.ShardID) error {
	return l.repeatUntilComplete(ctx, func() (bool, error) {
		recovery, err := router.Call(ctx, l.service.router, getRecoveryMethod, &shardCall{Shard: other})
		if err != nil || recovery.Phase > catalog.RebuildingPins {
			return true, err
		}
		wait.Sleep(ctx, recoveryPollInterval)
		return false, nil
	})
}

func (l leader) getRecovery(ctx context.Context, _ *shardCall) (*catalog.PinRebuild, error) {
	recovery := new(catalog.PinRebuild)
	return recovery, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		*recovery = c.GetPinRebuild()
		return nil
	})
}

func (l leader) reconcileAllPins() error {
	var cursor catalog.PinKey
	return l.repeatUntilComplete(l.ctx, func() (bool, error) {
		next := cursor
		err := l.reconcilePins(&next)
		if err == nil {
			cursor = next
		}
		return next == catalog.PinKey{}, err
	})
}
