package actor

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// selectClonedTips keeps the commits of wants that listRefs does not advertise anyway.
func selectClonedTips(view *View, wants []object.ID) []object.ID {
	state := view.State
	head, _ := view.Refs.Find(protocol.BranchPrefix + state.DefaultBranch)
	return slices.DeleteFunc(wants, func(id object.ID) bool {
		if state.Seq == 0 && id == head.ID || state.Lineage.Root != nil && id == *state.Lineage.Root {
			return true
		}
		location, found := view.Store.Find(id)
		return !found || view.Store.GetType(location) != object.TypeCommit
	})
}

// selectVisibleCandidates answers a ListRefs with Candidates.
func (h *Host) selectVisibleCandidates(ctx context.Context, request *actorapi.ListRefsRequest) (*model.RefList, error) {
	view, err := h.OpenView(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	list := new(model.RefList)
	hidden, err := view.Visibility.SelectHidden(request.Candidates)
	for _, id := range request.Candidates {
		if location, found := view.Store.Find(id); found && !hidden.Contains(location) {
			list.Haves = append(list.Haves, id)
		}
	}
	return list, err
}
