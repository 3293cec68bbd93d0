package actor

import (
	"cmp"
	"context"
	"slices"

	"gitfleet/internal/model"
)

// recordState keeps state if it is the latest one that an owner has read as current. The caller holds a.mutex.
func (a *actor) recordState(state *model.RepoState) {
	if state.OwnerTerm != 0 && cmp.Or(cmp.Compare(state.OwnerTerm, a.newestState.OwnerTerm), cmp.Compare(state.Seq, a.newestState.Seq)) > 0 {
		a.newestState = *state
	}
}

// AdvanceOvertakenState replaces the state of a read by a later one, if pushes have displaced its version from the actor
// while the read waited. Loading that version again would read the whole layer, and delay the next reads even more.
//
// The later state is replaced whole, so it accounts for a collection or a new lineage between the two. It must be of the
// same term: one of an earlier term may belong to a history that a forced recovery has dropped. An unwritten state stays,
// because it loads nothing, and its first push can change the object format. So does a state that has yet
// to adopt its default branch, which the caller names in an advertisement. See journal/design/overtaken-reads.md.
func (h *Host) AdvanceOvertakenState(ctx context.Context, state *model.RepoState) {
	if state.OwnerTerm == 0 || state.Seq == 0 || state.Adoptions != 0 {
		return
	}
	active := h.resident.pinActor(ctx, state.ID, state.Lineage.Ancestors)
	active.mutex.Lock()
	defer active.mutex.Unlock()
	isResident := slices.ContainsFunc(active.committed[:], func(v *version) bool { return v.matches(state) })
	if newest := &active.newestState; !isResident && newest.OwnerTerm == state.OwnerTerm && newest.Seq > state.Seq {
		*state = *newest
	}
}
