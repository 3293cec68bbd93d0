package checker

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"

	"gitfleet/test/faults/history"
)

// A forced recovery forks the history of some names. CheckHistory checks each branch by itself:
// the one that ends with the history.Rollback, and the one that continues from its Start.

// maxUnflattenedDepth is the number of ancestors above which a fork request writes to its parent.
const maxUnflattenedDepth = 16

// cutHistory returns what clients knew when the recovery of rollback began.
func cutHistory(operations []*history.Operation, rollback *history.Operation) (known []*history.Operation) {
	for _, operation := range operations {
		switch {
		case operation.End < rollback.End:
			known = append(known, operation)
		case operation.Start < rollback.End && operation.IsWrite():
			unanswered := *operation
			unanswered.Defect = "" // The response belongs to the other branch, which checks it.
			if unanswered.Outcome, unanswered.Updates = history.Unknown, slices.Clone(operation.Updates); isCreation(operation) {
				unanswered.Repo, unanswered.ParentRepo = "", ""
			}
			for index := range unanswered.Updates {
				unanswered.Updates[index].IsRejected = false
			}
			known = append(known, &unanswered)
		}
	}
	return known
}

func isCreation(operation *history.Operation) bool {
	return operation.Kind == history.Create || operation.Kind == history.Fork
}

// findRollback returns the rollback of name during whose period operation ran, or nil.
func (c *checker) findRollback(name string, operation *history.Operation) *history.Operation {
	for _, rollback := range c.rollbacks {
		if operation.Start < rollback.End && operation.End > rollback.Start && slices.Contains(rollback.Names, name) {
			return rollback
		}
	}
	return nil
}

// isDropped reports whether operation is a write that a recovery undid, or a read that may have seen one.
func (c *checker) isDropped(operation *history.Operation) bool {
	rollback := c.findRollback(operation.Name, operation)
	return rollback != nil && (!operation.IsWrite() || operation.End < rollback.End && operation.Outcome != history.Unknown)
}

// namesDroppedCommit reports whether operation needs a commit of its repository that was advertised
// before a recovery, and that the recovery dropped before the response.
func (c *checker) namesDroppedCommit(operation *history.Operation) bool {
	isDroppedCommit := func(commit string) bool {
		push := c.origins[commit].push
		if push == nil || push.Repo != operation.Repo {
			return false
		}
		rollback := c.findRollback(push.Name, push)
		return rollback != nil && push.Start < rollback.End && operation.End > rollback.End &&
			(c.isDropped(push) || operation.Start < rollback.End)
	}
	return isDroppedCommit(operation.Commit) || slices.ContainsFunc(operation.Updates, func(update history.Update) bool { return isDroppedCommit(update.Parent) })
}

// hasDroppedParent reports whether fork may have read a state of its parent that a recovery undid.
func (c *checker) hasDroppedParent(fork *history.Operation) bool {
	return c.findRollback(fork.ParentName, fork) != nil
}

// checkLostAncestors requires a cause in the history for each repository that has become unusable.
func (c *checker) checkLostAncestors() {
	for _, operation := range c.operations {
		if operation.Outcome != history.AncestorLost || operation.Repo != "" && c.mayLoseAncestor(operation.Repo, operation.Error) {
			continue
		}
		isBrokenParent := func(parent *history.Operation) bool {
			return isCreation(parent) && parent.Name == operation.ParentName && c.mayLoseAncestor(parent.Repo, operation.Error)
		}
		if operation.Kind != history.Fork || !slices.ContainsFunc(c.operations, isBrokenParent) {
			c.reportf(Content, "a fork is broken, but inherits no dropped write: %s", operation)
		}
	}
}

// listForkChain returns the requests that created repo and those of its ancestors that are forks.
func (c *checker) listForkChain(repo string) (forks []*history.Operation) {
	for {
		fork := cmp.Or(c.creations[repo], c.unansweredForks[repo])
		if fork == nil || fork.Kind != history.Fork {
			return forks
		}
		forks, repo = append(forks, fork), fork.ParentRepo
	}
}

var lostVersionPattern = regexp.MustCompile(`version (\d+) of repository (\w+) no longer exists`)

// namesDroppedVersion reports whether errorMessage names a version that the parent of fork did not have
// before the period in which fork ran. Housekeeping adds such versions without a request.
func (c *checker) namesDroppedVersion(errorMessage string, fork *history.Operation) bool {
	rollback, match := c.findRollback(fork.ParentName, fork), lostVersionPattern.FindStringSubmatch(errorMessage)
	if rollback == nil || match == nil || match[2] != fork.ParentRepo {
		return false
	}
	lostSeq, err := strconv.ParseUint(match[1], 10, 64)
	survivingSeq, isKnown := rollback.Versions[fork.ParentRepo]
	return err == nil && isKnown && lostSeq > survivingSeq
}

// mayLoseAncestor reports whether repo or an ancestor was forked from a version that a recovery
// dropped, or had released its parent by a deletion that a recovery undid.
func (c *checker) mayLoseAncestor(repo, errorMessage string) bool {
	chain := c.listForkChain(repo)
	for index, fork := range chain {
		if c.hasDroppedParent(fork) && len(chain)-index-1 > maxUnflattenedDepth || c.namesDroppedVersion(errorMessage, fork) {
			return true
		}
		explainsLoss := func(write *history.Operation) bool {
			if write.Kind == history.Rollback {
				return fork.TTL > 0 && fork.Start < write.Start && slices.Contains(write.Names, fork.Name)
			}
			if !write.MayBeApplied() || c.findRollback(write.Name, write) == nil {
				return false
			}
			addsVersion := write.Kind == history.Push || write.Kind == history.Probe || write.Kind == history.Fork && isRestricted(write)
			return write.Kind == history.Delete && write.Name == fork.Name ||
				addsVersion && write.Repo == fork.ParentRepo && write.Start < fork.End && c.findRollback(write.Name, write) == c.findRollback(fork.ParentName, fork)
		}
		if slices.ContainsFunc(c.operations, explainsLoss) {
			return true
		}
	}
	return false
}
