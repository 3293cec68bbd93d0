package placement

import (
	"time"

	"gitfleet/internal/model"
)

// maxBaseAge bounds how long a base can hold purged data while the shard's move back does not start.
const maxBaseAge = 10 * time.Minute

// KeepsBase reports whether the files of a destroyed replica of shard, whose last checkpoint was in epoch, stay as a
// base because the planner may give the shard back to this node. The files of an earlier epoch can lack pinned versions.
func (d *Directory) KeepsBase(shard model.ShardID, epoch model.RecoveryEpoch) bool {
	view := d.view.Load()
	if int(shard) >= len(view.Shards) || view.Shards[shard].Former != d.self {
		d.baseTimes.Delete(shard)
		return false
	}
	firstTime, _ := d.baseTimes.LoadOrStore(shard, time.Now())
	return epoch == view.GetShardEpoch(shard) && time.Since(firstTime.(time.Time)) < maxBaseAge
}
