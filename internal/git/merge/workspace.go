// Package merge computes three-way merges of trees, and the commits that bring a source commit onto a branch.
//
// Invariant: a result has the tree that Git's default strategy, ort, produces. Whatever could make
// Git produce another tree or a conflict is a *Refusal. See journal/design/server-side-merge.md.
package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

const (
	// maxCreatedBytes bounds the new objects of one workspace, which are in memory.
	maxCreatedBytes = 32 << 20
	// maxReadBytes bounds the work of one workspace, since a few objects can describe exponentially many directories.
	maxReadBytes = 1 << 30
	// objectOverheadBytes is what reading or creating an object counts as, besides its content.
	objectOverheadBytes = 512
	// scanSpeedup is how much faster a byte of a tree is compared than inflated and hashed.
	scanSpeedup = 4
)

// Refusal is the error of a merge that conflicts, is not supported or exceeds a limit.
type Refusal struct {
	Reason string
	// Conflicts has up to MaxConflicts elements, in path order. It is empty if no path is the cause.
	Conflicts []model.Conflict
	// IsLimit is set if the size of the merge is the cause, and not its content.
	IsLimit bool
}

func (r *Refusal) Error() string { return r.Reason }

func isRefusal(err error) bool {
	_, found := errors.AsType[*Refusal](err)
	return found
}

func newRefusal(format string, arguments ...any) error {
	return &Refusal{Reason: fmt.Sprintf(format, arguments...)}
}

// NewLimitRefusal returns a Refusal with IsLimit.
func NewLimitRefusal(format string, arguments ...any) error {
	return &Refusal{Reason: protocol.LimitPrefix + fmt.Sprintf(format, arguments...), IsLimit: true}
}

// Workspace is a store together with the objects that merges have created. It stores nothing.
type Workspace struct {
	// CopiedPaths is sorted. Unless it is empty, the result of a merge is our tree with their version of
	// these files, and a rebase takes only one commit.
	CopiedPaths []string
	// KeptModePaths is the sorted subset of CopiedPaths that keep our mode.
	KeptModePaths []string
	// OverwritesPaths allows our version of CopiedPaths to differ from that of the base.
	OverwritesPaths bool

	ctx                     context.Context
	store                   *odb.Store
	walker                  *revwalk.Walker
	format                  object.Format
	created                 map[object.ID][]byte
	createdBytes, readBytes int64
	// commits lists the created commits, oldest first.
	commits []createdCommit
	// mergedSources has the second parent of each of those that is a merge.
	mergedSources []odb.Location
	// copied, which only a Series has, locates the objects that its pack has taken from earlier stores.
	copied map[object.ID]storedObject
}

type storedObject struct {
	store    *odb.Store
	location odb.Location
}

// createdCommit is a commit with its tree and that of its first parent.
type createdCommit struct{ id, tree, parentTree object.ID }

// NewWorkspace returns a workspace that reads store and charges its account.
func NewWorkspace(ctx context.Context, store *odb.Store) *Workspace {
	w := &Workspace{ctx: ctx, format: store.GetFormat(), created: map[object.ID][]byte{}}
	w.setStore(store)
	return w
}

func (w *Workspace) setStore(store *odb.Store) {
	w.store, w.walker = store, revwalk.NewWalker(store, revwalk.NewContextMonitor(w.ctx))
}

func (w *Workspace) refundReads() {
	w.store.GetAccount().Uncharge(w.readBytes)
	w.readBytes = 0
}

func (w *Workspace) locateObject(id object.ID) (storedObject, error) {
	if source, found := w.copied[id]; found {
		return source, nil
	}
	location, err := w.store.Locate(id)
	return storedObject{w.store, location}, err
}

// Release refunds the memory of the objects that the workspace has read and created.
func (w *Workspace) Release() { w.store.GetAccount().Uncharge(w.createdBytes + w.readBytes) }

// HasCommits reports whether the workspace has created a commit.
func (w *Workspace) HasCommits() bool { return len(w.commits) > 0 }

// getSize returns the size of an object without reading it.
func (w *Workspace) getSize(id object.ID) (int64, error) {
	if content, found := w.created[id]; found {
		return int64(len(content)), nil
	}
	source, err := w.locateObject(id)
	if err != nil {
		return 0, err
	}
	return source.store.GetEntry(source.location).Size, nil
}

// locateForRead fails once the workspace has read more than maxReadBytes or its context has ended.
func (w *Workspace) locateForRead(id object.ID) (storedObject, error) {
	if w.readBytes > maxReadBytes {
		return storedObject{}, NewLimitRefusal("the merge reads more than %d bytes of objects", maxReadBytes)
	}
	source, err := w.locateObject(id)
	return source, cmp.Or(err, w.ctx.Err())
}

// readObject returns the content of id, which is empty for the zero id.
func (w *Workspace) readObject(id object.ID) ([]byte, error) {
	if content, found := w.created[id]; found || id.IsZero() {
		return content, nil
	}
	source, err := w.locateForRead(id)
	if err != nil {
		return nil, err
	}
	content, err := source.store.Read(source.location)
	w.readBytes += objectOverheadBytes + int64(len(content))
	account := w.store.GetAccount()
	return content, cmp.Or(err, account.Charge(objectOverheadBytes), account.Spend(int64(len(content))/scanSpeedup))
}

// readSmallObject is readObject, except that it leaves a stored object of more than diff.MaxTextBytes unread.
func (w *Workspace) readSmallObject(id object.ID) (content []byte, isRead bool, err error) {
	if _, isCreated := w.created[id]; !isCreated && !id.IsZero() {
		if size, err := w.getSize(id); size > diff.MaxTextBytes || err != nil {
			return nil, false, err
		}
	}
	content, err = w.readObject(id)
	return content, err == nil, err
}

func (w *Workspace) openTree(id object.ID) (object.TreeIterator, error) {
	content, err := w.readObject(id)
	return w.format.IterateTree(content), err
}

// addObject takes over content.
func (w *Workspace) addObject(objectType object.Type, content []byte) (object.ID, error) {
	size := objectOverheadBytes + int64(len(content))
	w.createdBytes += size
	if err := cmp.Or(w.store.GetAccount().Charge(size), w.store.GetAccount().Spend(size)); err != nil {
		return object.ID{}, err
	}
	if w.createdBytes > maxCreatedBytes {
		return object.ID{}, NewLimitRefusal("the merge creates more than %d bytes of files, directories and commits", maxCreatedBytes)
	}
	id, err := w.format.ComputeID(objectType, content)
	if err != nil {
		return id, newRefusal("hash the merged %s: %v", objectType, err)
	}
	w.created[id] = content
	return id, nil
}

func (w *Workspace) addCommit(created createdCommit, content []byte) (_ object.ID, err error) {
	created.id, err = w.addObject(object.TypeCommit, content)
	w.commits = append(w.commits, created)
	return created.id, err
}
