package fork

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/failpoint"
)

// A collection does not record which objects it removed, and a merge or a push can copy one into any fork. So every
// possible descendant counts as retaining, unless its record proves that it has only a version without those objects.
// The object search gives the exact answer for known ids. See journal/design/object-search.md.

const (
	// maxRetainingForks is the highest count, and also that of a walk which could not be completed.
	maxRetainingForks = 20_000
	retainingPageSize = 512
	// maxWalkPasses bounds how often a walk continues with the forks that have moved meanwhile.
	maxWalkPasses = 8
)

// forkWalk visits each possible descendant of a repository once.
type forkWalk struct {
	Leader
	root      *model.Repository
	isVisited map[model.RepoID]bool
	// claimIndexes has the ClaimIndex of the last listing of each repository that had descendants.
	claimIndexes map[model.RepoID]uint64
	// result collects the forks that the responses name, and otherChildren their retainingResponse.Candidates.
	result        *shardapi.CollectResponse
	otherChildren []model.RepoID
	// isIncomplete is set once a shard has failed, or more than maxRetainingForks forks were found.
	isIncomplete bool
}

// FindRetainingForks adds to result an upper bound of the descendants of repository that have objects which it has
// collected, and names those that pin a version with such objects.
func (l Leader) FindRetainingForks(ctx context.Context, repository *model.Repository, result *shardapi.CollectResponse) error {
	state := &repository.State
	if state.Collected.IsZero() && repository.Origin == nil { // A restore can omit the collections of its source.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transport.ShortTimeout)
	defer cancel()
	walk := &forkWalk{Leader: l, root: repository, result: result, isVisited: map[model.RepoID]bool{state.ID: true}}
	var pinning []model.RepoID
	children, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []model.RepoID {
		walk.isIncomplete = c.GetPinRebuild().MayLackPins()
		walk.claimIndexes = map[model.RepoID]uint64{state.ID: c.GetClaimIndex(state.ID)}
		pinning = c.ListRetainingForks(state.ID, state.ID, state.Collected, maxRetainingForks)
		return c.ListRetainingForks(state.ID, state.ID, catalog.AllVersions, maxRetainingForks)
	})
	if err != nil {
		return err
	}
	failpoint.WaitIfHeld(failpoint.ForkCount)
	call := retainingCall{Ancestor: state.ID, Collected: state.Collected}
	count := walk.visitWithMovedForks(ctx, call, pinning)
	slices.Sort(result.RetainingForkNames)
	shardapi.SortReferences(result.RetainingDeletedForks)
	count = max(count, min(len(pinning), 1)) // A purged fork keeps the bytes until it has released its pin.

	call.HasCandidates = true
	failpoint.WaitIfHeld(failpoint.CandidateCount)
	// The candidates are not named, although an older node returns their names.
	walk.result = new(shardapi.CollectResponse)
	result.RetainingForkCount = count + walk.visitWithMovedForks(ctx, call, append(children, walk.otherChildren...))
	if walk.isIncomplete {
		result.RetainingForkCount = maxRetainingForks
	}
	return nil
}

// visitWithMovedForks is visitDescendants, repeated for the forks that have released a deleted parent meanwhile.
//
// Pins always lead to each descendant: a fork claims pins on its older ancestors before it releases one. So the walk has
// missed a fork only if that has claimed a pin on a repository after the listing of its children. The walk therefore
// ends once every claim index is unchanged since its listing. See journal/bugs/count-misses-moved-fork.md.
func (w *forkWalk) visitWithMovedForks(ctx context.Context, call retainingCall, forks []model.RepoID) (count int) {
	for range maxWalkPasses {
		if call.HasCandidates {
			forks = append(forks, w.listUnlinkedForks(ctx)...)
		}
		count += w.visitDescendants(ctx, call, forks)
		listed, parentsByShard := maps.Clone(w.claimIndexes), map[model.ShardID][]model.RepoID{}
		for id := range listed {
			parentsByShard[id.Shard()] = append(parentsByShard[id.Shard()], id)
		}
		forks = nil
		for _, response := range w.sendCalls(ctx, call, parentsByShard) {
			forks = w.appendChildren(forks, response)
		}
		if maps.Equal(listed, w.claimIndexes) {
			return count + w.visitDescendants(ctx, call, forks)
		}
		failpoint.WaitIfHeld(failpoint.MovedForkCount)
	}
	w.isIncomplete = true
	return count
}

