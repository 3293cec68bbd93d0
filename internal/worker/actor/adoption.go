package actor

import (
	"context"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// adoptFormat lets mutation select the object format, if none was chosen and no earlier mutation of the batch was
// accepted. The selection has an effect only if mutation changes something.
func (d *effectBuilder) adoptFormat(ctx context.Context, mutation *actorapi.Mutation) {
	if !d.state.Adoptions.Has(model.AdoptsFormat) || !d.isEmpty() {
		return
	}
	format := model.FindUpdateFormat(mutation.Updates)
	if mutation.LFS != nil {
		format = mutation.LFS.Format
	}
	d.state, d.inherited = new(*d.state), new(*d.inherited) // The request and the committed version keep theirs.
	d.state.Format, d.inherited.format, d.change.Format = format, format, format
	d.store = d.host.newStore(d.inherited, nil).WithAccount(budget.FromContext(ctx))
}

// adoptDefaultBranch makes a branch that accepted creates the default branch, if none was chosen. With keepsName
// only the branch that is the default already qualifies. Later mutations of the batch see the choice.
func (d *effectBuilder) adoptDefaultBranch(accepted []layer.RefChange, keepsName bool) {
	if !d.state.Adoptions.Has(model.AdoptsBranch) {
		return
	}
	var branches []string
	for index := range accepted {
		branch, isBranch := strings.CutPrefix(accepted[index].Entry.Ref.Name, protocol.BranchPrefix)
		if isBranch && accepted[index].Old.IsZero() && (!keepsName || branch == d.state.DefaultBranch) {
			branches = append(branches, branch)
		}
	}
	if len(branches) > 0 {
		d.state, d.change.DefaultBranch = new(*d.state), model.ChooseDefaultBranch(branches)
		d.state.DefaultBranch = d.change.DefaultBranch
		d.state.Adoptions &^= model.AdoptsBranch
	}
}
