package housekeeping

import (
	"context"
	"iter"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
)

// roots holds the oldest copies of the objects from which a traversal starts, with the targets of its tags.
type roots struct{ commits, tags, contents revwalk.Set }

func (r *roots) addObject(store *odb.Store, walker *revwalk.Walker, oldest odb.Location) error {
	target, err := walker.Peel(oldest, &r.tags)
	if err != nil {
		return err
	}
	if store.GetType(target) == object.TypeCommit {
		r.commits.Add(target)
	} else {
		r.contents.Add(target)
	}
	return nil
}

// addPack adds roots that reach the objects of a pack. It omits the trees and blobs of the pack's commits: a tree
// among the roots is selected with all its entries, even if its commit stays inherited.
func (r *roots) addPack(store *odb.Store, walker *revwalk.Walker, packIndex int) error {
	var commits []odb.Location
	for location := range iteratePack(store, packIndex) {
		if store.GetType(location) == object.TypeCommit {
			commits = append(commits, findOldest(store, location))
			r.commits.Add(commits[len(commits)-1])
		}
	}
	var reached revwalk.Set
	isConnected := store.ListPacks()[packIndex].Index.IsConnected()
	if !isConnected {
		if err := walker.SelectDifferences(&reached, commits); err != nil {
			return err
		}
	}
	for location := range iteratePack(store, packIndex) {
		objectType, oldest := store.GetType(location), findOldest(store, location)
		if objectType == object.TypeTag || objectType != object.TypeCommit && !isConnected && !reached.Contains(oldest) {
			if err := r.addObject(store, walker, oldest); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *roots) getHistory() *revwalk.Range {
	return &revwalk.Range{Include: slices.Collect(r.commits.All())}
}

// selectContents adds the trees and blobs among the roots that selection lacks, and reports whether there was one.
func (r *roots) selectContents(walker *revwalk.Walker, selection *revwalk.Selection) (hasAdded bool, err error) {
	for location := range r.contents.All() {
		if selection.Objects.Contains(location) {
			continue
		}
		hasAdded = true
		if err := walker.SelectObject(selection, location, protocol.Filter{}); err != nil {
			return true, err
		}
	}
	return hasAdded, nil
}

func iteratePack(store *odb.Store, packIndex int) iter.Seq[odb.Location] {
	return func(yield func(odb.Location) bool) {
		for position := range store.ListPacks()[packIndex].Index.Len() {
			if !yield(odb.Location{Pack: packIndex, Position: position}) {
				return
			}
		}
	}
}

func findOldest(store *odb.Store, location odb.Location) odb.Location {
	if location.Pack > 0 {
		location, _ = store.FindHash(store.GetHash(location))
	}
	return location
}

func (c *Collection) findRoots(ctx context.Context, walker *revwalk.Walker) (*roots, error) {
	hidden, err := visibility.NewChecker(ctx, c.Store).SelectHidden(c.Roots)
	if err != nil {
		return nil, err
	}
	start := new(roots)
	for _, id := range c.Roots {
		if oldest, found := c.Store.Find(id); found && !hidden.Contains(oldest) {
			if err := start.addObject(c.Store, walker, oldest); err != nil {
				return nil, err
			}
		}
	}
	firstLayer := len(c.Lineage.Ancestors) - c.ProtectedLayerCount
	if len(c.Lineage.Flattened) == 0 { // The kept ancestors then lose no object.
		firstLayer = max(firstLayer, c.MinKeptCount)
	}
	for packIndex := c.FirstPacks[firstLayer]; packIndex < c.getFirstOwnPack(); packIndex++ {
		if err := start.addPack(c.Store, walker, packIndex); err != nil {
			return nil, err
		}
	}
	for packIndex := c.getFirstOwnPack(); packIndex < len(c.Store.ListPacks()); packIndex++ {
		for location := range iteratePack(c.Store, packIndex) {
			if !c.IsProtected(location) {
				continue
			}
			if err := start.addObject(c.Store, walker, findOldest(c.Store, location)); err != nil {
				return nil, err
			}
		}
	}
	return start, nil
}

// FindKeptAncestor returns the first commit that the plan keeps among commitID and its first-parent ancestors in source, or nil.
func (p *Plan) FindKeptAncestor(ctx context.Context, source *odb.Store, commitID object.ID) (*object.ID, error) {
	commit, found := source.Find(commitID)
	if !found {
		return nil, nil
	}
	var removed revwalk.Set
	walker := revwalk.NewWalker(source, revwalk.NewContextMonitor(ctx))
	history := &revwalk.Range{Include: []odb.Location{commit}, Exclude: p.roots.getHistory().Include}
	if err := walker.WalkCommits(history, func(commit odb.Location) (bool, error) { return removed.Add(commit), nil }); err != nil {
		return nil, err
	}
	for removed.Contains(commit) {
		parents, err := walker.AppendParents(nil, commit)
		if err != nil || len(parents) == 0 {
			return nil, err
		}
		commit = parents[0]
	}
	return new(source.GetID(commit)), nil
}

// findNewestCommitBefore returns the reachable commit of the highest generation in the packs before endPack, if there is one.
func findNewestCommitBefore(endPack int, walker *revwalk.Walker, start *roots) (newest []odb.Location, err error) {
	err = walker.WalkCommits(start.getHistory(), func(commit odb.Location) (bool, error) {
		if commit.Pack < endPack && newest == nil {
			newest = append(newest, commit)
		}
		return newest == nil && endPack > 0, nil
	})
	return newest, err
}

// findCommitsOnlyBefore returns the newest reachable commits that have no copy from endPack onwards.
func (c *Collection) findCommitsOnlyBefore(endPack int, walker *revwalk.Walker, start *roots) (commits []odb.Location, err error) {
	if endPack == 0 {
		return nil, nil
	}
	newer := odb.NewStore(c.Store.GetFormat(), c.Store.GetCache(), c.Store.ListPacks()[endPack:])
	err = walker.WalkCommits(start.getHistory(), func(commit odb.Location) (bool, error) {
		_, hasNewerCopy := newer.FindHash(c.Store.GetHash(commit))
		if !hasNewerCopy {
			commits = append(commits, commit)
		}
		return hasNewerCopy, nil
	})
	return commits, err
}

// selectReachable returns tagList and what start reaches, without most of what inheritedCommits reach. It sets
// plan.IsConnected and plan.VisibleBases.
func (c *Collection) selectReachable(plan *Plan, walker *revwalk.Walker, start *roots, inheritedCommits []odb.Location, tagList *object.ID) (*revwalk.Set, error) {
	var selection revwalk.Selection
	history := start.getHistory()
	history.Exclude = inheritedCommits
	if _, err := walker.SelectHistory(&selection, history, protocol.Filter{}, c.OpenChangeTable); err != nil {
		return nil, err
	}
	hasAdded, err := start.selectContents(walker, &selection)
	if err != nil {
		return nil, err
	}
	plan.IsConnected = !hasAdded && tagList == nil
	selection.Objects.AddAll(&start.tags)
	if tagList != nil {
		location, err := c.Store.Locate(*tagList)
		if err != nil {
			return nil, err
		}
		selection.Objects.Add(location)
	}
	plan.VisibleBases = selection.Bases
	plan.VisibleBases.RemoveAll(&selection.Objects)
	return &selection.Objects, nil
}

// mayInheritGarbage is false only if start reaches every visible object of the first keptCount
// ancestors, which include the restricted ones. It reads no tree.
func (c *Collection) mayInheritGarbage(keptCount int, walker *revwalk.Walker, start *roots) (bool, error) {
	if keptCount == 0 || c.Lineage.TagList != nil {
		return keptCount > 0, nil
	}
	var reached revwalk.Set
	reached.AddAll(&start.tags)
	err := walker.WalkCommits(start.getHistory(), func(commit odb.Location) (bool, error) { return reached.Add(commit), nil })
	if err != nil {
		return false, err
	}
	if c.Lineage.RestrictedCount > 0 {
		root, err := c.Store.Locate(*c.Lineage.Root)
		if err != nil || !reached.Contains(root) {
			return true, err
		}
	}
	for packIndex := c.FirstPacks[c.Lineage.RestrictedCount]; packIndex < c.FirstPacks[keptCount]; packIndex++ {
		if !c.Store.ListPacks()[packIndex].Index.IsConnected() {
			return true, nil
		}
		for location := range iteratePack(c.Store, packIndex) {
			objectType := c.Store.GetType(location)
			if (objectType == object.TypeCommit || objectType == object.TypeTag) && !reached.Contains(findOldest(c.Store, location)) {
				return true, nil
			}
		}
	}
	return false, nil
}