// appendChildren appends the children of response to forks, and records its listings and candidates.
func (w *forkWalk) appendChildren(forks []model.RepoID, response *retainingResponse) []model.RepoID {
	for _, listing := range response.Listings {
		if _, isParent := w.claimIndexes[listing.ID]; isParent || !listing.IsLeaf {
			w.claimIndexes[listing.ID] = listing.ClaimIndex
		}
	}
	w.otherChildren = append(w.otherChildren, response.Candidates...)
	return append(forks, response.Children...)
}

// visitDescendants sends call for forks and, level by level, for the children that the responses name.
func (w *forkWalk) visitDescendants(ctx context.Context, call retainingCall, forks []model.RepoID) (count int) {
	for len(forks) > 0 {
		forksByShard := map[model.ShardID][]model.RepoID{}
		for _, fork := range forks {
			if len(w.isVisited) >= maxRetainingForks {
				w.isIncomplete = true
			} else if !w.isVisited[fork] {
				w.isVisited[fork] = true
				forksByShard[fork.Shard()] = append(forksByShard[fork.Shard()], fork)
			}
		}
		forks = nil
		for _, response := range w.sendCalls(ctx, call, forksByShard) {
			count += response.ReadableCount
			w.result.RetainingForkNames = append(w.result.RetainingForkNames, response.LiveNames...)
			w.result.RetainingDeletedForks = append(w.result.RetainingDeletedForks, response.DeletedForks...)
			forks = w.appendChildren(forks, response)
		}
	}
	return count
}

func (w *forkWalk) sendCalls(ctx context.Context, template retainingCall, forksByShard map[model.ShardID][]model.RepoID) (responses []*retainingResponse) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentForkReads)
	for _, forks := range forksByShard {
		for page := range slices.Chunk(forks, retainingPageSize) {
			result := new(retainingResponse)
			responses = append(responses, result)
			calls.Go(func() error {
				call := template
				call.Forks = page
				response, err := router.Call(ctx, w.Router, visitRetainingMethod, &call)
				if err == nil {
					*result = *response
				}
				for _, id := range page[len(result.Listings):] { // Release 06eae7c reports none, so it lists each fork twice.
					result.Listings = append(result.Listings, listing{ID: id})
				}
				return err
			})
		}
	}
	if calls.Wait() != nil { // The collection has committed, so another shard must not fail the request.
		w.isIncomplete = true
	}
	return responses
}

func (l Leader) visitRetainingForks(ctx context.Context, call *retainingCall) (*retainingResponse, error) {
	response := new(retainingResponse)
	return response, l.viewRecoveredCatalog(ctx, func(c *catalog.Catalog) {
		for _, id := range call.Forks {
			fork := c.GetRepository(id)
			response.Listings = append(response.Listings, listing{ID: id, ClaimIndex: c.GetClaimIndex(id), IsLeaf: fork == nil || fork.PinCount == 0})
			if fork == nil {
				continue
			}
			if fork.Phase != model.Deleted && (!call.HasCandidates || call.mayHaveRemovedObjects(fork)) {
				response.ReadableCount++
			}
			if fork.Phase == model.Live && !call.HasCandidates {
				response.LiveNames = append(response.LiveNames, fork.Name)
			} else if fork.Phase == model.Restorable && !call.HasCandidates {
				response.DeletedForks = append(response.DeletedForks, shardapi.NewRepositoryReference(fork))
			}
			if fork.PinCount == 0 {
				continue
			}
			appendForks := func(forks []model.RepoID, versions model.CollectedVersions) []model.RepoID {
				return append(forks, c.ListRetainingForks(id, call.Ancestor, versions, maxRetainingForks-len(forks))...)
			}
			if call.HasCandidates {
				response.Children = appendForks(response.Children, catalog.AllVersions)
			} else {
				response.Children = appendForks(response.Children, call.Collected)
				response.Candidates = appendForks(response.Candidates, catalog.AllVersions)
			}
		}
	})
}

// mayHaveRemovedObjects is false if fork, which pins no collected version, has no pack of its own
// and inherits nothing but a version of call.Ancestor.
func (call *retainingCall) mayHaveRemovedObjects(fork *model.Repository) bool {
	layers := fork.State.Lineage.Ancestors
	switch {
	case fork.SizeBytes > 0:
		return true
	case fork.ParentID == call.Ancestor && fork.Origin == nil:
		return false
	case len(layers) == 0:
		return fork.Phase == model.PendingFork || fork.Phase == model.Importing // These have no lineage yet.
	}
	isCollected := func(layer model.LayerID) bool {
		return layer.Repo == call.Ancestor && call.Collected.Contains(layer.Seq)
	}
	return layers[len(layers)-1].Repo != call.Ancestor || slices.ContainsFunc(layers, isCollected)
}
