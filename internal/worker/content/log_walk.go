package content

import (
	"cmp"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/support/status"
)

const (
	// maxCursorIDBytes keeps an encoded cursor below 4 KiB, which proxies accept in a URL.
	maxCursorIDBytes = 2048
	// maxSearchCommits bounds the search of findReachableListed.
	maxSearchCommits = 20_000
)

// logWalk visits the ancestors of a commit, newest committer time first. A cursor holds its
// state, so the cost of a page does not depend on the number of earlier pages.
type logWalk struct {
	store       *odb.Store
	walker      *revwalk.Walker
	visibility  visibility.Checker
	firstParent bool
	// excluded has the commits that never enter queue. It is nil without the parameter base.
	excluded *revwalk.LazyAncestors
	// queue is sorted so that the next commit is last. Equal times keep their insertion order.
	queue []queuedCommit
	// listed holds the commits that have left queue, and queued those that have entered it.
	listed, queued revwalk.Set
	// position leads to the current state: the restored state and the commits popped since.
	position cursor
}

type queuedCommit struct {
	location odb.Location
	time     int64
}

// restoreState continues the walk at position.
func (w *logWalk) restoreState(position cursor) error {
	queue, queueErr := w.decodeCommits(position.Queue)
	listed, listedErr := w.decodeCommits(position.Listed)
	err := cmp.Or(queueErr, listedErr)
	for _, location := range listed {
		w.listed.Add(location)
	}
	err = cmp.Or(err, w.pushCommits(queue))
	w.position = cursor{Base: position.Base, Queue: position.Queue, Listed: position.Listed}
	for err == nil && w.position.Skip < position.Skip && len(w.queue) > 0 {
		_, err = w.popCommit()
	}
	return err
}

func (w *logWalk) decodeCommits(ids []byte) (commits []odb.Location, err error) {
	idSize := w.store.GetFormat().Size()
	if len(ids) > maxCursorIDBytes || len(ids)%idSize != 0 {
		return nil, status.Errorf(status.Invalid, "the cursor has %d bytes of commit ids: expected a multiple of %d up to %d", len(ids), idSize, maxCursorIDBytes)
	}
	var decoded []object.ID
	for hash := range slices.Chunk(ids, idSize) {
		decoded = append(decoded, object.NewID(hash))
	}
	hidden, err := w.visibility.SelectHiddenCommits(decoded)
	if err != nil {
		return nil, err
	}
	for _, id := range decoded {
		location, found := w.store.Find(id)
		if !found || w.store.GetType(location) != object.TypeCommit || hidden.Contains(location) {
			return nil, status.Errorf(status.NotFound, "the cursor names %s, which is not a commit of this repository", id)
		}
		commits = append(commits, location)
	}
	return commits, nil
}

// saveState returns the position of the next commit. While the state exceeds maxCursorIDBytes,
// that is the last state that did not and the number of commits to skip.
func (w *logWalk) saveState() (cursor, error) {
	maxIDCount := maxCursorIDBytes / w.store.GetFormat().Size()
	if len(w.queue) > maxIDCount {
		return w.position, nil
	}
	listed, isComplete, err := w.findReachableListed()
	if !isComplete || len(w.queue)+len(listed) > maxIDCount {
		return w.position, err
	}
	position := cursor{Base: w.position.Base}
	for _, commit := range slices.Backward(w.queue) {
		position.Queue = w.appendID(position.Queue, commit.location)
	}
	for _, location := range listed {
		position.Listed = w.appendID(position.Listed, location)
	}
	return position, nil
}

func (w *logWalk) appendID(ids []byte, location odb.Location) []byte {
	id := w.store.GetID(location)
	return append(ids, id.Bytes()...)
}

// findReachableListed returns the listed commits that the walk will meet again. They exist only
// if some commit is not newer than its parent.
func (w *logWalk) findReachableListed() (reachable []odb.Location, isComplete bool, err error) {
	minGeneration := w.listed.FindMinGeneration(w.store)
	var stack []odb.Location
	for _, commit := range w.queue {
		stack = append(stack, commit.location)
	}
	var visited revwalk.Set
	for count := 0; len(stack) > 0; count++ {
		location := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		switch {
		case count == maxSearchCommits:
			return nil, false, nil
		case !visited.Add(location):
		case w.listed.Contains(location):
			reachable = append(reachable, location)
		case w.store.GetCommit(location).Generation > minGeneration:
			if stack, err = w.appendParents(stack, location); err != nil {
				return nil, false, err
			}
		}
	}
	return reachable, true, nil
}

func (w *logWalk) pushCommits(locations []odb.Location) error {
	for _, location := range locations {
		if w.listed.Contains(location) || !w.queued.Add(location) {
			continue
		}
		if w.excluded != nil {
			if isExcluded, err := w.excluded.Contains(location); err != nil {
				return err
			} else if isExcluded {
				continue
			}
		}
		commit := queuedCommit{location: location, time: w.store.GetCommit(location).Time}
		index, _ := slices.BinarySearchFunc(w.queue, commit, func(a, b queuedCommit) int { return cmp.Compare(a.time, b.time) })
		w.queue = slices.Insert(w.queue, index, commit)
	}
	return nil
}

func (w *logWalk) popCommit() (odb.Location, error) {
	location := w.queue[len(w.queue)-1].location
	w.queue = w.queue[:len(w.queue)-1]
	w.listed.Add(location)
	w.position.Skip++
	parents, err := w.appendParents(make([]odb.Location, 0, 2), location)
	return location, cmp.Or(err, w.pushCommits(parents))
}

// appendParents appends the parents of commit that the walk follows.
func (w *logWalk) appendParents(commits []odb.Location, commit odb.Location) ([]odb.Location, error) {
	extended, err := w.walker.AppendParents(commits, commit)
	if w.firstParent {
		extended = extended[:min(len(extended), len(commits)+1)]
	}
	return extended, err
}
