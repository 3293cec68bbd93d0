package recovery

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// After a forced recovery the leader restores what other shards rely on, in the phases of
// catalog.RecoveryPhase. A new leader repeats the current phase. See journal/design/forced-recovery.md.

const (
	RevocationPageSize   = 256
	recoveryPollInterval = 100 * time.Millisecond
	// restoredRevocationLifetime exceeds that of any token, also on a node whose clock is behind.
	restoredRevocationLifetime = model.MaxTokenLifetime + 24*time.Hour
)

// errRevocationsComplete ends the copy from the other shards.
var errRevocationsComplete = errors.New("a shard has supplied every revocation")

func (s *Service) startPinRebuild(shard *kernel.Shard) {
	s.StartLeaderLoop(shard, "recovery", &shard.RecoverySignal, func(l Leader) (time.Duration, error) {
		recovery, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetPinRebuild)
		if err != nil {
			return 0, err
		}
		switch recovery.Phase {
		case catalog.RestoringRevocations:
			err = l.restoreAllRevocations()
		case catalog.RestoredRevocations:
		case catalog.RebuildingPins:
			err = l.requestAllPinClaims()
		case catalog.AwaitingShards:
			_, err = s.awaitSweep.join(l.Context, l.ShardID, func([]model.ShardID) (struct{}, error) {
				return struct{}{}, l.Router.CallEachShard(l.Context, l.awaitPinClaims)
			})
		case catalog.ReleasingPins:
			if err = l.revokeOrphanedTokens(); err == nil {
				err = l.reconcileAllPins()
			}
		case catalog.Recovered:
			return l.service.extents.Bind(l.Leader).SearchLostExtents()
		}
		if recovery.Phase++; err == nil {
			_, err = l.Propose(&catalog.Command{PinRebuild: &recovery})
		}
		if err == nil && recovery.Phase == catalog.Recovered {
			slog.Info("restored pins and revocations after a forced recovery", "shard", l.ShardID)
		}
		return kernel.MaintenanceDelay, err
	})
}

// RepeatUntilComplete calls step until it reports completion, and keeps its progress for as long
// as another shard is unavailable. It fails only when ctx or the leader's term ends.
func (l Leader) RepeatUntilComplete(ctx context.Context, step func() (isComplete bool, err error)) error {
	backoff := replica.TaskBackoff
	for ctx.Err() == nil {
		if l.HasTermEnded() {
			return status.Errorf(status.NotLeader, "term %d of shard %d has ended", l.Term, l.ShardID)
		}
		isComplete, err := step()
		if err == nil && isComplete {
			return nil
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("a recovered shard is waiting for another shard", "shard", l.ShardID, "error", err)
			backoff.Wait(ctx)
		}
	}
	return ctx.Err()
}

func (l Leader) restoreAllRevocations() error {
	tokens, err := l.service.revocationSweep.join(l.Context, l.ShardID, func([]model.ShardID) ([]model.TokenID, error) {
		var mutex sync.Mutex
		found := map[model.TokenID]struct{}{}
		err := l.Router.CallEachShard(l.Context, func(ctx context.Context, source model.ShardID) error {
			return l.CopyRevocations(ctx, source, func(page []model.TokenID) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, token := range page {
					found[token] = struct{}{}
				}
				return nil
			})
		})
		if errors.Is(err, errRevocationsComplete) {
			err = nil
		}
		return slices.Collect(maps.Keys(found)), err
	})
	for page := range slices.Chunk(tokens, RevocationPageSize) {
		if err == nil {
			err = l.RestoreRevocations(page)
		}
	}
	return err
}

// CopyRevocations passes the namespace revocations of source to store. Every shard stores an acknowledged
// one, so a single source suffices unless it is being restored itself.
func (l Leader) CopyRevocations(ctx context.Context, source model.ShardID, store func([]model.TokenID) error) error {
	call, hasAll := &RevocationsCall{Shard: source}, true
	err := l.RepeatUntilComplete(ctx, func() (bool, error) {
		page, err := router.Call(ctx, l.Router, ListRevocationsMethod, call)
		if err == nil {
			err = store(page.Tokens)
		}
		if err != nil {
			return false, err
		}
		if hasAll = hasAll && page.Recovery.Phase > catalog.RestoringRevocations; len(page.Tokens) < RevocationPageSize {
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

func (l Leader) RestoreRevocations(tokens []model.TokenID) error {
	now, err := l.ReadClock()
	if err != nil {
		return err
	}
	expiresAt := now.Latest + restoredRevocationLifetime.Milliseconds()
	var group errgroup.Group
	for _, token := range tokens {
		group.Go(func() error {
			isRevoked, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) bool { return c.IsRevoked(token) })
			if err == nil && !isRevoked {
				_, err = l.Propose(&catalog.Command{Revoke: &catalog.Revocation{Token: token, ExpiresAt: expiresAt}})
			}
			return err
		})
	}
	return group.Wait()
}

func (l Leader) listRevocations(ctx context.Context, call *RevocationsCall) (*RevocationsResponse, error) {
	response := new(RevocationsResponse)
	return response, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		response.Recovery, response.Tokens = c.GetPinRebuild(), c.ListNamespaceRevocations(call.After, RevocationPageSize)
		return nil
	})
}

// requestAllPinClaims has every shard claim the pins that this shard's recovery may have affected.
func (l Leader) requestAllPinClaims() error {
	run := func(recovered []model.ShardID) (struct{}, error) {
		template := newClaimPinsCall(recovered)
		return struct{}{}, l.Router.CallEachShard(l.Context, func(ctx context.Context, forkShard model.ShardID) error {
			call := *template
			call.Shard = forkShard
			return l.requestPinClaims(ctx, &call)
		})
	}
	_, err := l.service.claimSweep.join(l.Context, l.ShardID, run)
	return err
}

func (l Leader) requestPinClaims(ctx context.Context, call *ClaimPinsCall) error {
	return l.RepeatUntilComplete(ctx, func() (bool, error) {
		page, err := router.Call(ctx, l.Router, ClaimPinsMethod, call)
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
func (l Leader) awaitPinClaims(ctx context.Context, other model.ShardID) error {
	return l.RepeatUntilComplete(ctx, func() (bool, error) {
		recovery, err := router.Call(ctx, l.Router, kernel.GetRecoveryMethod, &kernel.ShardCall{Shard: other})
		if err != nil || recovery.Phase > catalog.RebuildingPins {
			return true, err
		}
		wait.Sleep(ctx, recoveryPollInterval)
		return false, nil
	})
}

func (l Leader) getRecovery(ctx context.Context, _ *kernel.ShardCall) (*catalog.PinRebuild, error) {
	recovery := new(catalog.PinRebuild)
	return recovery, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		*recovery = c.GetPinRebuild()
		return nil
	})
}

func (l Leader) reconcileAllPins() error {
	var cursor catalog.PinKey
	return l.RepeatUntilComplete(l.Context, func() (bool, error) {
		next := cursor
		err := l.service.fork.Bind(l.Leader).ReconcilePins(&next)
		if err == nil {
			cursor = next
		}
		return next == catalog.PinKey{}, err
	})
}
