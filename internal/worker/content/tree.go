package content

import (
	"fmt"
	"strings"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/status"
)

const (
	// openTreeBytes covers the stack frame and the path of an open tree.
	openTreeBytes = 2 << 10
	// maxOpenedTreeBytes bounds the work of a request, since a few objects can describe exponentially
	// many directories. Each opening of a tree counts as its size plus openTreeBytes.
	maxOpenedTreeBytes = 8 << 30
	// indexedTreeFactor is the memory of a map of a tree's entries, relative to the tree.
	indexedTreeFactor = 6
)

func describeKind(n diff.Node) string {
	switch n.Mode {
	case object.ModeTree:
		return "directory"
	case object.ModeSymlink:
		return "symbolic link"
	case object.ModeSubmodule:
		return "submodule"
	}
	return "file"
}

func formatMode(n diff.Node) string {
	if !n.Exists() {
		return ""
	}
	return fmt.Sprintf("%06o", uint32(n.Mode))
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
	if err != nil {
		return object.TreeIterator{}, err
	}
	size := r.store.GetEntry(location).Size
	if r.openedTreeBytes += openTreeBytes + size; r.openedTreeBytes > maxOpenedTreeBytes {
		return object.TreeIterator{}, status.Errorf(status.LimitExceeded,
			"the request reads more than %d bytes of directories, counting %d more bytes for each", int64(maxOpenedTreeBytes), openTreeBytes)
	}
	if err := r.account.Charge(openTreeBytes + factor*size); err != nil {
		return object.TreeIterator{}, err
	}
	content, err := r.readMetadata(location)
	return r.format.IterateTree(content), err
}

// resolvePath returns the object that revision names and its node at the path parameter.
func (r *request) resolvePath(revision string) (odb.Location, diff.Node, error) {
	root, err := r.resolveObject(revision)
	if err != nil {
		return root, diff.Node{}, err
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
		if !current.Exists() {
			return root, current, status.Errorf(status.NotFound, "path %.300q does not exist in %s %s", path, r.store.GetType(root), r.store.GetID(root))
		}
	}
	return root, current, nil
}

func (r *request) findChild(parent diff.Node, name string) (diff.Node, error) {
	if !parent.IsTree() {
		return diff.Node{}, nil
	}
	entries, err := r.openTree(parent.ID)
	if err != nil {
		return diff.Node{}, err
	}
	for entries.Next() {
		if string(entries.Entry.Name) == name {
			return diff.NewNode(&entries.Entry), nil
		}
	}
	return diff.Node{}, entries.Err()
}

// resolveTypedPath is resolvePath for a node that must have expectedType.
func (r *request) resolveTypedPath(revision string, expectedType object.Type) (odb.Location, object.ID, error) {
	root, target, err := r.resolvePath(revision)
	if err == nil && target.Mode.GetType() != expectedType {
		expectedKind := map[object.Type]string{object.TypeBlob: "file", object.TypeTree: "directory"}[expectedType]
		err = status.Errorf(status.Invalid, "path %.300q is a %s: expected a %s", r.query.Get("path"), describeKind(target), expectedKind)
	}
	return root, target.ID, err
}
