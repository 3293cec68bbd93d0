package actor

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

const (
	maxForkPointHaves = 8
	// listedRefBytes approximates a model.Ref and its encoding, without the name.
	listedRefBytes = 256
)

// ListRefs implements actorapi.ListRefs.
func (h *Host) ListRefs(ctx context.Context, request *actorapi.ListRefsRequest) (*model.RefList, error) {
	if len(request.Candidates) > 0 {
		return h.selectVisibleCandidates(ctx, request)
	}
	h.AdvanceOvertakenState(ctx, &request.Repo)
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	totals := committed.refs.GetTotals()
	if request.Limit > 0 && totals.RefCount > request.Limit {
		list := committed.listRuns(request.Repo.DefaultBranch, request.Repo.Collected.End > 0, func(hash model.RefRunHash) bool {
			return request.NeedsRunData && !slices.Contains(request.KnownRuns, hash)
		})
		return list, budget.FromContext(ctx).Charge(int64(list.Msgsize()))
	}
	if err := budget.FromContext(ctx).Charge(int64(totals.RefCount*listedRefBytes + 2*totals.RefNameBytes)); err != nil {
		return nil, err
	}
	return committed.listRefs(request.Repo.DefaultBranch, request.Repo.Collected.End > 0), nil
}

func (v *version) listRefs(defaultBranch string, hasCollected bool) *model.RefList {
	return &model.RefList{Refs: slices.AppendSeq(make([]model.Ref, 0, v.refs.Len()), v.refs.Iterate("")), Haves: v.listHaves(defaultBranch, hasCollected)}
}

// listRuns is listRefs for a long list. needsData selects the large runs that have their Data.
func (v *version) listRuns(defaultBranch string, hasCollected bool, needsData func(model.RefRunHash) bool) *model.RefList {
	return &model.RefList{Omitted: true, Runs: v.refs.ExportRuns(needsData), Haves: v.listHaves(defaultBranch, hasCollected)}
}

// listHaves takes whether a collection has ever removed objects of the repository.
func (v *version) listHaves(defaultBranch string, hasCollected bool) []object.ID {
	// A client omits from a push only what is behind an advertised id that it knows.
	// These older ids spare it a full upload after another writer moved the branch.
	haves := make([]object.ID, 0, 1+len(v.own.FormerTips))
	addHave := func(id object.ID) {
		if !id.IsZero() && !slices.Contains(haves, id) {
			haves = append(haves, id)
		}
	}
	addHave(v.refs.FindOverridden(protocol.BranchPrefix + defaultBranch))
	for forkPoint := range v.refs.IterateOverridden(4 * maxForkPointHaves) {
		if addHave(forkPoint.ID); len(haves) == maxForkPointHaves {
			break
		}
	}
	if root := v.inherited.lineage.Root; root != nil {
		addHave(*root)
	}
	for _, tip := range v.own.FormerTips {
		if !hasCollected || v.store.HasUnrestrictedCopy(tip[:v.store.GetFormat().Size()]) {
			addHave(tip)
		}
	}
	return haves
}
