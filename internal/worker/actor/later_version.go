package actor

import (
	"context"
	"math"
	"runtime"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// DescribeLaterVersion implements actorapi.DescribeLaterVersion. It does not activate the actor.
func (h *Host) DescribeLaterVersion(ctx context.Context, request *actorapi.LaterVersionRequest) (*model.LaterVersion, error) {
	state := &request.Repo
	own, err := repodb.Load(budget.FromContext(ctx), h.dataDirectory, model.LayerID{Repo: state.ID, Seq: math.MaxInt64}, state.Seq+1)
	if err != nil {
		return nil, err
	}
	*getRequester(ctx) = state.GetFamilyKey()
	inherited, err := h.loadInheritance(ctx, state.Format, state.Lineage)
	if err != nil {
		return nil, err
	}
	loaded, err := h.buildVersion(ctx, inherited, own)
	if err == nil && request.IsFork {
		err = loaded.checkLineage(ctx)
	}
	if err != nil {
		return nil, err
	}
	later := &model.LaterVersion{Layer: own.GetSnapshot(state.ID), SizeBytes: sumPackSizes(own)}
	for _, stored := range own.Packs {
		later.Extents = append(later.Extents, stored.ListFiles()...)
	}
	if state.Adoptions.Has(model.AdoptsBranch) {
		var branches []string
		for ref := range loaded.refs.Iterate(protocol.BranchPrefix) {
			branches = append(branches, strings.TrimPrefix(ref.Name, protocol.BranchPrefix))
		}
		if branches != nil {
			later.DefaultBranch = model.ChooseDefaultBranch(branches)
		}
	}
	return later, nil
}

// checkLineage fails with status.Invalid unless the inherited layers of v complete its own layer.
// A database does not store the lineage, and an effect can have replaced it.
func (v *version) checkLineage(ctx context.Context) error {
	store := v.getStore(ctx)
	defer runtime.KeepAlive(store)
	missing, err := store.FindMissingLink(len(v.inherited.packs))
	if err != nil {
		return err
	}
	var targets, externals []object.ID
	for ref := range v.refs.Iterate("") {
		if _, found := store.Find(ref.ID); !found {
			missing = ref.ID
		}
		targets = append(targets, ref.ID)
	}
	if !missing.IsZero() {
		return status.Errorf(status.Invalid, "seq %d needs object %s, which the lineage lacks", v.own.Seq, missing)
	}
	if len(targets) != v.refs.Len() {
		return status.Errorf(status.Invalid, "seq %d has %d refs with this lineage, expected %d", v.own.Seq, len(targets), v.refs.Len())
	}
	for _, opened := range store.ListPacks()[len(v.inherited.packs):] {
		for external := range opened.Index.CountExternals() {
			externals = append(externals, opened.Index.GetID(opened.Index.Len()+external))
		}
	}
	hidden, err := visibility.NewChecker(ctx, store).SelectHiddenCommits(targets, externals)
	if err == nil && hidden.Len() > 0 {
		return status.Errorf(status.Invalid, "seq %d needs %d commits that the lineage hides", v.own.Seq, hidden.Len())
	}
	return err
}
