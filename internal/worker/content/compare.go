package content

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actor"
)

// maxPageReadBytes ends a page early once it has read that much file content, or done equivalent work to count lines.
const maxPageReadBytes = 64 << 20

// errPageFull ends a traversal at the first item that does not fit in the page.
var errPageFull = errors.New("page is full")

// treeish is one side of a comparison. commit is nil for a tree.
type treeish struct {
	id, tree object.ID
	commit   *odb.Location
}

// comparison is a request for the differences between two commits or trees.
type comparison struct {
	*request
	base, head treeish
	// path is diff.TreeComparison.OnlyPath.
	path string
	// renames has the other half of each renamed file, under its old and its new path. It is nil until it is needed.
	renames   map[string]rename
	readBytes int
	// countingWorkBytes is the sum of diff.LineCounts.WorkBytes.
	countingWorkBytes int
}

// startComparison resolves the revisions of position, or else those of the query.
func (r *request) startComparison(position cursor) (*comparison, error) {
	c := &comparison{request: r}
	usesMergeBase, flagErr := r.parseFlag("merge_base")
	var pathErr, baseErr, headErr error
	c.path, pathErr = cleanPath(r.query.Get("path"))
	c.base, baseErr = r.resolveBase(cmp.Or(position.Base, r.query.Get("base")))
	c.head, headErr = r.resolveSide(cmp.Or(position.Commit, r.query.Get("head")))
	if err := cmp.Or(flagErr, pathErr, baseErr, headErr); err != nil {
		return nil, err
	}
	if usesMergeBase {
		base, found, err := c.findMergeBase()
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, status.Errorf(status.Invalid, "merge_base is set, but base %s and head %s are not commits with a common ancestor", c.base.id, c.head.id)
		}
		c.base = r.describeTreeish(base)
	}
	return c, nil
}

// cleanPath removes the empty and "." components of text, and keeps a final slash. The root is "".
func cleanPath(text string) (string, error) {
	components := slices.DeleteFunc(strings.Split(text, "/"), func(name string) bool { return name == "" || name == "." })
	if slices.Contains(components, "..") {
		return "", status.Errorf(status.Invalid, `path is %.300q: expected a path from the root of the repository, without ".."`, text)
	}
	if len(components) > 0 && strings.HasSuffix(text, "/") {
		components = append(components, "")
	}
	return strings.Join(components, "/"), nil
}

// visitChanges visits, in path order, the selected files after afterPath that differ.
func (c *comparison) visitChanges(afterPath string, visit func(diff.Change) error) error {
	trees := diff.TreeComparison{OpenTree: c.openTree, AfterPath: afterPath, OnlyPath: c.path, Visit: visit}
	return trees.CompareTrees("", c.base.tree, c.head.tree)
}

func (r *request) describeTreeish(location odb.Location) treeish {
	side := treeish{id: r.store.GetID(location), tree: r.getRootNode(location).ID}
	if r.store.GetType(location) == object.TypeCommit {
		side.commit = &location
	}
	return side
}

// resolveSide is resolveTreeish, but like git it also knows the empty tree if that is not stored.
func (r *request) resolveSide(name string) (treeish, error) {
	if emptyTree, err := r.format.ComputeID(object.TypeTree, nil); err != nil || strings.EqualFold(name, emptyTree.String()) {
		return treeish{id: emptyTree}, err // openTree reads the zero id as empty.
	}
	location, err := r.resolveTreeish(name)
	if err != nil {
		return treeish{}, err
	}
	return r.describeTreeish(location), nil
}

func (r *request) resolveBase(name string) (treeish, error) {
	if name != "" {
		return r.resolveSide(name)
	}
	forkPoint := actor.FindForkPoint(r.view.State, r.view.Refs)
	if forkPoint == nil {
		return treeish{}, status.Errorf(status.Invalid, "the query parameter base is required, because the repository has no fork point")
	}
	base, err := r.resolveSide(forkPoint.String())
	if status.GetCode(err) == status.NotFound {
		err = status.Errorf(status.Invalid, "the query parameter base is required, because garbage collection has removed the fork point %s", forkPoint)
	}
	return base, err
}

