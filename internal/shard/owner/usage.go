package owner

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actorapi"
)

const (
	usagePageSize = 256
	// usageRecordCost estimates the CPU time of decoding a record, reading its extents and one stat call.
	usageRecordCost = 10 * time.Microsecond
)

func (l leader) getUsage(ctx context.Context, call *shardapi.UsageCall) (*shardapi.Usage, error) {
	if err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { return checkToken(c, call.Token) }); err != nil {
		return nil, err
	}
	usage := new(shardapi.Usage)
	byPhase := map[model.Phase]*shardapi.PhaseUsage{model.Live: &usage.Live, model.Restorable: &usage.Restorable, model.Deleted: &usage.DeletedAncestors, model.Importing: &usage.DeletedAncestors}
	for scan := catalog.NewNamespaceScan(call.Namespace); !scan.IsComplete(); {
		page, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []*model.Repository { return scan.ReadPage(c, usagePageSize) })
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if len(page) == usagePageSize {
			if err := limiter.Get().WaitForCPU(ctx, scheduler.NewKey(call.Namespace+"/"), usagePageSize*usageRecordCost); err != nil {
				return nil, err
			}
		}
		for _, repository := range page {
			diskBytes, err := l.replica.MeasureDiskBytes(repository)
			if err != nil {
				return nil, err
			}
			if total := byPhase[repository.Phase]; total != nil {
				total.Add(shardapi.PhaseUsage{RepoCount: 1, DiskBytes: diskBytes})
			}
		}
	}
	return usage, nil
}

// checkQuota fails if the prepared pushes would grow repository beyond its limit. A compaction by
// itself is never refused, and neither is a push that only moves or deletes refs.
func (l leader) checkQuota(repository *model.Repository, batch []*queuedWrite, prepared *actorapi.PrepareResponse) error {
	refBytes := max(prepared.RefBytes-repository.CopiedRefBytes, 0)
	nextRefBytes := max(prepared.RefBytes+prepared.AddedRefBytes-repository.CopiedRefBytes-prepared.Change.CopiedRefBytes, 0)
	addedBytes := prepared.Change.SizeBytes - prepared.Change.CopiedBytes - repository.SizeBytes + nextRefBytes - refBytes
	if addedBytes <= 0 || len(batch) == 1 && batch[0].call == nil {
		return nil
	}
	withRefs := *repository
	withRefs.SizeBytes += refBytes
	quotaErr := shardapi.CheckQuota(&withRefs, l.service.config.MaxRepositoryBytes, addedBytes)
	if quotaErr == nil || refBytes == 0 || repository.State.Lineage.TagList == nil || repository.CopiedRefBytes != 0 {
		return quotaErr
	}
	// Before cluster version 4, a keep_tags fork recorded no credit for its tags.
	kept, err := callActor(l.ctx, l, repository.State.ID, actorapi.MeasureKeptTags, &actorapi.ListRefsRequest{Repo: repository.GetActorState()})
	if err != nil {
		return err
	}
	withRefs.SizeBytes -= min(kept.RefBytes, nextRefBytes)
	return shardapi.CheckQuota(&withRefs, l.service.config.MaxRepositoryBytes, addedBytes)
}
