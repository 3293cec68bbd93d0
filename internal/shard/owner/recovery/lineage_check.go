package recovery

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
)

// Caches can serve a layer that a forced recovery has dropped, so a write to a fork checks each inherited layer once in
// each epoch of the layer's shard. Every node stores a new epoch before the shard reopens, so the write asks no other
// shard unless that has been recovered. See journal/design/banned-disks.md.

const (
	lineageCheckTimeout  = 4 * time.Second
	maxCheckedLayerCount = 16384
)

// lineageChecks caches the answers of the shards of ancestors.
type lineageChecks struct {
	// layerEpochs has the last epoch in which each layer is known to exist.
	layerEpochs *lru.Cache[model.LayerID, uint64]
	calls       singleflight.Group
}

func newLineageChecks() *lineageChecks {
	checks := new(lineageChecks)
	checks.layerEpochs, _ = lru.New[model.LayerID, uint64](maxCheckedLayerCount) // Fails only for a size below 1.
	return checks
}

// CheckLineage returns Conflict if a forced recovery that preceded the call has dropped a layer that repository inherits.
func (l Leader) CheckLineage(ctx context.Context, repository *model.Repository) error {
	if len(repository.State.Lineage.Ancestors) == 0 {
		return nil
	}
	for _, layerID := range repository.State.Lineage.ListLayerIDs() {
		var err error
		if epoch := l.getShardEpoch(layerID.Repo.Shard()); epoch > 0 {
			err = l.checkLayerInEpoch(layerID, epoch)
		}
		if status.GetCode(err) == status.SnapshotLost {
			return l.ClassifyLostSnapshot(ctx, repository.State.ID, err)
		}
		if err != nil {
			message := fmt.Sprintf("cannot confirm an ancestor of %s: %v", repository.Name, err)
			return &status.Error{Code: status.Unavailable, Message: message, Leader: uint64(l.Config.Network.Self())}
		}
	}
	return nil
}

// getShardEpoch returns a number that changes with each forced recovery of shard, or 0 if there was none.
func (l Leader) getShardEpoch(shard model.ShardID) uint64 {
	if shard == l.ShardID {
		return uint64(model.GetRecoveryEpoch(l.Term))
	}
	return l.Config.GetShardEpoch(shard)
}

// checkLayerInEpoch returns SnapshotLost unless snapshot exists. Within an epoch, a pinned layer cannot be lost.
func (l Leader) checkLayerInEpoch(layerID model.LayerID, epoch uint64) error {
	layerEpochs := l.service.lineageChecks.layerEpochs
	if checkedEpoch, _ := layerEpochs.Get(layerID); checkedEpoch == epoch {
		return nil
	}
	return l.runSharedCheck(fmt.Sprint(layerID, epoch), func(ctx context.Context) error {
		_, err := router.Call(ctx, l.Router, kernel.CheckLayerMethod, &kernel.CheckLayerCall{Layer: layerID})
		if status.GetCode(err) == status.Unavailable && l.isLayerOnAReplica(layerID) {
			err = nil
		}
		if err == nil {
			layerEpochs.Add(layerID, epoch)
		}
		return err
	})
}

// isLayerOnAReplica replaces the answer of a leader while the shard of snapshot has none.
func (l Leader) isLayerOnAReplica(layerID model.LayerID) bool {
	config, shard := l.Config, layerID.Repo.Shard()
	ctx, cancel := context.WithTimeout(l.Context, lineageCheckTimeout)
	defer cancel()
	call := &FindLayerCall{Layer: layerID, MinEpoch: config.GetCommittedEpoch(shard)}
	var isFound atomic.Bool
	var calls sync.WaitGroup
	for _, node := range config.Directory.GetReplicas(shard) {
		calls.Go(func() {
			if _, err := findLayerMethod.Call(ctx, config.Network.Peer(node), call); err == nil {
				isFound.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isFound.Load()
}

// runSharedCheck runs check once for the concurrent callers with the same key.
func (l Leader) runSharedCheck(key string, check func(context.Context) error) error {
	_, err, _ := l.service.lineageChecks.calls.Do(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(l.Context, lineageCheckTimeout)
		defer cancel()
		return nil, check(ctx)
	})
	return err
}
