package owner

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

const (
	// maxRetainingForks is the highest count of findRetainingForks.
	maxRetainingForks = 20_000
	retainingPageSize = 512
)

// findRetainingForks returns the number of descendants of repository that have objects which it has collected.
// It is 0 only if no fork pins such a version. A fork whose shard does not answer in time counts without its own forks.
func (l leader) findRetainingForks(ctx context.Context, repository *model.Repository) (count int, liveNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, transport.ShortTimeout)
	defer cancel()
	state := &repository.State
	level, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []model.RepoID {
		return c.ListRetainingForks(state.ID, state.ID, state.Collected, maxRetainingForks)
	})
	isVisited := map[model.RepoID]bool{}
	for len(level) > 0 {
		forksByShard := map[model.ShardID][]model.RepoID{}
		for _, fork := range level {
			if !isVisited[fork] && len(isVisited) < maxRetainingForks {
				isVisited[fork] = true
				forksByShard[fork.Shard()] = append(forksByShard[fork.Shard()], fork)
			}
		}
		level = nil
		for _, response := range l.sendRetainingCalls(ctx, state, forksByShard) {
			count += response.ReadableCount
			liveNames = append(liveNames, response.LiveNames...)
			level = append(level, response.Children...)
		}
	}
	slices.Sort(liveNames)
	return max(count, min(len(isVisited), 1)), liveNames, err
}

func (l leader) sendRetainingCalls(ctx context.Context, ancestor *model.RepoState, forksByShard map[model.ShardID][]model.RepoID) (responses []*retainingResponse) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentForkReads)
	for _, forks := range forksByShard {
		for page := range slices.Chunk(forks, retainingPageSize) {
			result := &retainingResponse{ReadableCount: len(page)}
			responses = append(responses, result)
			calls.Go(func() error {
				response, err := router.Call(ctx, l.service.router, visitRetainingMethod, &retainingCall{Ancestor: ancestor.ID, Collected: ancestor.Collected, Forks: page})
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
	return response, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, id := range call.Forks {
			fork := c.GetRepository(id)
			if fork != nil && fork.Phase != model.Deleted {
				response.ReadableCount++
			}
			if fork != nil && fork.Phase == model.Live {
				response.LiveNames = append(response.LiveNames, fork.Name)
			}
			if fork != nil && fork.PinCount > 0 {
				limit := maxRetainingForks - len(response.Children)
				response.Children = append(response.Children, c.ListRetainingForks(id, call.Ancestor, call.Collected, limit)...)
			}
		}
		return nil
	})
}
