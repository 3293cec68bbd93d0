package actor

import (
	"cmp"
	"context"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// protectRecentObjects makes input keep the fork point, what was reachable at request.MarkSeq, what was stored later,
// and what a ref has named since.
func (h *Host) protectRecentObjects(ctx context.Context, input *housekeeping.Collection, stage *actorapi.StageRequest, inherited *inheritance, request *actorapi.CollectionRequest) error {
	state := &stage.Repo
	marked, markedStore, err := h.openOwnLayer(ctx, state, request.MarkSeq)
	if err != nil {
		return err
	}
	input.IsProtected = func(location odb.Location) bool {
		_, isOld := markedStore.FindHash(input.Store.GetHash(location))
		return !isOld
	}
	formerTargets, hasAllEvents, err := h.listFormerTargets(ctx, state, request.MarkSeq)
	if err != nil {
		return err
	}
	input.Roots = slices.Concat(input.Roots, listTargets(inherited.refs.WithLayer(marked)), formerTargets)
	if state.ForkPoint != nil {
		input.Roots = append(input.Roots, *state.ForkPoint)
	}
	switch {
	case request.MarkSeq > 0:
		return nil
	case request.HasExpiredMark:
		return h.protectRecentLayers(ctx, input, inherited, len(inherited.layers))
	}
	// A recent ancestor may have replaced the restricted layers, which precede the expired ones, by a merge from its parent.
	if root := inherited.lineage.Root; root != nil && !stage.IsRestrictionExpired {
		input.Roots = append(input.Roots, *root)
	}
	if targets := model.MergeTargetLists(math.MaxInt, stage.FormerTargets...); targets != nil {
		input.Roots = append(input.Roots, targets.IDs...)
		hasAllEvents = hasAllEvents && !targets.IsUnknown
	}
	if !hasAllEvents {
		return h.protectRecentLayers(ctx, input, inherited, 0)
	}
	return h.protectRecentLayers(ctx, input, inherited, stage.ExpiredLayerCount)
}

// protectRecentLayers treats the oldest expiredCount ancestors as the marked version: input keeps
// what was reachable in that, and every visible object of the later ancestors.
func (h *Host) protectRecentLayers(ctx context.Context, input *housekeeping.Collection, inherited *inheritance, expiredCount int) error {
	lineage := &inherited.lineage
	if expiredCount > lineage.RestrictedCount {
		input.ProtectedLayerCount = len(inherited.layers) - expiredCount
		expiredRefs, err := h.loadAncestorRefs(ctx, inherited, lineage.RestrictedCount, expiredCount)
		input.Roots = append(input.Roots, listTargets(expiredRefs)...)
		return err
	}
	input.ProtectedLayerCount = len(inherited.layers) - lineage.RestrictedCount
	if lineage.Root != nil {
		input.Roots = append(input.Roots, *lineage.Root)
	}
	if lineage.TagList == nil {
		return nil
	}
	_, tags, err := input.Store.ReadObject(*lineage.TagList)
	for hash := range slices.Chunk(tags, inherited.format.Size()) {
		input.Roots = append(input.Roots, object.NewID(hash))
	}
	return err
}

// selectCopiedTargets returns the model.Change.CopiedTargets of an effect after which v inherits only lineage.
// The other former targets are among the copied objects, whose retention starts again.
func (v *version) selectCopiedTargets(stage *actorapi.StageRequest, lineage model.Lineage) *model.TargetList {
	keptCount := len(lineage.Ancestors)
	if keptCount == lineage.RestrictedCount {
		return nil
	}
	if len(stage.FormerTargets) == 0 {
		return &model.TargetList{IsUnknown: true}
	}
	targets := model.MergeTargetLists(math.MaxInt, stage.FormerTargets[keptCount:len(v.inherited.layers)]...)
	if targets != nil {
		keptPackCount := v.inherited.countPacks(keptCount)
		targets.IDs = slices.DeleteFunc(targets.IDs, func(id object.ID) bool {
			oldest, found := v.store.Find(id)
			return !found || oldest.Pack >= keptPackCount
		})
	}
	return model.MergeTargetLists(model.MaxCopiedTargets, targets)
}

// ListFormerTargets implements actorapi.ListFormerTargets.
func (h *Host) ListFormerTargets(ctx context.Context, request *actorapi.EventsRequest) (*model.TargetList, error) {
	ids, hasAllEvents, err := h.listFormerTargets(ctx, &request.Repo, request.AfterSeq)
	targets := model.MergeTargetLists(actorapi.MaxFormerTargets, &model.TargetList{IDs: ids, IsUnknown: !hasAllEvents})
	return cmp.Or(targets, new(model.TargetList)), err
}

// listFormerTargets returns objects that reach whatever a ref has left after seq. Unless hasAllEvents is set, that
// holds only for a seq from that of the repository's garbage mark.
func (h *Host) listFormerTargets(ctx context.Context, state *model.RepoState, seq uint64) (ids []object.ID, hasAllEvents bool, _ error) {
	for hasAllEvents = true; seq < state.Seq; {
		page, err := h.ReadEvents(ctx, &actorapi.EventsRequest{Repo: *state, AfterSeq: seq})
		if status.GetCode(err) == status.Invalid {
			dropped, oldestCursor, readError := repodb.ReadDroppedTargets(budget.FromContext(ctx), h.dataDirectory, state.ID, seq)
			if readError == nil && oldestCursor > seq {
				ids, seq, hasAllEvents = append(ids, dropped...), oldestCursor, false
				continue
			}
			err = cmp.Or(readError, err)
		}
		if err != nil {
			return nil, false, err
		}
		for _, event := range page.Events {
			for _, update := range event.Updates {
				ids = append(ids, update.Old)
			}
		}
		seq = page.LastSeq
	}
	return slices.DeleteFunc(ids, object.ID.IsZero), hasAllEvents, nil
}
