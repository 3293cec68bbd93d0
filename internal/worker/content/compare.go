package content

import (
	"cmp"
	"errors"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/status"
)

// errPageFull ends a comparison at the first change that does not fit in the page.
var errPageFull = errors.New("page is full")

// comparison collects changed files. Git's tree order is the byte order of full paths, so a
// page resumes after a path without reading the directories before it.
type comparison struct {
	*request
	afterPath string
	files     []api.ChangedFile
}

func (r *request) sendComparison() error {
	position, err := r.parseCursor()
	if err != nil {
		return err
	}
	baseRevision := cmp.Or(position.Base, r.query.Get("base"))
	if baseRevision == "" {
		return status.Errorf(status.Invalid, "the query parameter base is required")
	}
	base, baseErr := r.resolveTreeish(baseRevision)
	head, headErr := r.resolveTreeish(cmp.Or(position.Commit, r.query.Get("head")))
	if err := cmp.Or(baseErr, headErr); err != nil {
		return err
	}
	c := comparison{request: r, afterPath: string(position.After), files: []api.ChangedFile{}}
	err = c.compareTrees("", r.getRootNode(base).id, r.getRootNode(head).id)
	page := api.Comparison{Base: r.store.GetID(base).String(), Head: r.store.GetID(head).String(), Files: c.files}
	if errors.Is(err, errPageFull) {
		page.NextCursor = cursor{Base: page.Base, Commit: page.Head, After: []byte(c.files[r.limit-1].Path)}.encode()
	} else if err != nil {
		return err
	}
	return r.sendJSON(page)
}

// compareTrees merges two sorted trees. directory is empty or ends with a slash.
func (c *comparison) compareTrees(directory string, oldID, newID object.ID) error {
	oldEntries, oldErr := c.openTree(oldID)
	newEntries, newErr := c.openTree(newID)
	if err := cmp.Or(oldErr, newErr, checkPathLength(directory)); err != nil {
		return err
	}
	for hasOld, hasNew := oldEntries.Next(), newEntries.Next(); hasOld || hasNew; {
		order := 0
		if hasOld && hasNew {
			order = oldEntries.Entry.Compare(&newEntries.Entry)
		}
		var name []byte
		var oldChild, newChild node
		if hasOld && order <= 0 {
			name, oldChild = oldEntries.Entry.Name, newNode(&oldEntries.Entry)
			hasOld = oldEntries.Next()
		}
		if hasNew && order >= 0 {
			name, newChild = newEntries.Entry.Name, newNode(&newEntries.Entry)
			hasNew = newEntries.Next()
		}
		if oldChild != newChild {
			if err := c.compareNodes(directory+string(name), oldChild, newChild); err != nil {
				return err
			}
		}
	}
	return cmp.Or(oldEntries.Err(), newEntries.Err())
}

// compareNodes handles different nodes at path. A file and a directory sort differently, so
// they are never paired.
func (c *comparison) compareNodes(path string, oldNode, newNode node) error {
	if oldNode.isTree() || newNode.isTree() {
		if path += "/"; path < c.afterPath && !strings.HasPrefix(c.afterPath, path) {
			return nil
		}
		return c.compareTrees(path, oldNode.id, newNode.id)
	}
	if path <= c.afterPath {
		return nil
	}
	if len(c.files) == c.limit {
		return errPageFull
	}
	if err := c.chargeItem(len(path)); err != nil {
		return err
	}
	file := api.ChangedFile{
		Path: path, PathBase64: encodeUnlessUTF8(path), Status: "modified",
		OldMode: oldNode.formatMode(), OldID: oldNode.id.String(), NewMode: newNode.formatMode(), NewID: newNode.id.String(),
	}
	if !oldNode.exists() {
		file.Status = "added"
	} else if !newNode.exists() {
		file.Status = "deleted"
	}
	c.files = append(c.files, file)
	return nil
}
