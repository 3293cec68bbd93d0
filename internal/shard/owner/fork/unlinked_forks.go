package fork

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

const (
	scanPageSize = 256
	// scannedRecordCost estimates the CPU time of decoding a record.
	scannedRecordCost = 2 * time.Microsecond
)

// scanPosition names the unlinked forks that a shard can have: each new one changes it.
type scanPosition struct{ term, restoredForkIndex uint64 }

// listUnlinkedForks asks every shard for the records that may descend from w.root without a pin that shows it.
func (w *forkWalk) listUnlinkedForks(ctx context.Context) (forks []model.RepoID) {
	var mutex sync.Mutex
	repository := w.root
	err := w.Router.CallEachShard(ctx, func(ctx context.Context, shard model.ShardID) error {
		call := &UnlinkedCall{Shard: shard, Namespace: model.GetNamespace(repository.Name)}
		call.RootID, call.IsRestored = repository.GetRootID(), repository.Origin != nil
		response, err := router.Call(ctx, w.Router, scanUnlinkedMethod, call)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			forks = w.appendChildren(forks, response)
		}
		return err
	})
	w.isIncomplete = w.isIncomplete || err != nil
	ancestors := ListPinnedRepos(repository)
	for _, layerID := range repository.State.Lineage.Ancestors {
		ancestors = append(ancestors, layerID.Repo)
	}
	return slices.DeleteFunc(forks, func(id model.RepoID) bool { return slices.Contains(ancestors, id) })
}

// ScanUnlinkedForks implements scanUnlinkedMethod. A shard without restored forks reads its records once in a term,
// unless the repository of call was restored.
func (l Leader) ScanUnlinkedForks(ctx context.Context, call *UnlinkedCall) (*retainingResponse, error) {
	// A fork that releases an unlinked one becomes a child of the unknown ancestor.
	position, unknown := scanPosition{term: l.Term}, listing{ID: catalog.GetUnknownAncestorID(l.ShardID)}
	if err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		position.restoredForkIndex, unknown.ClaimIndex = c.GetRestoredForkIndex(), c.GetClaimIndex(unknown.ID)
		return nil
	}); err != nil {
		return nil, err
	}
	response, parentPhases := &retainingResponse{Listings: []listing{unknown}}, map[model.RepoID]model.Phase{}
	if !call.IsRestored && l.State.emptyScan.Load() == position {
		return response, nil
	}
	unlinkedScanCounter.Inc()
	hasRestoredFork := false
	for afterID := (model.RepoID{}); len(response.Children) < maxRetainingForks; {
		page, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) (page []*model.Repository) {
			for record := range c.ListByID(afterID) {
				if page = append(page, record); len(page) == scanPageSize {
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
		if len(page) < scanPageSize {
			if !hasRestoredFork {
				l.State.emptyScan.Store(position)
			}
			break
		}
		key := scheduler.NewKey(call.Namespace + "/")
		if err := limiter.Get().WaitForCPU(ctx, key, scanPageSize*scannedRecordCost); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// isUnlinked reports whether record may descend from the repository of call without a pin. It caches in parentPhases.
func (l Leader) isUnlinked(ctx context.Context, record *model.Repository, call *UnlinkedCall, parentPhases map[model.RepoID]model.Phase) (bool, error) {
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
		parent, err := router.Call(ctx, l.Router, DescribeAncestorMethod, &PinCall{Key: key})
		if err != nil {
			return false, err
		}
		parentPhases[record.ParentID] = parent.Phase
	}
	return parentPhases[record.ParentID] != model.Live, nil
}

var unlinkedScanCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "gitfleet_shard_fork_scans_total", Help: "Scans of all records of a shard for the forks that a restore has unlinked."})
