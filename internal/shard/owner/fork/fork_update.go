package fork

import (
	"context"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// PinParentVersion returns the current version of the parent of fork, which stays readable until the
// fork is released. It returns nil if the fork may not have a further pin.
func (l Leader) PinParentVersion(ctx context.Context, fork *model.Repository) (*actorapi.ParentVersion, error) {
	if fork.IsLineageFrozen {
		return nil, nil
	}
	pinned, err := router.Call(ctx, l.Router, pinUpdateMethod, &PinCall{Key: catalog.PinKey{Parent: fork.ParentID, Fork: fork.State.ID}})
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "pin the current version of the parent: %v", err)
	}
	if pinned.Pin.Seq == 0 {
		return nil, nil
	}
	l.Config.Chunks.Prefetch(pinned.Prefetch)
	return &actorapi.ParentVersion{Lineage: pinned.Pin.Lineage, SizeBytes: pinned.Pin.InheritedBytes}, nil
}

func (l Leader) addUpdatePin(ctx context.Context, call *PinCall) (*pinResponse, error) {
	return l.State.updatePins.submitPin(call.Key, func(pins *catalog.AddPins) ([]pinResponse, error) {
		pins.IsUpdate = true
		return l.CommitPins(ctx, pins)
	})
}
