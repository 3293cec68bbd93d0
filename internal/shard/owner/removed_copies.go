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
// With includesHidden it also omits those that repository has only hidden, which each later fork inherits.
func (l leader) listAbsentRemovedIDs(ctx context.Context, repository *model.Repository, includesHidden bool) []object.ID {
	present, _ := l.selectPresentObjects(ctx, repository, repository.RemovedIDs, includesHidden)
	return slices.DeleteFunc(slices.Clone(repository.RemovedIDs), func(id object.ID) bool { return slices.Contains(present, id) })
}

// listCopiedIDs returns actorapi.CollectionRequest.CopiedIDs. It leaves half of the sample to the new collection.
func (l leader) listCopiedIDs(id model.RepoID, isAdmin bool) ([]object.ID, error) {
	repository, err := l.replica.GetLiveRepository(id)
	if err != nil || len(repository.RemovedIDs) == 0 {
		return nil, err
	}
	forks, err := l.findRetainingForks(l.ctx, repository, isAdmin)
	copiedIDs := slices.DeleteFunc(slices.Clone(repository.RemovedIDs), func(id object.ID) bool { return !slices.Contains(forks.CopiedIDs, id) })
	if forks.IsPartial { // Any of the other ids may identify a copy.
		otherIDs := slices.DeleteFunc(slices.Clone(repository.RemovedIDs), func(id object.ID) bool { return slices.Contains(copiedIDs, id) })
		copiedIDs = append(copiedIDs, otherIDs...)
	}
	return copiedIDs[:min(len(copiedIDs), model.MaxRemovedIDs/2)], err
}

func (call *retainingCall) excludesFork(fork *model.Repository) bool {
	return call.Namespace != "" && model.GetNamespace(fork.Name) != call.Namespace
}

// mayHaveCopies is false if the record of fork has no lineage yet, or if fork has only the version that it pins.
func (call *retainingCall) mayHaveCopies(fork *model.Repository) bool {
	if fork.Phase == model.PendingFork || fork.Phase == model.Importing {
		return false
	}
	return fork.State.Seq != 0 || fork.ParentID != call.Ancestor || fork.Origin != nil
}

// selectRemovedObjects returns those of call.RemovedIDs that fork serves, or else those of call.UnstoredIDs that it stores.
func (l leader) selectRemovedObjects(ctx context.Context, fork *model.Repository, call *retainingCall) (ids []object.ID, isKnown bool) {
	if call.excludesFork(fork) || !call.mayHaveCopies(fork) {
		return nil, true
	}
	ids, err := l.selectPresentObjects(ctx, fork, call.RemovedIDs, false)
	if err == nil && len(ids) == 0 && len(call.UnstoredIDs) > 0 && fork.State.Lineage.RestrictedCount > 0 {
		ids, err = l.selectPresentObjects(ctx, fork, call.UnstoredIDs, true)
	}
	code := status.GetCode(err)
	return ids, err == nil || code == status.NotFound || code == status.SnapshotLost
}

func (l leader) selectPresentObjects(ctx context.Context, repository *model.Repository, ids []object.ID, includesHidden bool) ([]object.ID, error) {
	list, err := callActor(ctx, l, repository.State.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: repository.GetActorState(), Candidates: ids, IncludesHidden: includesHidden})
	if err != nil {
		return nil, err
	}
	return list.Haves, nil
}
