package checker

import (
	"cmp"
	"slices"

	"gitfleet/test/faults/history"
)

// checkVisibility checks where each commit appears, by ref and by object id.
func (c *checker) checkVisibility() {
	for _, operation := range c.operations {
		for _, commit := range operation.Refs {
			if source, found := c.origins[commit]; found && source.update.IsRejected {
				c.reportf(NeverApplied, "a rejected update was applied:\n%s\n%s", source.push, operation)
			} else if commit != "" {
				c.checkCommit(operation, commit)
			}
		}
		if operation.Kind == history.Probe {
			c.checkProbe(operation)
		}
	}
	for repo, refs := range c.snapshots {
		if fork := c.creations[repo]; fork != nil && isRestricted(fork) {
			c.checkRestrictedRefs(fork, refs)
		}
	}
}

func isRestricted(fork *history.Operation) bool { return fork.Ref != nil }

func (c *checker) checkRestrictedRefs(fork *history.Operation, refs history.Refs) {
	var expected history.Refs
	if expected[*fork.Ref] = fork.Commit; fork.Commit == "" {
		expected[*fork.Ref] = refs[*fork.Ref]
	}
	if refs != expected {
		c.reportf(ForkIsolation, "a restricted fork starts with the refs %q: %s", refs, fork)
	}
}

func (c *checker) checkProbe(probe *history.Operation) {
	reachesCommit := func(tip string) bool { return c.isAncestor(probe.Commit, tip) }
	if probe.Outcome == history.OK {
		c.checkCommit(probe, probe.Commit)
	} else if probe.Outcome == history.MissingObject && slices.ContainsFunc(probe.Refs[:], reachesCommit) && !c.namesDroppedCommit(probe) {
		c.reportf(Content, "a commit that is reachable from the advertised refs is missing: %s", probe)
	}
}

func (c *checker) checkCommit(observation *history.Operation, commit string) {
	switch source, found := c.origins[commit]; {
	case !found:
		c.reportf(Content, "no client pushed commit %s: %s", commit, observation)
	case !source.push.MayBeApplied():
		c.reportf(NeverApplied, "commit %s of a refused push is visible:\n%s\n%s", commit, source.push, observation)
	case !c.mayContain(observation.Repo, source, observation):
		c.reportf(ForkIsolation, "commit %s leaked:\n%s\n%s", commit, source.push, observation)
	}
}

// mayContain reports whether repo may hold the commit of source during observation.
func (c *checker) mayContain(repo string, source origin, observation *history.Operation) bool {
	limit := observation.End
	for repo != source.push.Repo {
		fork := cmp.Or(c.creations[repo], c.unansweredForks[repo])
		if fork == nil || fork.Kind != history.Fork {
			return false
		}
		if snapshot, isKnown := c.snapshots[repo]; isKnown {
			replacesSnapshot := source.push.Repo == fork.ParentRepo && source.update.Old != "" &&
				!source.update.IsRejected && source.update.Old == snapshot[source.update.Ref]
			if replacesSnapshot || isRestricted(fork) && !c.isAncestor(source.update.New, snapshot[*fork.Ref]) {
				return false
			}
		}
		repo, limit, observation = fork.ParentRepo, min(limit, fork.End), fork
	}
	if c.isDropped(source.push) && observation.Start > c.findRollback(source.push.Name, source.push).End {
		return false
	}
	return source.push.Start < limit
}

// isAncestor reports whether commit is reachable from tip.
func (c *checker) isAncestor(commit, tip string) bool {
	for tip != "" && tip != commit {
		tip = c.origins[tip].update.Parent
	}
	return tip != ""
}
