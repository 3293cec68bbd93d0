package workload

import (
	"fmt"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// The paths of NewDisjointCommit are three directories deep, with up to this many entries in each.
const disjointFanOut = 64

// DisjointBase is a root commit from which any number of commits can start that change different files.
type DisjointBase struct {
	// Change creates the commit.
	Change
	commit, treeID hash
	tree           []byte
}

// NewDisjointBase returns a commit whose root directory has 20 files.
func NewDisjointBase() *DisjointBase {
	base := &DisjointBase{}
	for index := range 20 {
		blob := base.addObject(object.TypeBlob, fmt.Appendf(nil, "file %d\n", index))
		base.tree = object.AppendTreeEntry(base.tree, object.ModeFile, fmt.Appendf(nil, "file%02d.txt", index), blob.toID())
	}
	base.treeID = base.addObject(object.TypeTree, base.tree)
	base.commit = base.finishCommit(appendCommit(nil, base.treeID, hash{}, 0))
	return base
}

func (c *Change) addObject(objectType object.Type, content []byte) hash {
	c.Entries = append(c.Entries, pack.AppendObject(nil, objectType, content))
	return computeHash(objectType, content)
}

func (c *Change) finishCommit(content []byte) hash {
	id := c.addObject(object.TypeCommit, content)
	slices.Reverse(c.Entries)
	c.New, c.Pack = id.toID(), encodePack(len(c.Entries), c.Entries...)
	return id
}

// FormatDisjointFile returns the path, from the root downwards, and the content of the file that commit number adds.
func FormatDisjointFile(number int) (path [4]string, content []byte) {
	for line := range 20 {
		content = fmt.Appendf(content, "result%d = computeResult(%d)\n", line, number*line)
	}
	return [...]string{"results", fmt.Sprint(number % disjointFanOut), fmt.Sprint(number / disjointFanOut % disjointFanOut), fmt.Sprint(number)}, content
}

// NewDisjointCommit returns a child of b that adds one file. It is safe for concurrent use.
func (b *DisjointBase) NewDisjointCommit(number int) *Change {
	change := &Change{Old: b.New}
	path, content := FormatDisjointFile(number)
	mode, id := object.ModeFile, change.addObject(object.TypeBlob, content)
	for _, name := range slices.Backward(path[1:]) {
		mode, id = object.ModeTree, change.addObject(object.TypeTree, object.AppendTreeEntry(nil, mode, []byte(name), id.toID()))
	}
	entry := object.AppendTreeEntry(nil, mode, []byte(path[0]), id.toID())
	root := revision{base: b.treeID, delta: appendInsert(appendCopy(beginDelta(nil, len(b.tree), len(b.tree)+len(entry)), 0, len(b.tree)), entry)}
	change.Entries = append(change.Entries, root.appendEntry(nil))
	header := appendCommit(nil, computeHash(object.TypeTree, slices.Concat(b.tree, entry)), b.commit, 1)
	change.finishCommit(fmt.Appendf(header, "%d\n", number))
	return change
}
