package actor

import (
	"context"
	"runtime"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/layer"
	"gitfleet/internal/model"
)

// View is a repository at one committed sequence number. It is immutable.
type View struct {
	State *model.RepoState
	// Store lists InheritedPackCount inherited packs and then the repository's own.
	Store              *odb.Store
	InheritedPackCount int
	// RestrictedPackCount is the number of leading packs that may hold hidden objects.
	RestrictedPackCount int
	Refs                layer.Refs
}

// OpenView returns the repository at exactly state.Seq and activates its actor.
// The caller releases the view.
func (h *Host) OpenView(ctx context.Context, state *model.RepoState) (*View, error) {
	_, committed, err := h.getVersion(ctx, state)
	if err != nil {
		return nil, err
	}
	inherited := committed.inherited
	return &View{
		State: state, Store: committed.getStore(ctx), Refs: committed.refs,
		InheritedPackCount: len(inherited.packs), RestrictedPackCount: inherited.countPacks(inherited.lineage.RestrictedCount),
	}, nil
}

// Release ends the use of the view and of every slice that aliases one of its indexes,
// which are unmapped once they are unreachable.
func (v *View) Release() { runtime.KeepAlive(v.Store) }
