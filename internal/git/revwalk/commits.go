package revwalk

import (
	"cmp"
	"math"
	"slices"

	"gitfleet/internal/git/odb"
)

type queuedCommit struct {
	location odb.Location
	// priority is greater than that of each parent.
	priority   uint64
	isExcluded bool
}

// precedes orders children before parents and makes the entries of one commit adjacent.
func (c queuedCommit) precedes(other queuedCommit) bool {
	return cmp.Or(
		cmp.Compare(c.priority, other.priority),
		cmp.Compare(c.location.Pack, other.location.Pack),
		cmp.Compare(other.location.Position, c.location.Position),
	) > 0
}

// commitQueue is a binary heap. It does not use container/heap, which allocates per element.
type commitQueue struct {
	heap          []queuedCommit
	includedCount int
	// ordersByPack gives packs precedence over generations, which is valid because links never lead to a newer pack.
	ordersByPack bool
}

func (q *commitQueue) pushAll(store *odb.Store, commits []odb.Location, isExcluded bool) {
	for _, commit := range commits {
		priority := uint64(store.GetCommit(commit).Generation)
		if q.ordersByPack {
			priority |= uint64(commit.Pack) << 32
		}
		q.heap = append(q.heap, queuedCommit{commit, priority, isExcluded})
		for child := len(q.heap) - 1; child > 0 && q.heap[child].precedes(q.heap[(child-1)/2]); child = (child - 1) / 2 {
			q.heap[child], q.heap[(child-1)/2] = q.heap[(child-1)/2], q.heap[child]
		}
	}
	if !isExcluded {
		q.includedCount += len(commits)
	}
}

// popCommit removes every entry of the first commit, which is excluded if any of them is.
func (q *commitQueue) popCommit() (commit odb.Location, isExcluded bool) {
	commit = q.heap[0].location
	for len(q.heap) > 0 && q.heap[0].location == commit {
		if q.heap[0].isExcluded {
			isExcluded = true
		} else {
			q.includedCount--
		}
		q.removeFirst()
	}
	return commit, isExcluded
}

func (q *commitQueue) removeFirst() {
	length := len(q.heap) - 1
	q.heap[0] = q.heap[length]
	q.heap = q.heap[:length]
	for parent, child := 0, 1; child < length; parent, child = child, 2*child+1 {
		if child+1 < length && q.heap[child+1].precedes(q.heap[child]) {
			child++
		}
		if !q.heap[child].precedes(q.heap[parent]) {
			return
		}
		q.heap[parent], q.heap[child] = q.heap[child], q.heap[parent]
	}
}

// Range is the commits that are reachable from Include and not from Exclude.
// On both sides, the commits in Grafts count as having no parents.
type Range struct {
	Include, Exclude []odb.Location
	Grafts           Set
	// OrdersByPack makes a walk take newer packs first, and only then higher generations. A new commit of a
	// short branch then needs no walk of the excluded commits in older packs.
	OrdersByPack bool
}

// WalkCommits visits each commit of commits once, children before parents. It does not
// continue behind a commit for which visit returns false.
func (w *Walker) WalkCommits(commits *Range, visit func(odb.Location) (followParents bool, err error)) error {
	queue := commitQueue{heap: make([]queuedCommit, 0, len(commits.Include)+len(commits.Exclude)), ordersByPack: commits.OrdersByPack}
	// Queuing one of these as an included parent would continue the walk down to its generation.
	var excludes Set
	for _, commit := range commits.Exclude {
		excludes.Add(commit)
	}
	queue.pushAll(w.store, commits.Include, false)
	queue.pushAll(w.store, commits.Exclude, true)
	parents := make([]odb.Location, 0, 2)
	for queue.includedCount > 0 {
		commit, isExcluded := queue.popCommit()
		var err error
		followParents := true
		if !isExcluded {
			if followParents, err = visit(commit); err != nil {
				return err
			}
		}
		if !followParents || commits.Grafts.Contains(commit) {
			continue
		}
		if parents, err = w.AppendParents(parents[:0], commit); err != nil {
			return err
		}
		queue.pushAll(w.store, slices.DeleteFunc(parents, excludes.Contains), isExcluded)
	}
	return nil
}

// maxReachSteps bounds AllReach. A false negative only prolongs a negotiation.
const maxReachSteps = 20_000

// AllReach reports whether a bounded search finds a path from each source commit to a target commit.
func (w *Walker) AllReach(sources, targets []odb.Location) (bool, error) {
	// The usual fetch is of one child of a target, which needs no sets.
	if len(sources) == 1 {
		parents, err := w.AppendParents(make([]odb.Location, 0, 2), sources[0])
		if err != nil || len(parents) > 0 && slices.Contains(targets, parents[0]) {
			return err == nil, err
		}
	}
	search := reachSearch{walker: w, minGeneration: math.MaxUint32, remainingSteps: maxReachSteps}
	for _, target := range targets {
		search.targets.Add(target)
		search.minGeneration = min(search.minGeneration, w.store.GetCommit(target).Generation)
	}
	for _, source := range sources {
		if found, err := search.findTarget(source); !found {
			return false, err
		}
		search.targets.Add(source)
	}
	return true, nil
}

type reachSearch struct {
	walker           *Walker
	targets, visited Set
	minGeneration    uint32
	remainingSteps   int
}

func (s *reachSearch) findTarget(source odb.Location) (found bool, err error) {
	s.visited.Clear()
	stack := append(make([]odb.Location, 0, 4), source)
	for len(stack) > 0 && s.remainingSteps > 0 {
		commit := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if s.targets.Contains(commit) {
			return true, nil
		}
		if s.walker.store.GetCommit(commit).Generation <= s.minGeneration || !s.visited.Add(commit) {
			continue
		}
		s.remainingSteps--
		if stack, err = s.walker.AppendParents(stack, commit); err != nil {
			return false, err
		}
	}
	return false, nil
}
