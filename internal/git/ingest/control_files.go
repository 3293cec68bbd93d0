package ingest

import (
	"cmp"
	"context"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// maxRememberedBlobs bounds the memory that saves repeated checks of one blob.
	maxRememberedBlobs = 1 << 16
	// maxSearchedTrees bounds the memory of a search through trees.
	maxSearchedTrees = 30_000
	// maxAncestorSearchBytes ends the search of older commits, which delays the refusal of a push.
	maxAncestorSearchBytes = 64 << 20
)

// controlFile is a blob that a tree names as files.
type controlFile struct {
	id    object.ID
	files object.ControlFiles
}

// controlFileChecker checks the blobs that the new trees of an indexed pack name as control files.
type controlFileChecker struct {
	*objectLoader
	violations *violations

	checked map[controlFile]struct{}
	// storedFailures holds the failed blobs that the repository already has, under any name.
	storedFailures map[controlFile]*object.Violation
}

// checkBlob checks file, which is at position in the pack or else in the repository.
func (c *controlFileChecker) checkBlob(file controlFile, position uint32, isInPack bool) error {
	var size int64
	location, isStored := c.store.Find(file.id)
	if isInPack {
		size = c.index.GetEntry(position).Size
	} else {
		size = c.store.GetEntry(location).Size
	}
	violation, needsContent := file.files.CheckSize(size)
	if violation == nil && !needsContent || c.violations.isAdmitted(file.id) || !c.markChecked(file) {
		return nil
	}
	if needsContent {
		blob, err := c.loadObject(file.id, isStored)
		if err != nil {
			return err
		}
		violation = file.files.CheckContent(blob.Content)
		blob.Buffer.Release()
	}
	switch {
	case violation == nil:
	case isStored && len(c.storedFailures) < maxListedViolations:
		c.storedFailures[file] = violation
	default:
		c.violations.add(object.TypeBlob, file.id, violation)
	}
	return nil
}

// markChecked reports whether file still needs its check.
func (c *controlFileChecker) markChecked(file controlFile) bool {
	if _, found := c.checked[file]; found {
		return false
	}
	if c.checked == nil {
		c.checked, c.storedFailures = map[controlFile]struct{}{}, map[controlFile]*object.Violation{}
	} else if len(c.checked) == maxRememberedBlobs {
		clear(c.checked)
	}
	c.checked[file] = struct{}{}
	return true
}

// reportStoredFailures reports the stored blobs that failed, except those that a stored ancestor
// of the pushed commits already has as the same control file. Such a blob was admitted, or
// predates the check, and would otherwise block every later commit.
func (c *controlFileChecker) reportStoredFailures(ctx context.Context) error {
	if len(c.storedFailures) == 0 {
		return nil
	}
	var queue []object.ID
	isQueued := map[object.ID]bool{}
	enqueueTree := func(id object.ID) {
		if !isQueued[id] && len(queue) < maxSearchedTrees {
			isQueued[id], queue = true, append(queue, id)
		}
	}
	enqueueRoot := func(commit odb.Location) {
		enqueueTree(c.store.ListPacks()[commit.Pack].Index.GetID(c.store.GetCommit(commit).Tree))
	}
	// The trees of all parents are searched before those of older commits.
	parents := c.listStoredParents()
	for _, parent := range parents {
		enqueueRoot(parent)
	}
	next, commitCount := 0, 0
	err := revwalk.NewWalker(c.store, revwalk.NewContextMonitor(ctx)).WalkCommits(&revwalk.Range{Include: parents}, func(commit odb.Location) (bool, error) {
		for enqueueRoot(commit); next < len(queue) && len(c.storedFailures) > 0; next++ {
			if err := cmp.Or(ctx.Err(), c.searchTree(queue[next], enqueueTree)); err != nil {
				return false, err
			}
		}
		commitCount++
		return len(c.storedFailures) > 0 && max(commitCount, len(queue)) < maxSearchedTrees && c.workBytes < maxAncestorSearchBytes, nil
	})
	if err != nil {
		return err
	}
	for file, violation := range c.storedFailures {
		c.violations.add(object.TypeBlob, file.id, violation)
	}
	return nil
}

// searchTree removes the control files of the stored tree id from c.storedFailures, and visits its subtrees.
func (c *controlFileChecker) searchTree(id object.ID, visitSubtree func(object.ID)) error {
	tree, err := c.loadObject(id, true)
	if err != nil {
		return err
	}
	defer tree.Buffer.Release()
	for entries := c.store.GetFormat().IterateTree(tree.Content); entries.Next(); {
		if entry := &entries.Entry; entry.Mode.GetType() == object.TypeTree {
			visitSubtree(entry.GetID())
		} else {
			delete(c.storedFailures, controlFile{entry.GetID(), entry.GetControlFiles()})
		}
	}
	return nil
}

// listStoredParents returns up to maxSearchedTrees different stored parents of the pack's commits.
func (c *controlFileChecker) listStoredParents() (parents []odb.Location) {
	var listed revwalk.Set
	for position := range c.index.Len() {
		if c.index.GetType(position) != object.TypeCommit {
			continue
		}
		commit := c.index.GetCommit(position)
		for number := range commit.CountParents() {
			parent, isStored := c.store.FindHash(c.index.GetHash(commit.GetParent(number)))
			if isStored && !listed.Contains(parent) && len(parents) < maxSearchedTrees {
				listed.Add(parent)
				parents = append(parents, parent)
			}
		}
	}
	return parents
}
