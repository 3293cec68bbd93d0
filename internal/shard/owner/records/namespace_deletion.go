package records

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

const (
	// A call starts no page later than deletionDuration after its first deletion. So each request makes progress,
	// however many protected repositories it has to skip first.
	deletionDuration    = 5 * time.Second
	deletionConcurrency = 16
	// deletionRecordCost estimates the CPU time that three replicas spend on one deleted repository.
	deletionRecordCost = 100 * time.Microsecond
)

// deleteNamespace continues the jobs of call. It fails unless this node leads all their shards.
func (s *Service) deleteNamespace(ctx context.Context, call *shardapi.DeletionCall) (*shardapi.DeletionResult, error) {
	leaders := make([]Leader, len(call.Positions))
	for index, position := range call.Positions {
		var err error
		if leaders[index], err = s.GetShardLeader(position.Shard); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(deletionDuration, cancel) })
	total := new(shardapi.DeletionResult)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(deletionConcurrency)
	for index, l := range leaders {
		group.Go(func() error {
			progress, err := l.runDeletion(ctx, call, call.Positions[index], startTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			total.Add(shardapi.DeletionResult{DeletedCount: progress.DeletedCount, SkippedCount: progress.SkippedCount, HasMore: !progress.IsComplete})
			return err
		})
	}
	return total, group.Wait()
}

// runDeletion proposes pages until the job is complete or ctx has ended. It needs no confirmed read, because
// a completion is final, and a stale state only asks for another request.
func (l Leader) runDeletion(ctx context.Context, call *shardapi.DeletionCall, position shardapi.ShardPosition, onDeletion func()) (progress catalog.DeletionProgress, err error) {
	job := &catalog.NamespaceDeletion{Key: call.Key, Namespace: call.Namespace, Epoch: position.Epoch, MaxLiveIndex: position.Index, Audit: call.Target.Audit}
	job.EndsRestoreWindows = call.Purges && l.Config.Directory.GetClusterVersion() >= model.ClusterVersion6
	var restoreWindow int64
	if !call.Purges {
		restoreWindow = l.service.getRestoreWindow()
	}
	if restoreWindow <= 0 {
		l.service.feed.Bind(l.Leader).DrainNamespaceStreams(ctx, call.Namespace)
	}
	for {
		var repositoryCount int64
		err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
			usage, _ := c.GetCountedUsage(call.Namespace)
			progress, repositoryCount = c.GetDeletionProgress(call.Key), usage.Live.RepoCount
			if job.EndsRestoreWindows {
				repositoryCount += usage.Restorable.RepoCount
			}
			return kernel.CheckTargetToken(c, &call.Target)
		})
		cost := limiter.RequestCost + time.Duration(min(repositoryCount, catalog.DeletionPageSize))*deletionRecordCost
		if err != nil || progress.IsComplete || ctx.Err() != nil || limiter.Get().WaitForCPU(ctx, scheduler.NewKey(call.Namespace+"/"), cost) != nil {
			return progress, err
		}
		outcome, err := l.Propose(l.RequireToken(&catalog.Command{DeleteNamespace: job, SkipsProtected: call.SkipsProtected, RestoreWindow: restoreWindow}, &call.Target))
		if status.GetCode(err) == status.Conflict {
			return progress, nil // The next request starts a job in the new epoch.
		} else if err != nil {
			return progress, err
		}
		for _, repository := range outcome.Expired {
			onDeletion()
			if restoreWindow > 0 && repository.State.Seq > 0 {
				l.Config.Workers.Evict(repository.State.ID) // Collection would do that only after the window.
			}
		}
	}
}
