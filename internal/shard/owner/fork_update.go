package owner

import (
	"context"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// pinParentVersion returns the current version of the parent of fork, which stays readable until the
// fork is released. It returns nil if the fork may not have a further pin.
func (l leader) pinParentVersion(ctx context.Context, fork *model.Repository) (*actorapi.ParentVersion, error) {
	if fork.IsLineageFrozen {
		return nil, nil
	}
	pinned, err := router.Call(ctx, l.service.router, pinUpdateMethod, &pinCall{Key: catalog.PinKey{Parent: fork.ParentID, Fork: fork.State.ID}})
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "pin the current version of the parent: %v", err)
	}
	if pinned.Pin.Seq == 0 {
		return nil, nil
	}
	l.service.config.Chunks.Prefetch(pinned.Prefetch)
	return &actorapi.ParentVersion{Lineage: pinned.Pin.Lineage, SizeBytes: pinned.Pin.InheritedBytes}, nil
}

func (l leader) addUpdatePin(ctx context.Context, call *pinCall) (*pinResponse, error) {
	response, err := l.shard.updatePins.submitPin(call.Key, func(pins *catalog.AddPins) ([]pinResponse, error) {
		pins.IsUpdate = true
		return l.commitPins(ctx, pins)
	})
	if err != nil {
		return nil, err
	}
	return replica.QueryCatalog(l.replica, func(c *catalog.Catalog) *pinResponse {
		// Before cluster version 4, the pin of a restored fork cannot get a lineage. The merge then copies the objects.
		if !c.HasPinLineage(call.Key, response.Pin.Seq) {
			return new(pinResponse)
		}
		return response
	})
}
