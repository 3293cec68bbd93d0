package gc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actorapi"
)

// A repository stores exactly the objects of its own layer and of the layers in its lineage. The search reads the
// pack indexes of those, so it depends on no pin and on no parent link. See journal/design/object-search.md.

// shardSearchTimeout bounds one call. The names that remain after it are reported as unsearched.
const shardSearchTimeout = 15 * time.Second

// maxSearchAttempts bounds the versions that are tried for one name.
const maxSearchAttempts = 3

// objectSearch is the state of one shardapi.SearchObjects call.
type objectSearch struct {
	Leader
	call *shardapi.ObjectSearchCall
	// layerResults lets the forks of a repository share the lookup in a layer that they inherit.
	layerResults map[model.LayerID]bool
}

func (l Leader) searchObjects(ctx context.Context, call *shardapi.ObjectSearchCall) (*shardapi.ObjectSearchResult, error) {
	records, err := l.listNamed(ctx, call.Names...)
	if err != nil {
		return nil, err
	}
	failpoint.WaitIfHeld(failpoint.ObjectSearch)
	ctx, cancel := context.WithTimeout(ctx, shardSearchTimeout)
	defer cancel()
	search := objectSearch{Leader: l, call: call, layerResults: map[model.LayerID]bool{}}
	result := new(shardapi.ObjectSearchResult)
	for _, name := range call.Names {
		holders, err := search.searchName(ctx, name, records[name])
		if result.Holders = append(result.Holders, holders...); len(holders) == 0 && err != nil {
			result.Unsearched = append(result.Unsearched, name)
		}
	}
	return result, nil
}

// listNamed returns the current result of catalog.Catalog.ListNamed for each of names.
func (l Leader) listNamed(ctx context.Context, names ...string) (map[string][]*model.Repository, error) {
	records := map[string][]*model.Repository{}
	return records, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, name := range names {
			records[name] = c.ListNamed(name)
		}
		return nil
	})
}

// searchName returns the holders among records, which have name. A purge or a write can remove a version before its
// turn comes, so after a failure it continues with the current records, if they differ.
func (s objectSearch) searchName(ctx context.Context, name string, records []*model.Repository) ([]shardapi.RepositoryReference, error) {
	isSameVersion := func(a, b *model.Repository) bool { return a.State.GetLayerID() == b.State.GetLayerID() }
	for attempt := 1; ; attempt++ {
		var holders []shardapi.RepositoryReference
		var failure error
		for _, record := range records {
			isFound, err := s.searchRepository(ctx, record)
			if failure = cmp.Or(failure, err); isFound {
				holders = append(holders, shardapi.NewRepositoryReference(record))
			}
		}
		if failure == nil || attempt == maxSearchAttempts || ctx.Err() != nil {
			return holders, failure
		}
		current, err := s.listNamed(ctx, name)
		if err != nil || slices.EqualFunc(current[name], records, isSameVersion) {
			return holders, failure
		}
		records = current[name]
	}
}

func (s objectSearch) searchRepository(ctx context.Context, repository *model.Repository) (bool, error) {
	state := repository.GetActorState()
	hasRestrictedCopy := false
	layers := state.Lineage.Ancestors
	if s.call.IncludesHidden { // A flattening may have left the hidden objects in the layers that it copied.
		layers = state.Lineage.ListLayerIDs()
	}
	for index, layerID := range layers {
		isFound, isKnown := s.layerResults[layerID]
		if !isKnown {
			// An unwritten fork of that one layer has exactly its objects.
			view := model.RepoState{ID: state.ID, Format: state.Format, Namespace: state.Namespace}
			view.Lineage.Ancestors = []model.LayerID{layerID}
			var err error
			if isFound, err = s.searchState(ctx, view); err != nil {
				return false, err
			}
			s.layerResults[layerID] = isFound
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
	response, err := kernel.CallActor(ctx, s.Leader.Leader, state.ID, actorapi.SearchObjects, request)
	return err == nil && response.IsFound, err
}
