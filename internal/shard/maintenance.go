package shard

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/catalog"
	"gitfleet/internal/model"
	"gitfleet/internal/router"
	"gitfleet/internal/wait"
)

const (
	maintenanceInterval = 30 * time.Second
	maintenanceDelay    = 20 * time.Millisecond
	retryInterval       = time.Second
	settleBatchSize     = 256
	pinsPerReconcile    = 32
)

// runMaintenance does the leader's background work. Every step is a log command that is
// safe to repeat, so a new leader continues where the last one stopped.
func (r *replica) runMaintenance() {
	var pinCursor catalog.PinKey
	reconciledAt := time.Now()
	for interval := maintenanceInterval; r.maintenanceSignal.WaitWithTimeout(r.ctx, interval) && wait.Sleep(r.ctx, maintenanceDelay); {
		interval = maintenanceInterval
		l, err := r.getLeader()
		if err != nil {
			r.maintenanceTime.Store(0)
			continue
		}
		r.maintenanceTime.Store(time.Now().Add(interval).UnixMilli())
		interval, err = l.expireRows()
		r.maintenanceTime.Store(time.Now().Add(interval).UnixMilli())
		err = errors.Join(err, l.settleRepositories(), l.discardStages())
		if time.Since(reconciledAt) >= maintenanceInterval {
			reconciledAt = time.Now()
			err = errors.Join(err, l.reconcilePins(&pinCursor))
		}
		if err != nil {
			slog.Debug("shard maintenance will be retried", "shard", r.id, "error", err)
			interval = retryInterval
		}
	}
}

// expireRows commits one batch of due expiries and returns the time until the next.
func (l leader) expireRows() (time.Duration, error) {
	next, err := queryCatalog(l.replica, (*catalog.Catalog).GetNextExpiry)
	if err != nil || next == 0 {
		return maintenanceInterval, err
	}
	now := l.readClock().earliest
	if now == 0 {
		return retryInterval, nil
	}
	if now < next {
		return time.Duration(min(next-now, maintenanceInterval.Milliseconds())) * time.Millisecond, nil
	}
	_, err = l.propose(&catalog.Command{Time: now, Expire: true})
	return 0, err
}

func (l leader) settleRepositories() error {
	unsettled, err := queryCatalog(l.replica, func(c *catalog.Catalog) []*model.Repository { return c.ListUnsettled(settleBatchSize) })
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, repository := range unsettled {
		if _, isActive := l.activeForks.Load(repository.State.ID); isActive && repository.Phase == model.PendingFork {
			continue
		}
		group.Go(func() error {
			err := l.settleRepository(repository)
			settleCounter.WithLabelValues(getResultLabel(err)).Inc()
			return err
		})
	}
	if err = group.Wait(); err == nil && len(unsettled) == settleBatchSize {
		l.maintenanceSignal.Notify()
	}
	return err
}

func (l leader) settleRepository(repository *model.Repository) error {
	id := repository.State.ID
	if repository.Phase == model.PendingFork {
		_, err := l.propose(&catalog.Command{AbortFork: &id})
		return err
	}
	l.config.Workers.Evict(id)
	if !repository.ParentID.IsZero() {
		if _, err := router.Call(l.ctx, l.router, unpinMethod, &pinCall{Key: catalog.PinKey{Parent: repository.ParentID, Fork: id}}); err != nil {
			return err
		}
	}
	_, err := l.propose(&catalog.Command{Purge: &id})
	return err
}

func (l leader) discardStages() error {
	stages, err := queryCatalog(l.replica, (*catalog.Catalog).ListStages)
	for index, nonce := range stages {
		if _, isActive := l.activeStages.Load(nonce); !isActive && err == nil {
			_, err = l.propose(&catalog.Command{DiscardStage: index})
		}
	}
	return err
}

// reconcilePins checks the pins after cursor and releases those whose fork is gone. Such
// a pin is left when its request is delayed until after the fork was aborted.
func (l leader) reconcilePins(cursor *catalog.PinKey) error {
	keys, err := queryCatalog(l.replica, func(c *catalog.Catalog) []catalog.PinKey { return c.ListPins(*cursor, pinsPerReconcile) })
	if err != nil {
		return err
	}
	if *cursor = (catalog.PinKey{}); len(keys) == pinsPerReconcile {
		*cursor = keys[len(keys)-1]
	}
	var group errgroup.Group
	for _, key := range keys {
		group.Go(func() error {
			fork, err := router.Call(l.ctx, l.router, checkForkMethod, &checkForkCall{Fork: key.Fork})
			if err == nil && fork.Released {
				_, err = l.propose(&catalog.Command{Unpin: &key})
			}
			return err
		})
	}
	return group.Wait()
}
