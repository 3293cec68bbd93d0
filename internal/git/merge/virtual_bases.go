package merge

import (
	"cmp"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

const (
	// maxBaseCount bounds the merge bases of two commits, and maxBaseDepth the levels at which those have several.
	maxBaseCount, maxBaseDepth = 16, 10_000
	// maxTiedBaseCount bounds the bases with one commit time. n of them take about n<<(n-1) merges.
	maxTiedBaseCount = 8
	// maxVirtualBaseCacheBytes bounds a virtualBaseCache.
	maxVirtualBaseCacheBytes = 1 << 20
)

// virtualBase is the merge of several merge bases. objects has those of its trees and blobs that the merge has created.
type virtualBase struct {
	tree    object.ID
	objects map[object.ID][]byte
}

// virtualBaseCache is keyed by the ids of the merge bases. An agent that always merges an outdated tip adds one level
// of bases with each landing, so without it each would repeat all earlier merges. The zero value is empty.
type virtualBaseCache struct {
	bases map[string]virtualBase
	size  int
}

func (c *virtualBaseCache) addBase(key string, base virtualBase) {
	size := objectOverheadBytes + len(key)
	for _, content := range base.objects {
		size += objectOverheadBytes + len(content)
	}
	if size > maxVirtualBaseCacheBytes {
		return
	}
	if c.bases == nil || c.size+size > maxVirtualBaseCacheBytes {
		*c = virtualBaseCache{bases: map[string]virtualBase{}}
	}
	c.bases[key], c.size = base, c.size+size
}

// baseMerge finds the tree that is the base of one merge. history may be nil.
type baseMerge struct {
	*Workspace
	history *History
	cache   *virtualBaseCache
}

// getBaseTree returns the tree of the only base or, as Git does, that of the merge of the bases.
func (m baseMerge) getBaseTree(bases []odb.Location, depth int) (object.ID, error) {
	switch {
	case len(bases) == 0:
		return object.ID{}, errUnrelated
	case len(bases) == 1:
		return m.getTreeID(bases[0]), nil
	case len(bases) > maxBaseCount || depth == maxBaseDepth:
		return object.ID{}, newRefusal("more than %d bases or %d levels of them are not supported", maxBaseCount, maxBaseDepth)
	}
	bases = slices.SortedFunc(slices.Values(bases), func(a, b odb.Location) int {
		return cmp.Or(cmp.Compare(m.store.GetCommit(a).Time, m.store.GetCommit(b).Time), slices.Compare(new(m.store.GetID(a)).Bytes(), new(m.store.GetID(b)).Bytes()))
	})
	var key []byte
	for _, commit := range bases {
		key = append(key, new(m.store.GetID(commit)).Bytes()...)
	}
	if cached, found := m.cache.bases[string(key)]; found {
		for id, content := range cached.objects {
			m.created[id] = content
		}
		return cached.tree, nil
	}
	tree, err := m.mergeInGitOrder(bases, depth)
	if err != nil {
		return tree, err
	}
	merged := virtualBase{tree: tree, objects: map[object.ID][]byte{}}
	m.collectCreated(merged.objects, tree, true)
	m.cache.addBase(string(key), merged)
	return tree, nil
}

// mergeInGitOrder merges bases, which are sorted by commit time, oldest first. Git's order of equal times depends on
// its traversal, so every such order must give the same tree.
func (m baseMerge) mergeInGitOrder(bases []odb.Location, depth int) (tree object.ID, err error) {
	if len(bases) == 2 { // A clean merge is symmetric.
		return m.addBase(bases[:1], m.getTreeID(bases[0]), bases[1], depth)
	}
	for start, end := 0, 0; start < len(bases) && err == nil; start = end {
		for end < len(bases) && m.store.GetCommit(bases[end]).Time == m.store.GetCommit(bases[start]).Time {
			end++
		}
		tree, err = m.addTiedBases(bases[:start], tree, bases[start:end], depth)
	}
	return tree, err
}

// addTiedBases is addBase for each of tied. It refuses unless each subset of tied gives one tree, whichever base is its last.
func (m baseMerge) addTiedBases(merged []odb.Location, tree object.ID, tied []odb.Location, depth int) (object.ID, error) {
	if len(tied) > maxTiedBaseCount {
		return tree, newRefusal("more than %d bases with one commit time are not supported", maxTiedBaseCount)
	}
	trees := make([]object.ID, 1<<len(tied)) // The index is the bit set of a subset.
	trees[0] = tree
	for subset := range trees {
		included := slices.Clone(merged)
		for index, base := range tied {
			if subset&(1<<index) != 0 {
				included = append(included, base)
			}
		}
		for index, base := range tied {
			superset := subset | 1<<index
			if superset == subset {
				continue
			}
			result, err := m.addBase(included, trees[subset], base, depth)
			if err != nil {
				return tree, err
			}
			if !trees[superset].IsZero() && trees[superset] != result {
				return tree, newRefusal("the result depends on their order")
			}
			trees[superset] = result
		}
	}
	return trees[len(trees)-1], nil
}

// addBase merges base into tree, which is the merge of the bases merged.
func (m baseMerge) addBase(merged []odb.Location, tree object.ID, base odb.Location, depth int) (object.ID, error) {
	if len(merged) == 0 {
		return m.getTreeID(base), nil
	}
	olderBases, err := m.findMergeBases(m.history, merged, []odb.Location{base})
	if err != nil {
		return tree, err
	}
	olderTree, err := m.getBaseTree(olderBases, depth+1)
	if err != nil {
		return tree, err
	}
	return m.MergeTrees(olderTree, tree, m.getTreeID(base))
}

// collectCreated adds to objects the created ones that id reaches. A stored tree reaches only stored objects.
func (w *Workspace) collectCreated(objects map[object.ID][]byte, id object.ID, isTree bool) {
	content, isCreated := w.created[id]
	if _, isCollected := objects[id]; isCollected || !isCreated {
		return
	}
	objects[id] = content
	for entries := w.format.IterateTree(content); isTree && entries.Next(); {
		w.collectCreated(objects, entries.Entry.GetID(), entries.Entry.Mode.GetType() == object.TypeTree)
	}
}
