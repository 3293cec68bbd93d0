package records

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
)

// usageRecordCost estimates the CPU time of decoding a record and reading its extents.
const usageRecordCost = 10 * time.Microsecond

func (s *Service) handleUsageCalls(host *multiraft.Host) {
	mux := s.Config.Network.Mux()
	shardapi.GetUsage.Handle(mux, func(ctx context.Context, call *shardapi.UsageCall) (*shardapi.Usage, error) {
		return s.getUsage(ctx, host, []model.ShardID{call.Shard}, call)
	})
	shardapi.GetUsageOfShards.Handle(mux, func(ctx context.Context, call *shardapi.UsageCall) (*shardapi.Usage, error) {
		return s.getUsage(ctx, host, call.Shards, call)
	})
}

func (s *Service) getUsage(ctx context.Context, host *multiraft.Host, shards []model.ShardID, call *shardapi.UsageCall) (*shardapi.Usage, error) {
	set, err := s.ConfirmShards(ctx, host, shards)
	if err != nil {
		return nil, err
	}
	total := new(shardapi.Usage)
	for index := range set.Leaders {
		usage, position, err := readUsage(ctx, &set.Leaders[index], call)
		if err != nil {
			return nil, err
		}
		if total.AddCounters(usage); call.ListsPositions && usage.Live.RepoCount+usage.Restorable.RepoCount > 0 {
			total.Positions = append(total.Positions, position)
		}
	}
	return total, nil
}

// readUsage reads the counters of a shard, and during an upgrade the records that they do not include yet.
func readUsage(ctx context.Context, l *kernel.Leader, call *shardapi.UsageCall) (usage model.Usage, position shardapi.ShardPosition, err error) {
	var afterID *model.RepoID
	err = l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		position = shardapi.ShardPosition{Shard: l.ShardID, Epoch: c.GetPinRebuild().Epoch, Index: c.GetAppliedIndex()}
		usage, afterID = c.GetCountedUsage(call.Namespace)
		return kernel.CheckTokenAndFamily(c, call.Token, call.TokenFamily)
	})
	for err == nil && afterID != nil {
		afterID, err = replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.RepoID { return c.ReadUncountedUsage(call.Namespace, *afterID, &usage) })
		if afterID != nil {
			err = cmp.Or(err, limiter.Get().WaitForCPU(ctx, scheduler.NewKey(call.Namespace+"/"), catalog.UsagePageSize*usageRecordCost))
		}
	}
	return usage, position, err
}
