package fork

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
	"gitfleet/internal/support/metrics"
)

const (
	FinalizeBatchSize = 256
	pinsPerReconcile  = 32

	// maintenanceRowsPerSecond paces the shards that one node leads, so that forks that expire together
	// leave the CPU to requests. Collecting a repository costs as much as expiring rowsPerCollection.
	maintenanceRowsPerSecond = 5000
	rowsPerCollection        = 4
	// maxConcurrentUnpins bounds the entries of all nodes' collections that a push waits behind.
	maxConcurrentUnpins = 64
)

// startMaintenance collects abandoned stages and forks, deleted repositories and their pins.
func (s *shardState) startMaintenance() {
	var pinCursor catalog.PinKey
	reconciledAt := time.Now()
	s.service.StartLeaderLoop(s.Shard, "collection", &s.MaintenanceSignal, func(l Leader) (time.Duration, error) {
		err := errors.Join(l.service.extents.Bind(l.Leader).DiscardStages(), l.FinalizeRepositories())
		if time.Since(reconciledAt) >= l.GetIdleInterval()*2/3 { // An idle round can come a quarter early.
			reconciledAt = time.Now()
			err = errors.Join(err, l.ReconcilePins(&pinCursor))
		}
		return l.GetIdleInterval(), err
	})
}

// FinalizeRepositories visits every unfinalized repository once. After a failure it skips the other
// forks of the same parent shard, so an unavailable shard costs a round one timeout.
func (l Leader) FinalizeRepositories() (failure error) {
	var failedShards sync.Map // model.ShardID -> nil
	for cursor := (model.RepoID{}); ; {
		batch, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*model.Repository { return c.ListUnfinalized(cursor, FinalizeBatchSize) })
		if failure = cmp.Or(failure, err, l.finalizeBatch(batch, &failedShards)); len(batch) < FinalizeBatchSize {
			return failure
		}
		cursor = batch[len(batch)-1].State.ID
	}
}

func (l Leader) finalizeBatch(batch []*model.Repository, failedShards *sync.Map) error {
	var group errgroup.Group
	for _, repository := range batch {
		_, isSkipped := failedShards.Load(repository.ParentID.Shard())
		if repository.Phase == model.PendingFork {
			_, isSkipped = l.State.ActiveForks.Load(repository.State.ID)
		}
		if isSkipped || l.service.MaintenanceRate.WaitN(l.Context, rowsPerCollection) != nil {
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

func (l Leader) finalizeRepository(repository *model.Repository) error {
	id := repository.State.ID
	if repository.Phase == model.PendingFork {
		return l.abortFork(repository)
	}
	// A fork that expired while it was pending has not been refunded.
	if charge := repository.ForkCharge; charge != nil && !charge.IsCancelled {
		if err := l.sendCharge(l.Context, repository, true); err != nil {
			return err
		}
	}
	l.Config.Workers.Evict(id)
	for _, pinned := range ListPinnedRepos(repository) {
		if _, err := router.Call(l.Context, l.Router, UnpinMethod, &PinCall{Key: catalog.PinKey{Parent: pinned, Fork: id}}); err != nil {
			return err
		}
	}
	_, err := l.Propose(&catalog.Command{Purge: &id})
	return err
}

// ReconcilePins checks the pins after cursor and releases those whose fork is gone. Such
// a pin is left when its request is delayed until after the fork was aborted, and by a forced recovery.
func (l Leader) ReconcilePins(cursor *catalog.PinKey) error {
	keys, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []catalog.PinKey { return c.ListPins(*cursor, pinsPerReconcile) })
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
				_, err = l.Propose(&catalog.Command{Unpin: &key})
			}
			return err
		})
	}
	return group.Wait()
}

func (l Leader) isPinUnused(key catalog.PinKey) (bool, error) {
	switch key.GetKind() {
	case catalog.GarbageReference, catalog.ImportReference:
		return false, nil
	case catalog.RecoveryReference:
		return replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) bool { return !c.GetPinRebuild().MayLackPins() })
	}
	fork, err := router.Call(l.Context, l.Router, CheckForkMethod, &CheckForkCall{Fork: key.Fork})
	return err == nil && fork.Released, err
}

var finalizationCounter = metrics.NewResultCounter("gitfleet_shard_collections_total", "Deleted repositories collected and abandoned forks aborted.")
