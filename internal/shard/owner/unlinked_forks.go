package owner

import (
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/scheduler"
)

// Pins lead from a repository to all its descendants, unless it or the descendant was restored from a backup. A fork
// whose parent is not live is then unlinked: it may descend from any repository with the same root, or from any at all
// if its root is unknown.

// scannedRecordCost estimates the CPU time of decoding a record.
const scannedRecordCost = 2 * time.Microsecond

// scanPosition names the unlinked forks that a shard can have: each new one changes it.
type scanPosition struct{ term, restoredForkIndex uint64 }

// listUnlinkedForks asks every shard for the records that may descend from repository without a pin that shows it.
func (l leader) listUnlinkedForks(ctx context.Context, repository *model.Repository) (forks []model.RepoID, err error) {
	var mutex sync.Mutex
	err = l.service.router.CallEachShard(ctx, func(ctx context.Context, shard model.ShardID) error {
		call := &unlinkedCall{Shard: shard, Namespace: model.GetNamespace(repository.Name)}
		call.RootID, call.IsRestored = repository.GetRootID(), repository.Origin != nil
		response, err := router.Call(ctx, l.service.router, scanUnlinkedMethod, call)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			forks = append(forks, response.Children...)
		}
		return err
	})
	ancestors := listPinnedRepos(repository)
	for _, layerID := range repository.State.Lineage.Ancestors {
		ancestors = append(ancestors, layerID.Repo)
	}
	return slices.DeleteFunc(forks, func(id model.RepoID) bool { return slices.Contains(ancestors, id) }), err
}

// scanUnlinkedForks implements scanUnlinkedMethod. A shard without restored forks reads its records once in a term,
// unless the repository of call was restored.
func (l leader) scanUnlinkedForks(ctx context.Context, call *unlinkedCall) (*retainingResponse, error) {
	position := scanPosition{term: l.term}
	if err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		position.restoredForkIndex = c.GetRestoredForkIndex()
		return nil
	}); err != nil {
		return nil, err
	}
	response, parentPhases := new(retainingResponse), map[model.RepoID]model.Phase{}
	if !call.IsRestored && l.shard.emptyScan.Load() == position {
		return response, nil
	}
	unlinkedScanCounter.Inc()
	hasRestoredFork := false
	for afterID := (model.RepoID{}); len(response.Children) < maxRetainingForks; {
		page, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) (page []*model.Repository) {
			for record := range c.ListByID(afterID) {
				if page = append(page, record); len(page) == usagePageSize {
					break
				}
			}
			return page
		})
		if err != nil {
			return nil, err
		}
		for _, record := range page {
			hasRestoredFork = hasRestoredFork || catalog.IsRestoredFork(record)
			if isUnlinked, err := l.isUnlinked(ctx, record, call, parentPhases); err != nil {
				return nil, err
			} else if afterID = record.State.ID; isUnlinked {
				response.Children = append(response.Children, afterID)
			}
		}
		if len(page) < usagePageSize {
			if !hasRestoredFork {
				l.shard.emptyScan.Store(position)
			}
			break
		}
		key := scheduler.NewKey(call.Namespace + "/")
		if err := limiter.Get().WaitForCPU(ctx, key, usagePageSize*scannedRecordCost); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// isUnlinked reports whether record may descend from the repository of call without a pin. It caches in parentPhases.
func (l leader) isUnlinked(ctx context.Context, record *model.Repository, call *unlinkedCall, parentPhases map[model.RepoID]model.Phase) (bool, error) {
	switch {
	case record.ParentID.IsZero() || !record.RootID.IsZero() && record.RootID != call.RootID:
		return false, nil
	case slices.ContainsFunc(record.PinnedAncestors, catalog.IsUnknownAncestorID):
		return true, nil
	case record.Origin == nil && !call.IsRestored:
		return false, nil
	}
	if _, isKnown := parentPhases[record.ParentID]; !isKnown {
		key := catalog.PinKey{Parent: record.ParentID, Fork: record.State.ID}
		parent, err := router.Call(ctx, l.service.router, describeAncestorMethod, &pinCall{Key: key})
		if err != nil {
			return false, err
		}
		parentPhases[record.ParentID] = parent.Phase
	}
	return parentPhases[record.ParentID] != model.Live, nil
}
