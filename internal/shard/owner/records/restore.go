package records

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// getRestoreWindow returns the value of catalog.Command.RestoreWindow for a deletion or an expiry.
func (s *Service) getRestoreWindow() int64 {
	window := s.Config.RestoreWindow.Milliseconds()
	if window == 0 && s.Config.Directory.GetClusterVersion() >= model.ClusterVersion6 {
		return catalog.MinimalRestoreWindow
	}
	return window
}

func (l Leader) DeleteRepository(ctx context.Context, call *shardapi.ChangeCall) (*shardapi.WriteResponse, error) {
	if call.Purges || l.service.getRestoreWindow() <= 0 {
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
			if err := catalog.CheckUnwritten(repository, l.Config.Directory.GetClusterVersion()); err != nil {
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
