package push

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// checkQuota fails if the prepared pushes would grow repository beyond its limit. A compaction by
// itself is never refused, and neither is a push that only moves or deletes refs.
func (l Leader) checkQuota(repository *model.Repository, batch []*QueuedWrite, prepared *actorapi.PrepareResponse) error {
	refBytes := max(prepared.RefBytes-repository.CopiedRefBytes, 0)
	nextRefBytes := max(prepared.RefBytes+prepared.AddedRefBytes-repository.CopiedRefBytes-prepared.Change.CopiedRefBytes, 0)
	addedBytes := prepared.Change.SizeBytes - prepared.Change.CopiedBytes - repository.SizeBytes + nextRefBytes - refBytes
	if addedBytes <= 0 || len(batch) == 1 && batch[0].Call == nil {
		return nil
	}
	withRefs := *repository
	withRefs.SizeBytes += refBytes
	quotaErr := shardapi.CheckQuota(&withRefs, l.Config.MaxRepositoryBytes, addedBytes)
	if quotaErr == nil || refBytes == 0 || repository.State.Lineage.TagList == nil || repository.CopiedRefBytes != 0 {
		return quotaErr
	}
	// Before cluster version 4, a keep_tags fork recorded no credit for its tags.
	kept, err := kernel.CallActor(l.Context, l.Leader, repository.State.ID, actorapi.MeasureKeptTags, &actorapi.ListRefsRequest{Repo: repository.GetActorState()})
	if err != nil {
		return err
	}
	withRefs.SizeBytes -= min(kept.RefBytes, nextRefBytes)
	return shardapi.CheckQuota(&withRefs, l.Config.MaxRepositoryBytes, addedBytes)
}
