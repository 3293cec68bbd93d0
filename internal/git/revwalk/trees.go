package revwalk

import (
	"bytes"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

// maxBaseTrees covers the parents of most merges, and several candidates for a commit without usable parents.
const maxBaseTrees = 12

// counterparts lists the objects that the base trees have at one path.
type counterparts struct {
	locations [maxBaseTrees]odb.Location
	count     int
}

// add does nothing if the list is full or contains location.
func (c *counterparts) add(location odb.Location) {
	if c.count < maxBaseTrees && !slices.Contains(c.list(), location) {
		c.locations[c.count] = location
		c.count++
	}
}

func (c *counterparts) list() []odb.Location { return c.locations[:c.count] }

type pendingTree struct {
	tree  odb.Location
	bases counterparts
	// offset is that of the first entry that has yet to be compared.
	offset int
}

// Once maxPendingTrees are pending, a tree is suspended after it has added minQueuedTrees of them, and one
// for each bytesPerQueuedTree of its size. The latter bounds how often it is read again.
const maxPendingTrees, minQueuedTrees, bytesPerQueuedTree = 8192, 16, 4096

// treeCollector adds the objects under a tree to a set. It skips each entry that a base
// tree has at the same path, and each tree that is in the set already, so its work is
// proportional to the difference. It holds one tree and its bases in memory at a time.
type treeCollector struct {
	walker  *Walker
	filter  protocol.Filter
	objects *Set
	// replaced, if not nil, receives the counterparts of the added objects. A base has them, so
	// a later commit that restores one does not add it.
	replaced *Set
	// repeated, if not nil, receives the objects that were in objects already.
	repeated *Set
	// missing, if not nil, loses the added objects.
	missing *Set
	// recordCounterpart and measureDelta may be nil.
	recordCounterpart func(selected, counterpart odb.Location)
	measureDelta      func(selected, base odb.Location) int64

	pending []pendingTree
}

// addCommitTree collects the tree of commit, using the trees of the first baseCommits as bases.
func (c *treeCollector) addCommitTree(commit odb.Location, baseCommits []odb.Location) error {
	if err := c.queueCommitTree(commit, baseCommits); err != nil {
		return err
	}
	return c.processPendingTrees()
}

// queueCommitTree is addCommitTree without reading a tree.
func (c *treeCollector) queueCommitTree(commit odb.Location, baseCommits []odb.Location) error {
	if c.filter.Kind == protocol.OmitTrees {
		return nil
	}
	tree, err := c.walker.getTree(commit)
	if err != nil {
		return err
	}
	var bases counterparts
	for _, baseCommit := range baseCommits[:min(len(baseCommits), maxBaseTrees)] {
		base, err := c.walker.getTree(baseCommit)
		if err != nil || base == tree {
			return err
		}
		bases.add(base)
	}
	c.addObject(tree, object.TypeTree, &bases)
	return nil
}

func (c *treeCollector) processPendingTrees() (err error) {
	for len(c.pending) > 0 && err == nil {
		err = c.processNextTree()
	}
	return err
}

// processNextTree leaves the tree pending after an error.
func (c *treeCollector) processNextTree() error {
	next := c.pending[len(c.pending)-1]
	c.pending = c.pending[:len(c.pending)-1]
	err := c.compareTree(&next)
	if err != nil {
		c.pending = append(c.pending, next)
	}
	return err
}

func (c *treeCollector) isOmitted(location odb.Location, objectType object.Type) bool {
	return objectType == object.TypeBlob && c.filter.Kind == protocol.OmitBlobs &&
		c.walker.store.GetEntry(location).Size >= c.filter.BlobLimit
}

func (c *treeCollector) addObject(location odb.Location, objectType object.Type, bases *counterparts) {
	if c.isOmitted(location, objectType) || c.replaced != nil && c.replaced.Contains(location) {
		return
	}
	if !c.objects.Add(location) {
		if c.repeated != nil {
			c.repeated.Add(location)
		}
		return
	}
	if c.missing != nil {
		c.missing.Remove(location)
	}
	if c.recordCounterpart != nil && bases.count > 0 {
		c.recordCounterpart(location, c.chooseCounterpart(location, bases.list()))
	}
	for _, base := range bases.list() {
		if c.replaced != nil && !c.isOmitted(base, objectType) {
			c.replaced.Add(base)
		}
	}
	if objectType == object.TypeTree && c.filter.Kind != protocol.OmitTrees {
		c.pending = append(c.pending, pendingTree{tree: location, bases: *bases})
	}
}

// chooseCounterpart returns the first candidate, unless another differs clearly less from the object at location.
func (c *treeCollector) chooseCounterpart(location odb.Location, candidates []odb.Location) odb.Location {
	const negligibleDeltaBytes = 64
	if len(candidates) == 1 {
		return candidates[0]
	}
	measureDistance := c.measureDelta
	if measureDistance == nil {
		measureDistance = c.walker.measureSizeDifference
	}
	chosen, minDistance := candidates[0], measureDistance(location, candidates[0])
	for _, candidate := range candidates[1:] {
		if minDistance < negligibleDeltaBytes {
			break
		}
		distance := measureDistance(location, candidate)
		if distance < minDistance*3/4 {
			chosen, minDistance = candidate, distance
		}
	}
	return chosen
}

func (w *Walker) measureSizeDifference(first, second odb.Location) int64 {
	difference := w.store.GetEntry(first).Size - w.store.GetEntry(second).Size
	return max(difference, -difference)
}

func (c *treeCollector) compareTree(task *pendingTree) error {
	content, err := c.walker.readObject(task.tree)
	if err != nil {
		return err
	}
	remaining, firstQueued := content[task.offset:], len(c.pending)
	maxPendingCount := max(maxPendingTrees, firstQueued+max(minQueuedTrees, len(content)/bytesPerQueuedTree))
	format := c.walker.store.GetFormat()
	var cursors [maxBaseTrees]treeCursor
	for index, base := range task.bases.list() {
		if cursors[index], err = c.walker.readObject(base); err != nil {
			return err
		}
	}
	var baseHashes [maxBaseTrees][]byte
	for {
		if len(c.pending) >= maxPendingCount {
			c.pending = slices.Insert(c.pending, firstQueued, pendingTree{task.tree, task.bases, len(content) - len(remaining)})
			return nil
		}
		commonBytes := format.MeasureCommonEntries(remaining, cursors[0])
		for index := range task.bases.count {
			if index == 0 || bytes.HasPrefix(cursors[index], remaining[:commonBytes]) {
				cursors[index] = cursors[index][commonBytes:]
			}
		}
		entries := format.IterateTree(remaining[commonBytes:])
		if !entries.Next() {
			return entries.Err()
		}
		remaining = remaining[commonBytes+len(entries.Entry.Raw):]
		isUnchanged := false
		for index := range task.bases.count {
			var isEqual bool
			baseHashes[index], isEqual = cursors[index].advanceTo(format, &entries.Entry)
			isUnchanged = isUnchanged || isEqual
		}
		if isUnchanged {
			continue
		}
		if err := c.addEntry(&entries.Entry, baseHashes[:task.bases.count]); err != nil {
			return err
		}
	}
}

func (c *treeCollector) addEntry(entry *object.TreeEntry, baseHashes [][]byte) error {
	objectType := entry.Mode.GetType()
	omitsAllBlobs := c.filter == protocol.Filter{Kind: protocol.OmitBlobs}
	if objectType == object.TypeCommit || objectType == object.TypeBlob && omitsAllBlobs {
		return nil
	}
	location, err := c.walker.locateHash(entry.Hash)
	if err != nil {
		return err
	}
	var bases counterparts
	for _, hash := range baseHashes {
		if hash == nil || objectType == object.TypeBlob && c.replaced == nil && c.recordCounterpart == nil {
			continue
		}
		base, err := c.walker.locateHash(hash)
		if err != nil {
			return err
		}
		bases.add(base)
	}
	c.addObject(location, objectType, &bases)
	return c.walker.Spend(treeEntryCost)
}

// treeCursor is the unread entries of a base tree.
type treeCursor []byte

// advanceTo consumes the entries that do not sort after target. It reports whether one of
// them has the name, type and id of target; if only the id differs, it returns that id.
func (t *treeCursor) advanceTo(format object.Format, target *object.TreeEntry) (otherHash []byte, isEqual bool) {
	if bytes.HasPrefix(*t, target.Raw) {
		*t = (*t)[len(target.Raw):]
		return nil, true
	}
	for entries := format.IterateTree(*t); entries.Next(); {
		entry := &entries.Entry
		order := entry.Compare(target)
		if order > 0 {
			break
		}
		*t = (*t)[len(entry.Raw):]
		if order == 0 && entry.Mode.GetType() == target.Mode.GetType() {
			return entry.Hash, bytes.Equal(entry.Hash, target.Hash)
		}
	}
	return nil, false
}
