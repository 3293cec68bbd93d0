package owner

import (
	"context"
	"encoding/binary"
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

// getUnknownAncestorID returns the id that a fork in shard adds to its PinnedAncestors before it releases a restored
// fork, which may have been unlinked. No repository has that id.
func getUnknownAncestorID(shard model.ShardID) (id model.RepoID) {
	binary.BigEndian.PutUint32(id[:], uint32(shard))
	return id
}

func isUnknownAncestorID(id model.RepoID) bool { return id == getUnknownAncestorID(id.Shard()) }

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
	for _, snapshot := range repository.State.Lineage.Ancestors {
		ancestors = append(ancestors, snapshot.Repo)
	}
	return slices.DeleteFunc(forks, func(id model.RepoID) bool { return slices.Contains(ancestors, id) }), err
}

// scanUnlinkedForks implements scanUnlinkedMethod.
func (l leader) scanUnlinkedForks(ctx context.Context, call *unlinkedCall) (*retainingResponse, error) {
	if err := l.viewConfirmedCatalog(ctx, func(*catalog.Catalog) error { return nil }); err != nil {
		return nil, err
	}
	response, parentPhases := new(retainingResponse), map[model.RepoID]model.Phase{}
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
			if isUnlinked, err := l.isUnlinked(ctx, record, call, parentPhases); err != nil {
				return nil, err
			} else if afterID = record.State.ID; isUnlinked {
				response.Children = append(response.Children, afterID)
			}
		}
		if len(page) < usagePageSize {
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
	case slices.ContainsFunc(record.PinnedAncestors, isUnknownAncestorID):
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
