package feed

import (
	"context"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
)

// checkEventSender fails if the feed has events of a higher epoch than that of sender, and a forced recovery has
// replaced the history of sender. A recreated shard can have a lower epoch too, so only its leader can tell.
// A refused sender keeps its events and sends them again.
func (l Leader) checkEventSender(ctx context.Context, sender EventSender) error {
	storedEpoch, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) model.RecoveryEpoch { return c.GetHighestOriginEpoch(sender.Shard) })
	if err != nil || sender.Epoch >= max(storedEpoch, l.State.Feeds.recordSender(sender)) {
		return err
	}
	current, err := router.Call(ctx, l.Router, kernel.GetRecoveryMethod, &kernel.ShardCall{Shard: sender.Shard})
	if err == nil && current.Epoch != sender.Epoch {
		return status.Errorf(status.Conflict, "shard %d is in epoch %d, but the sender of its events is in epoch %d", sender.Shard, current.Epoch, sender.Epoch)
	}
	return err
}

// recordSender returns the highest epoch of sender.Shard that it has been called with.
func (b *feedBuffer) recordSender(sender EventSender) model.RecoveryEpoch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.senderEpochs == nil {
		b.senderEpochs = map[model.ShardID]model.RecoveryEpoch{}
	}
	b.senderEpochs[sender.Shard] = max(b.senderEpochs[sender.Shard], sender.Epoch)
	return b.senderEpochs[sender.Shard]
}
