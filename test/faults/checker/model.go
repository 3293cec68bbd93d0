package checker

import (
	"math"
	"slices"
	"time"

	"gitfleet/test/faults/history"
)

const (
	// never is the end of a step that may take effect at any later time, or not at all.
	never = time.Duration(math.MaxInt64)
	// unidentified stands for the id of a repository whose creation was not acknowledged.
	unidentified = "?"
)

// state is the sequential specification of one repository name. The zero value is a free name.
type state struct {
	repo string
	refs history.Refs
	// hasUnknownRefs is set until the first read of a fork that has no history.Snapshot.
	hasUnknownRefs bool
	// deletedRepo is set while a repository for which the history has a Restore is deleted. refs are then its last.
	deletedRepo string
}

// transition returns the next state, and whether the step is possible in the given one.
type transition func(state) (state, bool)

// step is a transition that occurs at one moment between start and end.
type step struct {
	source     *history.Operation
	start, end time.Duration
	apply      transition
}

// observation identifies a read result. Repositories never return to an earlier state, so each
// observation is true during one contiguous period.
type observation struct {
	state
	// ref is an index of state.refs, or allRefs.
	ref int
}

const allRefs = -1

// partition holds the steps of one name.
type partition struct {
	steps []step
	// reads holds, for each observation, the read with the first end and that with the last
	// start. The others follow from these two, and would make the search exponential.
	reads map[observation][2]*history.Operation
}

func (p *partition) addStep(operation *history.Operation, apply transition) {
	end := operation.End
	if operation.Outcome == history.Unknown {
		end = never
	}
	p.steps = append(p.steps, step{operation, operation.Start, end, apply})
}

// addPermanentCondition adds a condition that stays true once it is, so only the end matters.
func (p *partition) addPermanentCondition(operation *history.Operation, holds func(state) bool) {
	p.steps = append(p.steps, step{operation, operation.End, operation.End, requireState(holds)})
}

func (p *partition) addRead(operation *history.Operation, repo string, refs history.Refs) {
	key := observation{state{repo: repo, refs: refs}, allRefs}
	if operation.Ref != nil {
		key.ref = *operation.Ref
	}
	bounds, found := p.reads[key]
	if !found || operation.End < bounds[0].End {
		bounds[0] = operation
	}
	if !found || operation.Start > bounds[1].Start {
		bounds[1] = operation
	}
	p.reads[key] = bounds
}

func (c *checker) listSteps(p *partition) []step {
	steps := slices.Clone(p.steps)
	for key, bounds := range p.reads {
		apply := c.requireObservation(key)
		if first, last := bounds[0], bounds[1]; last.Start <= first.End {
			steps = append(steps, step{last, last.Start, first.End, apply})
		} else {
			steps = append(steps, step{first, first.End, first.End, apply}, step{last, last.Start, last.Start, apply})
		}
	}
	return steps
}

func (c *checker) requireObservation(seen observation) transition {
	identify := c.identifyRepository(seen.repo)
	return func(s state) (state, bool) {
		s, isSameRepo := identify(s)
		if seen.ref == allRefs {
			return seen.state, isSameRepo && (s.hasUnknownRefs || s.refs == seen.refs)
		}
		return s, isSameRepo && (s.hasUnknownRefs || s.refs[seen.ref] == seen.refs[seen.ref])
	}
}

func requireState(holds func(state) bool) transition {
	return func(s state) (state, bool) { return s, holds(s) }
}

func isFree(s state) bool { return s.repo == "" }

type partitions map[string]*partition

func (p partitions) getPartition(name string) *partition {
	if p[name] == nil {
		p[name] = &partition{reads: map[observation][2]*history.Operation{}}
	}
	return p[name]
}

// buildPartitions translates the history. A refused write has no step, and all requests with
// one Idempotency-Key have one effect together.
func (c *checker) buildPartitions() partitions {
	names := partitions{}
	for _, result := range c.results {
		c.addOperation(names, result)
	}
	for _, operation := range c.operations {
		if c.results[operation.Key] == nil || !operation.MayBeApplied() {
			c.addOperation(names, operation)
		}
	}
	for repo, fork := range c.unansweredForks {
		refs := c.snapshots[repo]
		if !c.hasDroppedParent(fork) {
			names.getPartition(fork.ParentName).addStep(fork, requireState(func(s state) bool { return !isFree(s) && s.refs == refs }))
		}
	}
	return names
}

