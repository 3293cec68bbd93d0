package owner

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/wait"
)

const (
	maintenanceInterval = 30 * time.Second
	maintenanceDelay    = 20 * time.Millisecond
	retryInterval       = time.Second
	finalizeBatchSize   = 256
	pinsPerReconcile    = 32

	// maintenanceRowsPerSecond paces the shards that one node leads, so that forks that expire together
	// leave the CPU to requests. Collecting a repository costs as much as expiring rowsPerCollection.
	maintenanceRowsPerSecond = 5000
	rowsPerCollection        = 4
	// maxConcurrentUnpins bounds the entries of all nodes' collections that a push waits behind.
	maxConcurrentUnpins = 64
)

// runLeaderLoop calls runRound while the replica leads: after a signal, and after the interval
// that the last round returned. Every step of a round is a log command that is safe to repeat,
// so a new leader continues where the last one stopped.
func (s *shard) runLeaderLoop(task string, signal wait.Signal, runRound func(leader) (time.Duration, error)) {
	ctx, reporter := s.replica.Context(), s.replica.NewTaskReporter(task)
	backoff := replica.TaskBackoff
	for interval := maintenanceInterval; signal.WaitWithTimeout(ctx, interval) && wait.Sleep(ctx, maintenanceDelay); {
		l, err := s.getLeader()
		if err != nil {
			interval = maintenanceInterval
			continue
		}
		interval, err = runRound(l)
		if err != nil {
			interval = backoff.NextDelay()
		} else {
			backoff.Reset()
		}
		if !l.hasTermEnded() {
			reporter.ReportResult(err)
		}
	}
}

// runMaintenance collects abandoned stages and forks, deleted repositories and their pins.
func (s *shard) runMaintenance() {
	var pinCursor catalog.PinKey
	reconciledAt := time.Now()
	s.runLeaderLoop("collection", s.observer.maintenanceSignal, func(l leader) (time.Duration, error) {
		err := errors.Join(l.discardStages(), l.finalizeRepositories())
		if time.Since(reconciledAt) >= maintenanceInterval {
			reconciledAt = time.Now()
			err = errors.Join(err, l.reconcilePins(&pinCursor))
		}
		return maintenanceInterval, err
	})
}

// finalizeRepositories visits every unfinalized repository once. After a failure it skips the other
// forks of the same parent shard, so an unavailable shard costs a round one timeout.
func (l leader) finalizeRepositories() (failure error) {
	var failedShards sync.Map // model.ShardID -> nil
	for cursor := (model.RepoID{}); ; {
		batch, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []*model.Repository { return c.ListUnfinalized(cursor, finalizeBatchSize) })
		if failure = cmp.Or(failure, err, l.finalizeBatch(batch, &failedShards)); len(batch) < finalizeBatchSize {
			return failure
		}
		cursor = batch[len(batch)-1].State.ID
	}
}

func (l leader) finalizeBatch(batch []*model.Repository, failedShards *sync.Map) error {
	var group errgroup.Group
	for _, repository := range batch {
		_, isSkipped := failedShards.Load(repository.ParentID.Shard())
		if repository.Phase == model.PendingFork {
			_, isSkipped = l.shard.activeForks.Load(repository.State.ID)
		}
		if isSkipped || l.service.maintenanceRate.WaitN(l.ctx, rowsPerCollection) != nil {
			continue
		}
		group.Go(func() error {
			err := l.finalizeRepository(repository)
			if err != nil {
				failedShards.Store(repository.ParentID.Shard(), nil)
			}
			finalizationCounter.RecordResult(err)
			return err
		})
	}
	return group.Wait()
}

func (l leader) finalizeRepository(repository *model.Repository) error {
	id := repository.State.ID
	if repository.Phase == model.PendingFork {
		_, err := l.propose(&catalog.Command{AbortFork: &id})
		return err
	}
	l.service.config.Workers.Evict(id)
	for _, pinned := range listPinnedRepos(repository) {
		if _, err := router.Call(l.ctx, l.service.router, unpinMethod, &pinCall{Key: catalog.PinKey{Parent: pinned, Fork: id}}); err != nil {
			return err
		}
	}
	_, err := l.propose(&catalog.Command{Purge: &id})
	return err
}

func (l leader) discardStages() error {
	stages, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).ListStages)
	for index, nonce := range stages {
		if _, isActive := l.shard.activeStages.Load(nonce); !isActive && err == nil {
			_, err = l.propose(&catalog.Command{DiscardStage: index})
		}
	}
	return err
}

// reconcilePins checks the pins after cursor and releases those whose fork is gone. Such
// a pin is left when its request is delayed until after the fork was aborted, and by a forced recovery.
func (l leader) reconcilePins(cursor *catalog.PinKey) error {
	keys, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []catalog.PinKey { return c.ListPins(*cursor, pinsPerReconcile) })
	if err != nil {
		return err
	}
	if *cursor = (catalog.PinKey{}); len(keys) == pinsPerReconcile {
		*cursor = keys[len(keys)-1]
	}
	var group errgroup.Group
	for _, key := range keys {
		group.Go(func() error {
			isUnused, err := l.isPinUnused(key)
			if err == nil && isUnused {
				_, err = l.propose(&catalog.Command{Unpin: &key})
			}
			return err
		})
	}
	return group.Wait()
}

func (l leader) isPinUnused(key catalog.PinKey) (bool, error) {
	if key.IsRecoveryPin() {
		return replica.QueryCatalog(l.replica, func(c *catalog.Catalog) bool { return !c.GetPinRebuild().MayLackPins() })
	}
	fork, err := router.Call(l.ctx, l.service.router, checkForkMethod, &checkForkCall{Fork: key.Fork})
	return err == nil && fork.Released, err
}
