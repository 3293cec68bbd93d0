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
	Refs               layer.Refs
	// Exclusive is set if the call has the worker's memory to itself.
	Exclusive bool

	release func()
}

// OpenView returns the repository at exactly state.Seq and activates its actor.
// The caller releases the view once. It may fail with status.NeedsExclusive.
func (h *Host) OpenView(ctx context.Context, state *model.RepoState) (*View, error) {
	committed, release, err := h.acquireVersion(ctx, state)
	if err != nil {
		return nil, err
	}
	h.waitForOutput()
	return &View{
		State:              state,
		Store:              committed.store,
		InheritedPackCount: len(committed.inherited.packs),
		Refs:               committed.refs,
		Exclusive:          h.exclusive,
		release:            release,
	}, nil
}

// Release ends the use of the view and of every slice that aliases one of its indexes,
// which are unmapped once they are unreachable.
func (v *View) Release() {
	v.release()
	runtime.KeepAlive(v.Store)
}

// RequireExclusive fails with status.NeedsExclusive in a shared worker.
func (v *View) RequireExclusive(reason string) error { return checkExclusive(v.Exclusive, reason) }
