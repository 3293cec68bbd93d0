package owner

import (
	"context"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actorapi"
)

// A repository stores exactly the objects of its own layer and of the layers in its lineage. The search reads the
// pack indexes of those, so it depends on no pin and on no parent link. See journal/design/object-search.md.

// shardSearchTimeout bounds one call. The names that remain after it are reported as unsearched.
const shardSearchTimeout = 15 * time.Second

// objectSearch is the state of one shardapi.SearchObjects call.
type objectSearch struct {
	leader
	call *shardapi.ObjectSearchCall
	// layerResults lets the forks of a repository share the lookup in a layer that they inherit.
	layerResults map[model.Snapshot]bool
}

func (l leader) searchObjects(ctx context.Context, call *shardapi.ObjectSearchCall) (*shardapi.ObjectSearchResult, error) {
	records := map[string][]*model.Repository{}
	if err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, name := range call.Names {
			records[name] = c.ListNamed(name)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, shardSearchTimeout)
	defer cancel()
	search := objectSearch{leader: l, call: call, layerResults: map[model.Snapshot]bool{}}
	result := new(shardapi.ObjectSearchResult)
	for _, name := range call.Names {
		isHolder, hasFailed := false, false
		for _, repository := range records[name] {
			isFound, err := search.searchRepository(ctx, repository)
			isHolder, hasFailed = isHolder || isFound, hasFailed || err != nil
		}
		if isHolder {
			result.Holders = append(result.Holders, name)
		} else if hasFailed {
			result.Unsearched = append(result.Unsearched, name)
		}
	}
	return result, nil
}

func (s objectSearch) searchRepository(ctx context.Context, repository *model.Repository) (bool, error) {
	state := repository.GetActorState()
	hasRestrictedCopy := false
	layers := state.Lineage.Ancestors
	if s.call.IncludesHidden { // A flattening may have left the hidden objects in the layers that it copied.
		layers = state.Lineage.ListSnapshots()
	}
	for index, snapshot := range layers {
		isFound, isKnown := s.layerResults[snapshot]
		if !isKnown {
			// An unwritten fork of that one layer has exactly its objects.
			view := model.RepoState{ID: state.ID, Format: state.Format, Namespace: state.Namespace}
			view.Lineage.Ancestors = []model.Snapshot{snapshot}
			var err error
			if isFound, err = s.searchState(ctx, view); err != nil {
				return false, err
			}
			s.layerResults[snapshot] = isFound
		}
		if isFound && (index >= state.Lineage.RestrictedCount || s.call.IncludesHidden) {
			return true, nil
		}
		hasRestrictedCopy = hasRestrictedCopy || isFound
	}
	if hasRestrictedCopy { // Only the whole state tells whether that copy is visible.
		return s.searchState(ctx, state)
	}
	if state.Seq == 0 {
		return false, nil
	}
	state.Lineage = model.Lineage{}
	return s.searchState(ctx, state)
}

// searchState reports whether a repository in state would serve one of the objects. It yields to other requests.
func (s objectSearch) searchState(ctx context.Context, state model.RepoState) (bool, error) {
	request := &actorapi.SearchRequest{Repo: state, IDs: s.call.IDs}
	key := scheduler.NewKey(model.GetNamespace(s.call.Names[0]) + "/")
	if err := limiter.Get().WaitForCPU(ctx, key, limiter.RequestCost+limiter.EstimateMessageCost(request.Msgsize())); err != nil {
		return false, err
	}
	response, err := callActor(ctx, s.leader, state.ID, actorapi.SearchObjects, request)
	return err == nil && response.IsFound, err
}
