package owner

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// A merge or a push copies objects into a fork without a pin, so findRetainingForks asks the actors of the forks for them.

// listCandidateForks returns up to limit forks of parent, or none if there are no removedIDs to look up.
func listCandidateForks(c *catalog.Catalog, parent model.RepoID, removedIDs []object.ID, limit int) []model.RepoID {
	if len(removedIDs) == 0 || limit <= 0 {
		return nil
	}
	record := c.GetRepository(parent)
	if record == nil || record.PinCount == 0 {
		return nil
	}
	forks := c.ListPinningForks(parent, min(limit, record.PinCount))
	return slices.DeleteFunc(forks, func(fork model.RepoID) bool { return catalog.PinKey{Fork: fork}.IsRecoveryPin() })
}

// listAbsentRemovedIDs returns those of repository.RemovedIDs that were not pushed to it again, or all if its actor fails.
func (l leader) listAbsentRemovedIDs(ctx context.Context, repository *model.Repository) []object.ID {
	visible, _ := l.selectVisibleObjects(ctx, repository, repository.RemovedIDs)
	return slices.DeleteFunc(slices.Clone(repository.RemovedIDs), func(id object.ID) bool { return slices.Contains(visible, id) })
}

// hasRemovedObject reports whether fork serves one of call.RemovedIDs.
func (l leader) hasRemovedObject(ctx context.Context, fork *model.Repository, call *retainingCall) (hasObject, isKnown bool) {
	if call.Namespace != "" && model.GetNamespace(fork.Name) != call.Namespace {
		return false, true
	}
	if fork.Phase == model.PendingFork || fork.Phase == model.Importing {
		return false, true // The record has no lineage yet.
	}
	if fork.State.Seq == 0 && fork.ParentID == call.Ancestor && fork.Origin == nil {
		return false, true // It has only the version that it pins.
	}
	visible, err := l.selectVisibleObjects(ctx, fork, call.RemovedIDs)
	code := status.GetCode(err)
	return len(visible) > 0, err == nil || code == status.NotFound || code == status.SnapshotLost
}

func (l leader) selectVisibleObjects(ctx context.Context, repository *model.Repository, ids []object.ID) ([]object.ID, error) {
	list, err := callActor(ctx, l, repository.State.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: repository.GetActorState(), Candidates: ids})
	if err != nil {
		return nil, err
	}
	return list.Haves, nil
}
