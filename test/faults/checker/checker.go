// Package checker decides whether a history keeps the promises in docs/guarantees.md.
// It uses only what clients saw, and imports no server code.
package checker

import (
	"cmp"
	"fmt"
	"slices"

	"gitfleet/test/faults/history"
)

// The names of the checks.
const (
	Linearizability = "linearizability"
	SingleWinner    = "single winner"
	NeverApplied    = "never applied"
	AtMostOnce      = "at most once"
	ForkIsolation   = "fork isolation"
	Content         = "content"
	Idempotency     = "idempotency"
	Revocation      = "revocation"
	EventFeed       = "event feed"
	Landing         = "landing"
)

// Violation is evidence of a broken promise.
type Violation struct{ Check, Detail string }

func (v Violation) String() string { return v.Check + ": " + v.Detail }

// origin is the only push that supplied a commit.
type origin struct {
	push   *history.Operation
	update history.Update
}

type checker struct {
	// operations are ordered by Start.
	operations []*history.Operation
	origins    map[string]origin
	// results holds the earliest success of each Idempotency-Key. Its Start is that of the first
	// request with the key that may have been applied.
	results map[string]*history.Operation
	// creations and snapshots are indexed by repository id.
	creations map[string]*history.Operation
	snapshots map[string]history.Refs
	// unansweredForks holds inferred creations by repository id. Each ends when a fork of it does.
	unansweredForks map[string]*history.Operation
	// isRestored has the ids of the repositories that a Restore names.
	isRestored map[string]bool
	rollbacks  []*history.Operation
	violations []Violation
}

// CheckHistory returns the violations in operations.
func CheckHistory(operations []*history.Operation) (violations []Violation) {
	for _, operation := range operations {
		if operation.Kind == history.Rollback {
			violations = append(violations, checkBranch(cutHistory(operations, operation))...)
		}
	}
	return slices.Concat(violations, checkBranch(operations), checkRepeatedProbes(operations))
}

// checkBranch checks the operations that none of the rollbacks among them has dropped.
func checkBranch(operations []*history.Operation) []Violation {
	c := &checker{
		operations: slices.SortedFunc(slices.Values(operations), func(a, b *history.Operation) int { return cmp.Compare(a.Start, b.Start) }),
		origins:    map[string]origin{}, results: map[string]*history.Operation{}, isRestored: map[string]bool{},
		creations: map[string]*history.Operation{}, snapshots: map[string]history.Refs{}, unansweredForks: map[string]*history.Operation{},
	}
	c.rollbacks = slices.DeleteFunc(slices.Clone(operations), func(operation *history.Operation) bool { return operation.Kind != history.Rollback })
	c.buildIndexes()
	c.inferForks()
	c.checkContent()
	c.checkLostAncestors()
	c.checkSingleWinner()
	c.checkVisibility()
	c.checkIdempotency()
	c.checkRevocation()
	c.checkFeeds()
	c.checkRegisters()
	c.checkLandings()
	c.checkLinearizability()
	return c.violations
}

func (c *checker) reportf(check, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, arguments...)})
}

func (c *checker) buildIndexes() {
	firstAttempts := map[string]*history.Operation{}
	for _, operation := range c.operations {
		for _, update := range operation.Updates {
			if update.New != "" {
				c.origins[update.New] = origin{operation, update}
			}
		}
		if operation.Kind == history.Snapshot && operation.Outcome == history.OK {
			c.snapshots[operation.Repo] = operation.Refs
		}
		if operation.Kind == history.Restore {
			c.isRestored[operation.Repo] = true
		}
		isCreated, isDropped := operation.Outcome == history.OK && isCreation(operation), c.isDropped(operation)
		if isCreated && (operation.Key == "" || isDropped && c.creations[operation.Repo] == nil) {
			c.creations[operation.Repo] = operation
		}
		if operation.Key == "" || !operation.MayBeApplied() || isDropped {
			continue
		}
		firstAttempts[operation.Key] = cmp.Or(firstAttempts[operation.Key], operation)
		if earlier := c.results[operation.Key]; operation.Outcome == history.OK && (earlier == nil || operation.End < earlier.End) {
			result := *operation
			result.Start = firstAttempts[operation.Key].Start
			if c.results[operation.Key] = &result; isCreated {
				c.creations[operation.Repo] = &result
			}
		}
	}
}

func (c *checker) checkContent() {
	for _, operation := range c.operations {
		if operation.Defect != "" && (operation.Defect != history.MissingObjectsDefect || !c.namesDroppedCommit(operation)) {
			c.reportf(Content, "%s", operation)
		}
	}
}

// checkSingleWinner finds two acknowledged updates of one old value, which imply two owners.
func (c *checker) checkSingleWinner() {
	type oldValue struct {
		repo, commit string
		ref          int
	}
	winners := map[oldValue]*history.Operation{}
	for _, operation := range c.operations {
		for _, update := range operation.Updates {
			if operation.Outcome != history.OK || update.IsRejected || update.Old == "" || c.isDropped(operation) {
				continue
			}
			key := oldValue{operation.Repo, update.Old, update.Ref}
			if winners[key] != nil {
				c.reportf(SingleWinner, "two pushes replaced %s:\n%s\n%s", update.Old, winners[key], operation)
			}
			winners[key] = operation
		}
	}
}

// checkIdempotency compares replays with the first result. The linearizability check finds a
// replay that took effect, because it admits one effect for each key.
func (c *checker) checkIdempotency() {
	for _, operation := range c.operations {
		result := c.results[operation.Key]
		if result == nil || operation.IsTransient() || c.isDropped(operation) {
			continue
		}
		isSuccess := operation.Outcome == history.OK
		if isSuccess && operation.Repo != result.Repo || !isSuccess && operation.Start > result.End {
			c.reportf(Idempotency, "a replay differs from the first result:\n%s\n%s", result, operation)
		}
	}
}

func (c *checker) checkRevocation() {
	attempted, acknowledged := map[string]*history.Operation{}, map[string]*history.Operation{}
	for _, operation := range slices.Backward(c.operations) {
		if operation.Kind == history.Revoke && operation.MayBeApplied() {
			if attempted[operation.TokenID] = operation; operation.Outcome == history.OK && !c.isDropped(operation) {
				acknowledged[operation.TokenID] = operation
			}
		}
	}
	for _, operation := range c.operations {
		attempt, revocation := attempted[operation.TokenID], acknowledged[operation.TokenID]
		if operation.Outcome == history.Unauthorized && (attempt == nil || attempt.Start > operation.End) {
			c.reportf(Revocation, "a valid token was refused: %s", operation)
		}
		if operation.Kind == history.UseToken && operation.Outcome == history.OK && revocation != nil && revocation.End < operation.Start {
			c.reportf(Revocation, "a revoked token was accepted:\n%s\n%s", revocation, operation)
		}
	}
}
