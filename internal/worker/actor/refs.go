package actor

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
)

const (
	maxForkPointHaves = 8
	// listedRefBytes approximates a model.Ref and its encoding, without the name.
	listedRefBytes = 256
)

// ListRefs implements actorapi.ListRefs.
func (h *Host) ListRefs(ctx context.Context, request *actorapi.ListRefsRequest) (*model.RefList, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	totals := committed.refs.GetTotals()
	if request.Limit > 0 && totals.RefCount > request.Limit {
		return &model.RefList{Omitted: true}, nil
	}
	if err := quota.FromContext(ctx).Charge(int64(totals.RefCount*listedRefBytes + 2*totals.RefNameBytes)); err != nil {
		return nil, err
	}
	return committed.listRefs(), nil
}

func (v *version) listRefs() *model.RefList {
	list := &model.RefList{Refs: slices.AppendSeq(make([]model.Ref, 0, v.refs.Len()), v.refs.Iterate(""))}
	// A client omits from a push only what is behind an advertised id that it knows.
	// These older ids spare it a full upload after another writer moved the branch.
	list.Haves = make([]object.ID, 0, 1+len(v.own.FormerTips))
	addHave := func(id object.ID) {
		if !id.IsZero() && !slices.Contains(list.Haves, id) {
			list.Haves = append(list.Haves, id)
		}
	}
	for forkPoint := range v.refs.IterateOverridden(4 * maxForkPointHaves) {
		if addHave(forkPoint.ID); len(list.Haves) == maxForkPointHaves {
			break
		}
	}
	if root := v.inherited.lineage.Root; root != nil {
		addHave(*root)
	}
	for _, tip := range v.own.FormerTips {
		addHave(tip)
	}
	return list
}
