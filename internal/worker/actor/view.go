package actor

import (
	"context"
	"runtime"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// View is a repository at one committed sequence number. It is immutable.
type View struct {
	State *model.RepoState
	// Store lists InheritedPackCount inherited packs and then the repository's own.
	Store              *odb.Store
	InheritedPackCount int
	// Visibility decides whether a client may name an object. Store also finds those that a fork hides.
	Visibility visibility.Checker
	Refs       layer.Refs
	host       *Host
}

// OpenView returns the repository at exactly state.Seq and activates its actor.
// The caller releases the view.
func (h *Host) OpenView(ctx context.Context, state *model.RepoState) (*View, error) {
	_, committed, err := h.getVersion(ctx, state)
	if err != nil {
		return nil, err
	}
	store := committed.getStore(ctx)
	return &View{State: state, Store: store, InheritedPackCount: len(committed.inherited.packs), Visibility: visibility.NewChecker(ctx, store), Refs: committed.refs, host: h}, nil
}

// Release ends the use of the view and of every slice that aliases one of its indexes,
// which are unmapped once they are unreachable.
func (v *View) Release() { runtime.KeepAlive(v.Store) }
