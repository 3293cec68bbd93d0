package owner

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

const (
	// maxRetainingForks is the highest count of findRetainingForks.
	maxRetainingForks = 20_000
	retainingPageSize = 512
)

// findRetainingForks returns the descendants of repository that have objects which it has collected.
// ReadableCount is 0 only if no fork pins such a version or has one of repository.RemovedIDs.
// A fork whose shard does not answer in time counts without its own forks.
func (l leader) findRetainingForks(ctx context.Context, repository *model.Repository, isAdmin bool) (total retainingResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, transport.ShortTimeout)
	defer cancel()
	state := &repository.State
	var retaining, candidates []model.RepoID
	if retaining, err = replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []model.RepoID {
		candidates = listCandidateForks(c, state.ID, repository.RemovedIDs, maxRetainingForks)
		return c.ListRetainingForks(state.ID, state.ID, state.Collected, maxRetainingForks)
	}); err != nil {
		return total, err
	}
	call, isVisited := retainingCall{Ancestor: state.ID, Collected: state.Collected}, map[model.RepoID]bool{}
	if !isAdmin {
		call.Namespace = model.GetNamespace(repository.Name)
	}
	if len(candidates) > 0 {
		call.RemovedIDs = l.listAbsentRemovedIDs(ctx, repository, false)
		if isAdmin { // The count would confirm another token's guess of a hidden object.
			call.UnstoredIDs = l.listAbsentRemovedIDs(ctx, repository, true)
		}
	}
	visitLevel := func(level []model.RepoID) {
		forksByShard := map[model.ShardID][]model.RepoID{}
		for _, fork := range level {
			if !isVisited[fork] && len(isVisited) < maxRetainingForks {
				isVisited[fork] = true
				forksByShard[fork.Shard()] = append(forksByShard[fork.Shard()], fork)
			}
		}
		for _, response := range l.sendRetainingCalls(ctx, call, forksByShard) {
			total.ReadableCount += response.ReadableCount
			total.IsPartial = total.IsPartial || response.IsPartial
			total.LiveNames, total.CopiedIDs = append(total.LiveNames, response.LiveNames...), append(total.CopiedIDs, response.CopiedIDs...)
			retaining, candidates = append(retaining, response.Children...), append(candidates, response.Candidates...)
		}
	}
	for level := retaining; len(level) > 0; level = retaining {
		retaining = nil
		visitLevel(level)
	}
	minCount := min(len(isVisited), 1)
	call.HasCandidates = true
	for level := candidates; len(level) > 0 && len(call.RemovedIDs) > 0; level = candidates {
		candidates = nil
		visitLevel(level)
	}
	slices.Sort(total.LiveNames)
	total.ReadableCount = max(total.ReadableCount, minCount)
	return total, nil
}

func (l leader) sendRetainingCalls(ctx context.Context, template retainingCall, forksByShard map[model.ShardID][]model.RepoID) (responses []*retainingResponse) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentForkReads)
	for _, forks := range forksByShard {
		for page := range slices.Chunk(forks, retainingPageSize) {
			result := &retainingResponse{ReadableCount: len(page), IsPartial: true}
			responses = append(responses, result)
			calls.Go(func() error {
				call := template
				call.Forks = page
				response, err := router.Call(ctx, l.service.router, visitRetainingMethod, &call)
				if err == nil {
					*result = *response
				}
				return err
			})
		}
	}
	_ = calls.Wait() // The collection has committed, so another shard must not fail the request.
	return responses
}

func (l leader) visitRetainingForks(ctx context.Context, call *retainingCall) (*retainingResponse, error) {
	response := new(retainingResponse)
	var readable []*model.Repository
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, id := range call.Forks {
			fork := c.GetRepository(id)
			if fork != nil && fork.Phase != model.Deleted {
				readable = append(readable, fork)
			}
			if fork == nil || fork.PinCount == 0 {
				continue
			}
			response.Candidates = append(response.Candidates, listCandidateForks(c, id, call.RemovedIDs, maxRetainingForks-len(response.Candidates))...)
			if !call.HasCandidates {
				limit := maxRetainingForks - len(response.Children)
				response.Children = append(response.Children, c.ListRetainingForks(id, call.Ancestor, call.Collected, limit)...)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, fork := range readable {
		isRetaining, isKnown := true, true
		if call.HasCandidates {
			var ids []object.ID
			ids, isKnown = l.selectRemovedObjects(ctx, fork, call)
			if isRetaining = len(ids) > 0; isRetaining {
				response.CopiedIDs = append(response.CopiedIDs, ids[0])
			} else if !isKnown || call.excludesFork(fork) || call.Namespace != "" && fork.State.Lineage.RestrictedCount > 0 {
				response.IsPartial = response.IsPartial || call.mayHaveCopies(fork)
			}
		}
		if isRetaining || !isKnown {
			response.ReadableCount++
		}
		if isRetaining && fork.Phase == model.Live {
			response.LiveNames = append(response.LiveNames, fork.Name)
		}
	}
	return response, nil
}
