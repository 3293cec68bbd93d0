package checker

import (
	"cmp"
	"slices"

	"gitfleet/test/faults/history"
)

// inferForks completes the indexes for forks that have no history.Snapshot, because their
// creation was unanswered or its token was discarded. No client pushes to such a fork, so the
// snapshot of any full fork of it is also its own.
func (c *checker) inferForks() {
	for _, operation := range c.operations {
		child := c.creations[operation.Repo]
		if operation.Kind != history.Snapshot || operation.Outcome != history.OK || child == nil || isRestricted(child) {
			continue
		}
		repo, creation := child.ParentRepo, c.creations[child.ParentRepo]
		if _, hasSnapshot := c.snapshots[repo]; hasSnapshot || creation != nil && creation.Kind != history.Fork {
			continue
		}
		if c.snapshots[repo] = operation.Refs; creation == nil {
			c.inferUnansweredFork(child, operation.Refs)
		}
	}
}

// inferUnansweredFork finds the earliest unanswered request that can have created the parent of
// child with refs. The source of such a request is never a fork, so the commits of refs identify it.
func (c *checker) inferUnansweredFork(child *history.Operation, refs history.Refs) {
	push := c.origins[cmp.Or(refs[:]...)].push
	findRequest := func(kind history.Kind) int {
		return slices.IndexFunc(c.operations, func(request *history.Operation) bool {
			return request.Kind == kind && request.Outcome == history.Unknown && c.results[request.Key] == nil &&
				request.Name == child.ParentName && request.Start < child.End && (push == nil || request.ParentName == push.Name)
		})
	}
	// An unanswered history.Create also explains empty refs.
	if index := findRequest(history.Fork); index >= 0 && findRequest(history.Create) < 0 {
		fork := *c.operations[index]
		if fork.Outcome, fork.Repo, fork.End = history.OK, child.ParentRepo, child.End; push != nil {
			fork.ParentRepo = push.Repo
		}
		c.unansweredForks[fork.Repo] = &fork
	}
}