func (r *request) sendComparison() error {
	position, err := r.parseCursor()
	if err != nil {
		return err
	}
	c, err := r.startComparison(position)
	if err != nil {
		return err
	}
	if position.Commit == "" {
		if base, found, err := c.findMergeBase(); err != nil {
			return err
		} else if found {
			position.MergeBase = r.store.GetID(base).String()
		}
	}
	position.Base, position.Commit = c.base.id.String(), c.head.id.String()
	page := api.Comparison{Base: position.Base, Head: position.Commit, MergeBase: api.NullString(position.MergeBase), Files: []api.ChangedFile{}}
	err = c.visitChanges(string(position.After), func(change diff.Change) error {
		if len(page.Files) == r.limit || c.readBytes+c.countingWorkBytes >= maxPageReadBytes {
			return errPageFull
		}
		file, err := c.describeChange(change)
		page.Files, position.After = append(page.Files, file), []byte(change.Path)
		return err
	})
	if errors.Is(err, errPageFull) {
		page.NextCursor = position.encode()
	} else if err != nil {
		return err
	}
	return r.sendJSON(page)
}

func (c *comparison) findMergeBase() (base odb.Location, found bool, err error) {
	if c.base.commit == nil || c.head.commit == nil {
		return base, false, nil
	}
	return c.walker.FindNewestMergeBase(*c.base.commit, *c.head.commit)
}

func (c *comparison) describeChange(change diff.Change) (api.ChangedFile, error) {
	file := api.ChangedFile{
		Path: change.Path, PathBase64: api.EncodeUnlessUTF8(change.Path), Status: "modified",
		OldMode: formatMode(change.Old), OldID: change.Old.ID.String(), NewMode: formatMode(change.New), NewID: change.New.ID.String(),
	}
	other, err := c.findRename(change)
	if err := cmp.Or(err, c.chargeItem(len(change.Path)+len(other.Path))); err != nil {
		return file, err
	}
	if !change.Old.Exists() {
		file.Status, file.RenamedFrom, change.Old = "added", other.Path, other.Old
	} else if !change.New.Exists() {
		file.Status, file.RenamedTo = "deleted", other.Path
	}
	file.RenamedFromBase64, file.RenamedToBase64 = api.EncodeUnlessUTF8(file.RenamedFrom), api.EncodeUnlessUTF8(file.RenamedTo)
	if file.RenamedTo != "" || change.Old.ID == change.New.ID {
		isBinary, err := c.isBinaryFile(change.Old)
		if !isBinary {
			file.Additions, file.Deletions = new(0), new(0)
		}
		return file, err
	}
	_, err = c.readTexts(change, func(oldText, newText *diff.Text) error {
		counts, err := diff.CountChangedLines(c.account, oldText, newText)
		file.Additions, file.Deletions = &counts.Additions, &counts.Deletions
		c.countingWorkBytes += counts.WorkBytes
		return err
	})
	return file, err
}

func (c *comparison) isBinaryFile(node diff.Node) (bool, error) {
	if node.Mode == object.ModeSubmodule {
		return false, nil
	}
	location, err := c.store.Locate(node.ID)
	if err != nil {
		return false, err
	}
	content, err := c.store.Open(location)
	if err != nil {
		return false, err
	}
	defer content.Close()
	start, err := io.ReadAll(io.LimitReader(content, diff.BinaryProbeBytes))
	c.readBytes += len(start)
	return diff.IsBinary(start), cmp.Or(err, c.account.Spend(int64(len(start))))
}

// readTexts passes the old and new text of change to use, unless one of the files is binary or too large.
func (c *comparison) readTexts(change diff.Change, use func(oldText, newText *diff.Text) error) (isText bool, err error) {
	var contents [2][]byte
	for index, node := range [...]diff.Node{change.Old, change.New} {
		content, isRead, err := c.readSmallFile(node)
		defer c.account.Uncharge(int64(len(content)))
		c.readBytes += len(content)
		if !isRead || !diff.IsComparable(content) {
			return false, err
		}
		contents[index] = content
	}
	chargedBytes, err := diff.ChargeTexts(c.account, contents[:]...)
	if err != nil {
		return false, err
	}
	defer c.account.Uncharge(chargedBytes)
	texts := diff.SplitTexts(contents[:]...)
	return true, use(texts[0], texts[1])
}

// readSmallFile returns the content of node as a patch shows it, unless that exceeds diff.MaxTextBytes. The caller uncharges it.
func (r *request) readSmallFile(node diff.Node) (content []byte, isRead bool, err error) {
	switch node.Mode {
	case 0:
		return nil, true, nil
	case object.ModeSubmodule:
		content = fmt.Appendf(nil, "Subproject commit %s\n", node.ID)
		err = r.account.Charge(int64(len(content)))
		return content, err == nil, err
	}
	location, err := r.store.Locate(node.ID)
	if err != nil || r.store.GetEntry(location).Size > diff.MaxTextBytes {
		return nil, false, err
	}
	content, err = r.readMetadata(location)
	return content, err == nil, err
}
