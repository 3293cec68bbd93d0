package content

import (
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

// isEmptyDirectory reports whether child is a tree with nothing but trees beneath it. Git's
// index cannot represent one, so `git archive` omits it and an edit of its parent removes it.
func (r *request) isEmptyDirectory(child diff.Node) (bool, error) {
	if !child.IsTree() {
		return false, nil
	}
	return r.isEmptyTree(child.ID, 0)
}

// isEmptyTree stops at the first file. A tree deeper than any path counts as not empty.
func (r *request) isEmptyTree(id object.ID, depth int) (bool, error) {
	if isEmpty, isKnown := r.treeIsEmpty[id]; isKnown || depth > diff.MaxPathBytes/2 {
		return isEmpty, nil
	}
	entries, err := r.openTree(id)
	if err != nil {
		return false, err
	}
	for scan := entries; scan.Next(); {
		if scan.Entry.Mode.GetType() != object.TypeTree {
			return false, nil
		}
	}
	isEmpty := true
	for isEmpty && entries.Next() {
		if isEmpty, err = r.isEmptyTree(entries.Entry.GetID(), depth+1); err != nil {
			return false, err
		}
	}
	r.treeIsEmpty[id] = isEmpty
	return isEmpty, nil
}
