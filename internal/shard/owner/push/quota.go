package push

import (
	"cmp"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// checkQuota fails if the prepared pushes would grow repository beyond its limit. A compaction by
// itself is never refused, and neither is a push that only moves or deletes refs.
func (l Leader) checkQuota(repository *model.Repository, batch []*QueuedWrite, prepared *actorapi.PrepareResponse) error {
	next := *repository
	next.UpdateUsage(&prepared.Change)
	usedBytes, nextRefBytes := repository.SumUsage(prepared.RefBytes), prepared.RefBytes+prepared.AddedRefBytes
	addedBytes := next.SumUsage(nextRefBytes) - usedBytes
	if addedBytes <= 0 || len(batch) == 1 && batch[0].Call == nil || shardapi.CheckQuota(repository, l.Config.MaxRepositoryBytes, usedBytes, addedBytes) == nil {
		return nil
	}
	tagBytes, err := l.measureUncreditedTags(repository, prepared.RefBytes)
	return cmp.Or(err, shardapi.CheckQuota(repository, l.Config.MaxRepositoryBytes, usedBytes-min(tagBytes, nextRefBytes), addedBytes))
}
