package push

import (
	"cmp"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// checkQuota fails if the prepared pushes would grow repository beyond its limit. A compaction by
// itself is never refused, and neither is a push that only moves or deletes refs, nor the protection of stored
// LFS objects that git-lfs requests before such a push.
func (l Leader) checkQuota(repository *model.Repository, batch []*QueuedWrite, prepared *actorapi.PrepareResponse) error {
	next := *repository
	next.UpdateUsage(&prepared.Change)
	usedBytes, nextRefBytes := repository.SumUsage(prepared.RefBytes), prepared.RefBytes+prepared.AddedRefBytes
	addedBytes := next.SumUsage(nextRefBytes) - usedBytes
	// Only an lfs.Write that stores no object has Rejections.
	isExempt := len(batch) == 1 && (batch[0].Call == nil || batch[0].Mutation.LFS != nil && len(prepared.Results[0].Rejections) > 0)
	if addedBytes <= 0 || isExempt || shardapi.CheckQuota(repository, l.Config.MaxRepositoryBytes, usedBytes, addedBytes) == nil {
		return nil
	}
	tagBytes, err := l.measureUncreditedTags(repository, prepared.RefBytes)
	return cmp.Or(err, shardapi.CheckQuota(repository, l.Config.MaxRepositoryBytes, usedBytes-min(tagBytes, nextRefBytes), addedBytes))
}