func (c *checker) addOperation(names partitions, operation *history.Operation) {
	p := names.getPartition(operation.Name)
	switch kind, outcome := operation.Kind, operation.Outcome; {
	case c.isDropped(operation):
	case outcome == history.NotFound && kind == history.Restore:
	case outcome == history.NotFound && kind == history.Fork && c.hasDroppedParent(operation):
	case outcome == history.NotFound && kind == history.Fork:
		names.getPartition(operation.ParentName).addStep(operation, requireState(isFree))
	case outcome == history.NotFound && operation.Repo == "":
		p.addStep(operation, requireState(isFree))
	case outcome == history.NotFound && c.isRestored[operation.Repo]:
		p.addStep(operation, requireState(func(s state) bool { return s.repo != operation.Repo }))
	case outcome == history.NotFound:
		p.addPermanentCondition(operation, func(s state) bool { return s.repo != operation.Repo })
	case outcome == history.NameExists:
		p.addStep(operation, requireState(func(s state) bool { return !isFree(s) }))
	case outcome == history.Stale:
		p.addPermanentCondition(operation, func(s state) bool { _, count := applyUpdates(s, operation); return count == 0 })
	case !operation.MayBeApplied():
	case kind == history.Create || kind == history.Fork:
		c.addCreation(names, operation)
	case kind == history.Delete && c.isRestored[operation.Repo]:
		p.addStep(operation, func(s state) (state, bool) { return state{deletedRepo: s.repo, refs: s.refs}, s.repo == operation.Repo })
	case kind == history.Restore:
		p.addStep(operation, func(s state) (state, bool) {
			return state{repo: s.deletedRepo, refs: s.refs}, s.deletedRepo == operation.Repo
		})
	case kind == history.Delete:
		p.addStep(operation, deleteRepository(operation.Repo))
	case kind == history.Lookup:
		p.addStep(operation, c.identifyRepository(operation.Repo))
	case kind == history.Read || kind == history.Snapshot:
		p.addRead(operation, operation.Repo, operation.Refs)
	case kind == history.Push:
		p.addStep(operation, applyPush(operation))
	}
}

// addCreation also adds the expiry, and a fork's read of its parent.
func (c *checker) addCreation(names partitions, operation *history.Operation) {
	snapshot, hasSnapshot := c.snapshots[operation.Repo]
	created := state{repo: operation.Repo, refs: snapshot, hasUnknownRefs: operation.Kind == history.Fork && !hasSnapshot}
	if operation.Outcome == history.Unknown {
		created.repo = unidentified
	}
	p := names.getPartition(operation.Name)
	p.addStep(operation, func(s state) (state, bool) { return created, isFree(s) })
	if operation.TTL > 0 {
		p.steps = append(p.steps, step{operation, operation.Start + operation.TTL - clockTolerance, never, func(s state) (state, bool) {
			return state{}, s.repo == created.repo || created.repo == unidentified && !isFree(s) && c.creations[s.repo] == nil
		}})
	}
	if hasSnapshot && operation.Commit == "" && !c.hasDroppedParent(operation) {
		names.getPartition(operation.ParentName).addRead(operation, operation.ParentRepo, snapshot)
	}
}

// clockTolerance is the difference between correct clocks. It applies only to expiry.
const clockTolerance = 100 * time.Millisecond

// deleteRepository deletes repo or, if that is empty, whichever repository has the name.
func deleteRepository(repo string) transition {
	return func(s state) (state, bool) { return state{}, !isFree(s) && (repo == "" || repo == s.repo) }
}

func (c *checker) identifyRepository(repo string) transition {
	return func(s state) (state, bool) {
		if s.repo == unidentified && c.creations[repo] == nil {
			s.repo = repo
		}
		return s, s.repo == repo
	}
}

func applyPush(push *history.Operation) transition {
	return func(s state) (state, bool) {
		next, appliedCount := applyUpdates(s, push)
		contradictsReport := func(update history.Update) bool { return update.IsRejected == (s.refs[update.Ref] == update.Old) }
		return next, appliedCount > 0 && (push.Outcome == history.Unknown || !slices.ContainsFunc(push.Updates, contradictsReport))
	}
}

// applyUpdates is compare-and-swap for each ref, or for all of them in an atomic push.
func applyUpdates(s state, push *history.Operation) (next state, appliedCount int) {
	next = s
	for _, update := range push.Updates {
		if s.repo == push.Repo && s.refs[update.Ref] == update.Old {
			next.refs[update.Ref] = update.New
			appliedCount++
		} else if push.IsAtomic {
			return s, 0
		}
	}
	return next, appliedCount
}
