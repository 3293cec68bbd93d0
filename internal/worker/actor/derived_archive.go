package actor

import (
	"context"
	"io"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// ArchiveWriter writes the archive of tree, whose bytes depend only on tree and options. If that is
// too large to cache, it writes nothing and returns false. It passes the measured size to checkSpace before it writes.
type ArchiveWriter func(ctx context.Context, output io.Writer, store *odb.Store, tree object.ID, options ArchiveOptions, checkSpace func(context.Context, int64) error) (isWritten bool, err error)

// OpenDerivedArchive returns the archive of tree, which must be visible, from the node that builds it for the
// whole cluster. It returns nil if that archive is not cached and cannot be.
func (v *View) OpenDerivedArchive(ctx context.Context, tree object.ID, options ArchiveOptions) (io.ReadCloser, error) {
	location, err := v.Store.Locate(tree)
	if err != nil {
		return nil, err
	}
	spec := &deriveSpec{Format: v.State.Format, Lineage: model.Lineage{Ancestors: v.State.Lineage.Ancestors}, Root: tree, Archive: &options}
	if location.Pack >= v.InheritedPackCount {
		spec.Lineage.Ancestors = append(slices.Clip(spec.Lineage.Ancestors), v.State.GetLayerID())
	}
	return (&fetchEnvironment{ctx: ctx, host: v.host, view: v}).openDerivedExtent(v.Store, spec)
}

func (e *fetchEnvironment) buildArchive(store *odb.Store, spec *deriveSpec) (*actorapi.DeriveResponse, error) {
	output, err := e.CreateExtent()
	if err != nil {
		return nil, err
	}
	defer output.Abort()
	if isWritten, err := e.host.writeArchive(e.ctx, output, store, spec.Root, *spec.Archive, e.host.extents.CheckSharedSpace); err != nil || !isWritten {
		return &actorapi.DeriveResponse{}, err
	}
	return commitDerivedExtent(output)
}
