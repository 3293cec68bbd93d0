package revwalk

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

const indexEntryCost Cost = 50

// addLeadingPacks selects the leading packs that belong completely to a history, given its commits, and
// returns their number. It reads no tree. The commits of a connected pack reach all of its trees and
// blobs, and leading packs link only to each other, so the result is exact and complete.
func (c *treeCollector) addLeadingPacks(commits *Set) (packCount int, err error) {
	var objects Set
	for ; packCount < len(c.walker.store.ListPacks()); packCount++ {
		objects.Clear()
		if isWhole, err := c.collectPack(&objects, packCount, commits); !isWhole || err != nil {
			return packCount, err
		}
		c.objects.AddAll(&objects)
	}
	return packCount, nil
}

// collectPack adds the canonical objects of a pack, except tags, to objects. It stops and
// returns false unless the pack is connected and all of its commits are in reachable.
func (c *treeCollector) collectPack(objects *Set, packIndex int, reachable *Set) (isWhole bool, err error) {
	store := c.walker.store
	index := store.ListPacks()[packIndex].Index
	if !index.IsConnected() {
		return false, nil
	}
	if err := c.walker.Spend(indexEntryCost * Cost(index.Len())); err != nil {
		return false, err
	}
	for position := range index.Len() {
		location, objectType := odb.Location{Pack: packIndex, Position: position}, index.GetType(position)
		if packIndex > 0 {
			if canonical, found := store.FindHash(index.GetHash(position)); found && canonical.Pack < packIndex {
				continue
			}
		}
		if objectType == object.TypeTag {
			continue
		}
		if objectType == object.TypeCommit && !reachable.Contains(location) {
			return false, nil
		}
		if !c.isOmitted(location, objectType) {
			objects.Add(location)
		}
	}
	return true, nil
}
