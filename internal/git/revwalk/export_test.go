package revwalk

import "gitfleet/internal/git/odb"

// MaxPendingTrees is maxPendingTrees.
const MaxPendingTrees = maxPendingTrees

// CollectCommitTree returns the objects in which commit differs from bases, and the most trees that were pending at once.
func (w *Walker) CollectCommitTree(commit odb.Location, bases ...odb.Location) (objects Set, maxPendingCount int, err error) {
	collector := treeCollector{walker: w, objects: &objects}
	for err = collector.queueCommitTree(commit, bases); err == nil && len(collector.pending) > 0; err = collector.processNextTree() {
		maxPendingCount = max(maxPendingCount, len(collector.pending))
	}
	return objects, maxPendingCount, err
}
