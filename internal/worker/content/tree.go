package content

import (
	"cmp"
	"fmt"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/status"
)

const (
	// MaxPathBytes bounds a path, and so the depth of every recursion over trees.
	MaxPathBytes = 4096
	// openTreeBytes covers the stack frame and the path of an open tree. It also bounds the work,
	// since a few objects can describe exponentially many directories.
	openTreeBytes = 2 << 10
	// indexedTreeFactor is the memory of a map of a tree's entries, relative to the tree.
	indexedTreeFactor = 6
)

// node is the object that a tree entry names, with its canonical mode. The zero value means that there is no entry.
type node struct {
	mode object.Mode
	id   object.ID
}

func newNode(entry *object.TreeEntry) node {
	return node{mode: entry.Mode.Canonicalize(), id: entry.GetID()}
}

func (n node) exists() bool { return n.mode != 0 }

func (n node) isTree() bool { return n.mode == object.ModeTree }

func (n node) describeKind() string {
	switch n.mode {
	case object.ModeTree:
		return "directory"
	case object.ModeSymlink:
		return "symbolic link"
	case object.ModeSubmodule:
		return "submodule"
	}
	return "file"
}

func (n node) formatMode() string {
	if !n.exists() {
		return ""
	}
	return fmt.Sprintf("%06o", uint32(n.mode))
}

func (r *request) readMetadata(location odb.Location) ([]byte, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	return r.store.Read(location)
}

// openTree returns an iterator over the tree id. The zero id is an empty tree.
func (r *request) openTree(id object.ID) (object.TreeIterator, error) {
	return r.openChargedTree(id, 0)
}

// openChargedTree is openTree for a caller that allocates factor times the size of the tree.
func (r *request) openChargedTree(id object.ID, factor int64) (object.TreeIterator, error) {
	if id.IsZero() {
		return r.format.IterateTree(nil), r.account.Charge(openTreeBytes)
	}
	location, err := r.store.Locate(id)
	if err == nil {
		err = r.account.Charge(openTreeBytes + factor*r.store.GetEntry(location).Size)
	}
	if err != nil {
		return object.TreeIterator{}, err
	}
	content, err := r.readMetadata(location)
	return r.format.IterateTree(content), err
}

// resolvePath returns the object that revision names and its node at the path parameter.
func (r *request) resolvePath(revision string) (odb.Location, node, error) {
	root, err := r.resolveObject(revision)
	if err != nil {
		return root, node{}, err
	}
	path := r.query.Get("path")
	current := r.getRootNode(root)
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." {
			continue
		}
		if current, err = r.findChild(current, name); err != nil {
			return root, current, err
		}
		if !current.exists() {
			return root, current, status.Errorf(status.NotFound, "path %.300q does not exist in %s %s", path, r.store.GetType(root), r.store.GetID(root))
		}
	}
	return root, current, nil
}

func (r *request) findChild(parent node, name string) (node, error) {
	if !parent.isTree() {
		return node{}, nil
	}
	entries, err := r.openTree(parent.id)
	if err != nil {
		return node{}, err
	}
	for entries.Next() {
		if string(entries.Entry.Name) == name {
			return newNode(&entries.Entry), nil
		}
	}
	return node{}, entries.Err()
}

// resolveTypedPath is resolvePath for a node that must have expectedType.
func (r *request) resolveTypedPath(revision string, expectedType object.Type) (odb.Location, object.ID, error) {
	root, target, err := r.resolvePath(revision)
	if err == nil && target.mode.GetType() != expectedType {
		expectedKind := map[object.Type]string{object.TypeBlob: "file", object.TypeTree: "directory"}[expectedType]
		err = status.Errorf(status.Invalid, "path %.300q is a %s: expected a %s", r.query.Get("path"), target.describeKind(), expectedKind)
	}
	return root, target.id, err
}

func (r *request) sendTree() error {
	position, err := r.parseCursor()
	if err != nil {
		return err
	}
	root, id, err := r.resolveTypedPath(cmp.Or(position.Commit, r.query.Get("ref")), object.TypeTree)
	if err != nil {
		return err
	}
	entries, err := r.openTree(id)
	if err != nil {
		return err
	}
	page := api.Tree{ID: id.String(), Entries: []api.TreeEntry{}}
	for index := 0; entries.Next(); index++ {
		if len(page.Entries) == r.limit {
			page.NextCursor = cursor{Commit: r.store.GetID(root).String(), Skip: index}.encode()
			return r.sendJSON(page)
		}
		if index >= position.Skip {
			if err := r.chargeItem(len(entries.Entry.Name)); err != nil {
				return err
			}
			page.Entries = append(page.Entries, r.describeEntry(&entries.Entry))
		}
	}
	if err := entries.Err(); err != nil {
		return err
	}
	return r.sendJSON(page)
}

func (r *request) describeEntry(entry *object.TreeEntry) api.TreeEntry {
	name, child := string(entry.Name), newNode(entry)
	described := api.TreeEntry{
		Name: name, NameBase64: encodeUnlessUTF8(name), Type: child.mode.GetType().String(), Mode: child.formatMode(), ID: child.id.String(),
	}
	if location, found := r.store.Find(child.id); found && child.mode.GetType() == object.TypeBlob {
		described.Size = new(r.store.GetEntry(location).Size)
	}
	return described
}

func checkPathLength(path string) error {
	if len(path) > MaxPathBytes {
		return status.Errorf(status.LimitExceeded, "path %.100q exceeds the limit of %d bytes", path, MaxPathBytes)
	}
	return nil
}
