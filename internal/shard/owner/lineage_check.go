package owner

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// Caches can serve a layer that a forced recovery has dropped, so a write to a fork first needs the
// recovery epoch of each ancestor's shard. See journal/bugs/writes-on-a-lost-layer.md.

const (
	// epochLeaseDuration is below the second for which a forced replica awaits reports before it begins an epoch.
	epochLeaseDuration   = 800 * time.Millisecond
	lineageCheckTimeout  = 4 * time.Second
	maxEpochLeaseCount   = 4096
	maxCheckedLayerCount = 16384
)

// epochLease is an epoch that the leader of a shard confirmed after requestTime.
type epochLease struct {
	epoch       model.RecoveryEpoch
	requestTime time.Time
}

// lineageChecks caches the answers of the shards of ancestors.
type lineageChecks struct {
	leases *lru.Cache[model.ShardID, epochLease]
	// layerEpochs has the last epoch in which each layer is known to exist.
	layerEpochs *lru.Cache[model.Snapshot, model.RecoveryEpoch]
	calls       singleflight.Group
}

func newLineageChecks() *lineageChecks {
	checks := new(lineageChecks)
	checks.leases, _ = lru.New[model.ShardID, epochLease](maxEpochLeaseCount) // Fails only for a size below 1.
	checks.layerEpochs, _ = lru.New[model.Snapshot, model.RecoveryEpoch](maxCheckedLayerCount)
	return checks
}

// checkLineage returns Conflict if a forced recovery that preceded the call has dropped a layer that repository inherits.
func (l leader) checkLineage(ctx context.Context, repository *model.Repository) error {
	if len(repository.State.Lineage.Ancestors) == 0 || l.service.config.Directory.GetClusterVersion() < model.ClusterVersion4 {
		return nil
	}
	minRequestTime := time.Now().Add(-epochLeaseDuration)
	for _, snapshot := range repository.State.Lineage.ListSnapshots() {
		epoch, err := l.getShardEpoch(snapshot.Repo.Shard(), minRequestTime)
		if err == nil && epoch > 0 {
			err = l.checkLayerInEpoch(snapshot, epoch)
		}
		if status.GetCode(err) == status.SnapshotLost {
			return l.shard.classifyLostSnapshot(ctx, repository.State.ID, err)
		}
		if err != nil {
			message := fmt.Sprintf("cannot confirm an ancestor of %s: %v", repository.Name, err)
			return &status.Error{Code: status.Unavailable, Message: message, Leader: uint64(l.service.config.Network.Self())}
		}
	}
	return nil
}

// getShardEpoch returns an epoch that shard had after minRequestTime.
func (l leader) getShardEpoch(shard model.ShardID, minRequestTime time.Time) (model.RecoveryEpoch, error) {
	if shard == l.shard.id {
		return model.GetRecoveryEpoch(l.term), nil
	}
	leases := l.service.lineageChecks.leases
	for {
		if lease, found := leases.Get(shard); found && lease.requestTime.After(minRequestTime) {
			return lease.epoch, nil
		}
		if err := l.runSharedCheck(fmt.Sprint(shard), func(ctx context.Context) error {
			requestTime := time.Now()
			recovery, err := router.Call(ctx, l.service.router, getRecoveryMethod, &shardCall{Shard: shard})
			if err == nil {
				leases.Add(shard, epochLease{recovery.Epoch, requestTime})
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
}

// checkLayerInEpoch returns SnapshotLost unless snapshot exists. Within an epoch, a pinned layer cannot be lost.
func (l leader) checkLayerInEpoch(snapshot model.Snapshot, epoch model.RecoveryEpoch) error {
	layerEpochs := l.service.lineageChecks.layerEpochs
	if checkedEpoch, _ := layerEpochs.Get(snapshot); checkedEpoch == epoch {
		return nil
	}
	return l.runSharedCheck(fmt.Sprint(snapshot, epoch), func(ctx context.Context) error {
		_, err := router.Call(ctx, l.service.router, checkLayerMethod, &checkLayerCall{Layer: snapshot})
		if err == nil {
			layerEpochs.Add(snapshot, epoch)
		}
		return err
	})
}

// runSharedCheck runs check once for the concurrent callers with the same key.
func (l leader) runSharedCheck(key string, check func(context.Context) error) error {
	_, err, _ := l.service.lineageChecks.calls.Do(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(l.ctx, lineageCheckTimeout)
		defer cancel()
		return nil, check(ctx)
	})
	return err
}
