package records

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	// One round of ReclaimSpace ends after reclaimBatchSize repositories or ReclaimBatchBytes.
	reclaimBatchSize  = 64
	ReclaimBatchBytes = 64 << 20
)

// getRestoreWindow returns the value of catalog.Command.RestoreWindow for a deletion or an expiry.
func (s *Service) getRestoreWindow() int64 {
	return s.Config.RestoreWindow.Milliseconds()
}

func (l Leader) DeleteRepository(ctx context.Context, call *shardapi.ChangeCall) (*shardapi.WriteResponse, error) {
	if call.Purges || l.service.getRestoreWindow() == 0 {
		l.service.feed.Bind(l.Leader).DrainEventStreams(ctx, call)
	}
	var restorableID model.RepoID
	wasLive := false
	response, err := l.changeRepository(ctx, call, func(c *catalog.Catalog) (*catalog.Command, error) {
		repository, err := kernel.FindTarget(c, &call.Target)
		if status.GetCode(err) == status.NotFound && call.Purges {
			if deleted := kernel.FindRestorableTarget(c, call); deleted != nil {
				return &catalog.Command{EndRestoreWindow: &deleted.State.ID}, nil
			}
		}
		if err != nil {
			return nil, err
		}
		if call.SkipsProtected && repository.SurvivesNamespaceDeletion() {
			return nil, catalog.NewProtectedError(repository.Name)
		}
		if call.RequiresUnwritten {
			if err := catalog.CheckUnwritten(repository); err != nil {
				return nil, err
			}
		}
		wasLive = true
		command := &catalog.Command{Delete: &repository.State.ID, ByRepositoryToken: !call.Target.TokenRepo.IsZero()}
		command.SkipsProtected = call.SkipsProtected
		command.RequiresUnwritten = call.RequiresUnwritten
		if !call.Purges && !command.RequiresUnwritten {
			command.RestoreWindow = l.service.getRestoreWindow()
		}
		if command.RestoreWindow > 0 {
			restorableID = repository.State.ID
		}
		return command, nil
	})
	if call.Purges && wasLive && status.GetCode(err) == status.NotFound {
		// The router repeats the request, which then ends the restore window.
		return nil, status.Errorf(status.Unavailable, "repository %s was deleted during its purge", call.Target.Name)
	}
	if err == nil && !restorableID.IsZero() {
		l.Config.Workers.Evict(restorableID) // Collection would do that only after the window.
	}
	return response, err
}

func (l Leader) RestoreRepository(ctx context.Context, call *shardapi.ChangeCall) (*shardapi.WriteResponse, error) {
	return l.changeRepository(ctx, call, func(*catalog.Catalog) (*catalog.Command, error) {
		return &catalog.Command{Restore: &catalog.Restore{Name: call.Target.Name, TTLSeconds: call.Settings.GetTTLSeconds()}}, nil
	})
}

// startReclamation asks the leader to end restore windows while this replica's disk is nearly full. It
// runs on followers too, because a node with a full disk gives up its leaderships.
func (s *shardState) startReclamation() {
	reporter := s.Replica.NewTaskReporter("reclamation")
	s.Replica.AddTask(&s.Replica.DiskPressureTask, 0, func() time.Duration {
		if group, err := s.Replica.GetGroup(); err == nil && len(group.GetRole().Learners) > 0 {
			s.Config.Disk.RecordReplicaMove()
		}
		if !s.Config.Disk.MustEndRestoreWindows() {
			return wait.Never
		}
		if hasRestorable, _ := replica.QueryCatalog(s.Replica, func(c *catalog.Catalog) bool { return len(c.ListLargestRestorable(1)) > 0 }); !hasRestorable {
			return wait.Never
		}
		_, err := router.Call(s.Replica.Context(), s.Router, reclaimSpaceMethod, &kernel.ShardCall{Shard: s.ShardID})
		reporter.ReportResult(err)
		return kernel.RetryInterval
	})
}

// ReclaimSpace ends the restore windows of the largest deleted repositories, which frees the most for the fewest.
func (l Leader) ReclaimSpace(context.Context, *kernel.ShardCall) (*actorapi.Empty, error) {
	largest, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*model.Repository { return c.ListLargestRestorable(reclaimBatchSize) })
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	var byteCount int64
	lastByName := map[string]*model.Repository{}
	for _, repository := range largest {
		if last := lastByName[repository.Name]; last == nil || last.DeletedIndex < repository.DeletedIndex {
			lastByName[repository.Name] = repository
		}
		byteCount += repository.SizeBytes
		if byteCount >= ReclaimBatchBytes {
			break
		}
	}
	for _, last := range lastByName {
		group.Go(func() error { return l.endRestoreWindowsUpTo(last) })
	}
	return nil, group.Wait()
}

// endRestoreWindowsUpTo first ends the windows of the earlier holders of last.Name, which a restore would otherwise return instead of last.
func (l Leader) endRestoreWindowsUpTo(last *model.Repository) error {
	repositories, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*model.Repository { return c.ListRestorableUpTo(last) })
	if err != nil {
		return err
	}
	for _, repository := range repositories {
		if _, err := l.Propose(&catalog.Command{EndRestoreWindow: &repository.State.ID}); err != nil {
			return err
		}
		slog.Warn("ended a restore window early because a replica's disk is nearly full",
			"repository", repository.Name, "repository_id", repository.State.ID.String(), "size_bytes", repository.SizeBytes)
	}
	return nil
}

var reclaimSpaceMethod = transport.NewMethod[kernel.ShardCall, actorapi.Empty](188).WithTimeout(transport.ShortTimeout)
