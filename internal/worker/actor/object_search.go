package actor

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// SearchObjects implements actorapi.SearchObjects. It activates no actor, so it displaces none of the busy ones.
func (h *Host) SearchObjects(ctx context.Context, request *actorapi.SearchRequest) (*actorapi.SearchResponse, error) {
	*getRequester(ctx) = request.Repo.GetFamilyKey()
	searched, err := h.loadVersion(ctx, &request.Repo, new(layer.Layer))
	if err != nil {
		return nil, err
	}
	store := searched.getStore(ctx)
	if isFound, err := hasLFSObject(ctx, store, request.IDs); isFound || err != nil {
		return &actorapi.SearchResponse{IsFound: isFound}, err
	}
	ids := slices.DeleteFunc(slices.Clone(request.IDs), func(id object.ID) bool {
		return len(id.Bytes()) != request.Repo.Format.Size()
	})
	hidden, err := visibility.NewChecker(ctx, store).SelectHidden(ids)
	isVisible := func(id object.ID) bool {
		location, found := store.Find(id)
		return found && !hidden.Contains(location)
	}
	return &actorapi.SearchResponse{IsFound: slices.ContainsFunc(ids, isVisible)}, err
}
