package records

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
)

const (
	usagePageSize = 256
	// usageRecordCost estimates the CPU time of decoding a record, reading its extents and one stat call.
	usageRecordCost = 10 * time.Microsecond
)

func (l Leader) getUsage(ctx context.Context, call *shardapi.UsageCall) (*shardapi.Usage, error) {
	if err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { return kernel.CheckTokenAndFamily(c, call.Token, call.TokenFamily) }); err != nil {
		return nil, err
	}
	usage := new(shardapi.Usage)
	byPhase := map[model.Phase]*shardapi.PhaseUsage{model.Live: &usage.Live, model.Restorable: &usage.Restorable, model.Deleted: &usage.DeletedAncestors, model.Importing: &usage.DeletedAncestors}
	for scan := catalog.NewNamespaceScan(call.Namespace); !scan.IsComplete(); {
		page, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*model.Repository { return scan.ReadPage(c, usagePageSize) })
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if len(page) == usagePageSize {
			if err := limiter.Get().WaitForCPU(ctx, scheduler.NewKey(call.Namespace+"/"), usagePageSize*usageRecordCost); err != nil {
				return nil, err
			}
		}
		for _, repository := range page {
			diskBytes, err := l.Replica.MeasureDiskBytes(repository)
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
