package actor

import (
	"context"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// VerifyRefs implements actorapi.VerifyRefs.
func (h *Host) VerifyRefs(ctx context.Context, request *actorapi.ListRefsRequest) (*actorapi.Empty, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	entries, store := layer.MergeRefEntries(committed.own), committed.getStore(ctx)
	if err := budget.FromContext(ctx).Charge(int64(len(entries) * listedRefBytes)); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Ref.ID.IsZero() {
			continue
		}
		if _, found := store.Find(entry.Ref.ID); !found {
			return nil, status.Errorf(status.Invalid, "%s names the missing object %s", entry.Ref.Name, entry.Ref.ID)
		}
	}
	return new(actorapi.Empty), nil
}
