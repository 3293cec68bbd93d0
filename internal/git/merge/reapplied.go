package merge

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// maxCommitsBetweenCopies ends a search in imported history, whose length would exceed the budget of a shared worker.
	maxCommitsBetweenCopies = 10_000
	// minCopyTime is 2026-01-01, which precedes the first release that replays commits.
	minCopyTime = 1_767_225_600
	// maxClockSkewSeconds is how far the clock of an author may be ahead of that of the server.
	maxClockSkewSeconds = 24 * 60 * 60
	// maxComparedCopies bounds the copies with one author header and message whose changes are compared.
	maxComparedCopies = 4
)

// commitIdentity is what `git rebase` preserves of a commit, apart from its change.
type commitIdentity struct {
	// key is a hash of the author header and the message, whose surrounding whitespace git may remove.
	key        uint64
	authorTime int64
	// origins is empty unless the commit is a replayed copy.
	origins []object.ID
}

func (w *Workspace) readIdentity(commit odb.Location) (commitIdentity, error) {
	w.identityReadCount++
	content, err := w.store.Read(commit)
	if err != nil {
		return commitIdentity{}, err
	}
	defer w.store.GetAccount().Uncharge(int64(len(content)))
	parsed, err := w.format.ParseCommit(content)
	return commitIdentity{
		key:        maphash.Bytes(commitSeed, parsed.Author) ^ maphash.Bytes(originSeed, bytes.TrimSpace(parsed.Message)),
		authorTime: parsed.Author.GetTime(), origins: parseOrigins(w.format, content),
	}, err
}

// CheckFastForward is checkReappliedCommits for the newest MaxReplayedCommits that source adds to tip.
// It also refuses a merge of the original of a replayed commit that restores its undone change.
func (w *Workspace) CheckFastForward(filter *CopyFilter, tip, source odb.Location) error {
	var commits []odb.Location
	err := w.newWalker().WalkCommits(&revwalk.Range{Include: []odb.Location{source}, Exclude: []odb.Location{tip}}, func(commit odb.Location) (bool, error) {
		commits = append(commits, commit)
		return len(commits) < MaxReplayedCommits, nil
	})
	if err != nil {
		return err
	}
	if err := w.checkReappliedCommits(filter, commits, tip, tip); err != nil {
		return err
	}
	return w.checkMergedOriginals(filter, commits, tip)
}

// checkReappliedCommits refuses a commit that has the author header, message and change of a replayed commit
// from base downwards. `git pull --rebase` makes such a commit if the change was reverted. It is not
// skipped, because a deliberate `git cherry-pick` makes the same one. See journal/bugs/reapplied-commit.md.
func (w *Workspace) checkReappliedCommits(filter *CopyFilter, commits []odb.Location, tip, base odb.Location) error {
	return w.compareWithCopies(filter, commits, tip, base, func(commit, parent, landed odb.Location) error {
		if isDescendant, err := w.newWalker().HasAncestor(commit, landed); !isDescendant || err != nil {
			return err
		}
		return w.checkDifferentChanges(commit, parent, landed, parent)
	})
}

// checkRepeatedCopies refuses a copy of a copy whose change has landed and was undone, although history has none
// of its origins. In a third copy, release 5c1499f named the two earlier copies instead of the original.
func (w *Workspace) checkRepeatedCopies(history *History, filter *CopyFilter, commits []odb.Location, tip odb.Location) error {
	var copies []odb.Location
	for _, commit := range commits {
		identity, err := w.readIdentity(commit)
		if err != nil {
			return err
		}
		if len(identity.origins) == maxOriginCount && !slices.ContainsFunc(identity.origins, history.contains) {
			copies = append(copies, commit)
		}
	}
	return w.compareWithCopies(filter, copies, tip, tip, func(commit, parent, landed odb.Location) error {
		return w.checkDifferentChanges(commit, parent, landed, tip)
	})
}

// compareWithCopies calls check with each of commits that changes its only parent, and the newest copies that have its key.
func (w *Workspace) compareWithCopies(filter *CopyFilter, commits []odb.Location, tip, base odb.Location, check func(commit, parent, landed odb.Location) error) error {
	copyCounts := map[uint64]int{}
	return w.visitMatchingCopies(filter, commits, tip, base, func(landed odb.Location, identity commitIdentity, matches []odb.Location) (bool, error) {
		for _, commit := range matches {
			parents, err := w.newWalker().AppendParents(nil, commit)
			if err == nil && len(parents) == 1 && w.getTreeID(parents[0]) != w.getTreeID(commit) {
				err = check(commit, parents[0], landed)
			}
			if err != nil {
				return false, err
			}
		}
		copyCounts[identity.key]++
		return copyCounts[identity.key] < maxComparedCopies, nil
	})
}

// copyVisitor receives a copy and the commits that have its key. It reports whether it needs older copies with that key.
type copyVisitor func(landed odb.Location, identity commitIdentity, matches []odb.Location) (needsOlder bool, err error)

// visitMatchingCopies visits the copies from base downwards that have the key of one of commits.
// It may omit the copies that tip does not reach.
func (w *Workspace) visitMatchingCopies(filter *CopyFilter, commits []odb.Location, tip, base odb.Location, visit copyVisitor) error {
	if w.copiesPaths() || len(commits) == 0 {
		return nil
	}
	commitsByKey, minTime := map[uint64][]odb.Location{}, int64(math.MaxInt64)
	for _, commit := range commits {
		identity, err := w.readIdentity(commit)
		if err != nil {
			return err
		}
		commitsByKey[identity.key] = append(commitsByKey[identity.key], commit)
		minTime = min(minTime, identity.authorTime, w.store.GetCommit(commit).Time)
	}
	minTime -= maxClockSkewSeconds
	if err := filter.addCopies(w, tip, minTime); err != nil {
		return err
	}
	maps.DeleteFunc(commitsByKey, func(key uint64, _ []odb.Location) bool { return !filter.mayContain(key) })
	if len(commitsByKey) == 0 {
		return nil
	}
	var visitErr error
	err := w.visitCopies(&revwalk.Range{Include: []odb.Location{base}}, minTime, filter.minGeneration, func(landed odb.Location, identity commitIdentity) bool {
		if matches := commitsByKey[identity.key]; matches != nil {
			var needsOlder bool
			if needsOlder, visitErr = visit(landed, identity, matches); !needsOlder {
				delete(commitsByKey, identity.key)
			}
		}
		return len(commitsByKey) > 0 && visitErr == nil
	})
	return cmp.Or(visitErr, err)
}

// visitCopies visits the replayed commits of commits from the commit time minTime and from minGeneration on, newest first.
// It ends if visit returns false, or after maxCommitsBetweenCopies commits whose times precede that of any such copy. It cannot end at
// the first older commit, because a client may have given the child of a copy any time.
func (w *Workspace) visitCopies(commits *revwalk.Range, minTime int64, minGeneration uint32, visit func(landed odb.Location, identity commitIdentity) bool) error {
	remainingCount := maxCommitsBetweenCopies
	return w.newWalker().WalkCommits(commits, func(commit odb.Location) (bool, error) {
		if remainingCount == 0 || w.store.GetCommit(commit).Generation < minGeneration {
			return false, nil
		}
		if w.store.GetCommit(commit).Time < max(minTime, minCopyTime) {
			remainingCount--
		}
		if w.store.GetCommit(commit).Time < minTime {
			return true, nil
		}
		identity, err := w.readIdentity(commit)
		if err == nil && len(identity.origins) > 0 {
			remainingCount = 0
			if visit(commit, identity) {
				remainingCount = maxCommitsBetweenCopies
			}
		}
		return true, err
	})
}

func isRefusal(err error) bool {
	_, found := errors.AsType[*Refusal](err)
	return found
}

// checkDifferentChanges refuses commit if replaying it in place of landed gives the tree of landed, and later has lost that change.
func (w *Workspace) checkDifferentChanges(commit, parent, landed, later odb.Location) error {
	landedParents, err := w.newWalker().AppendParents(nil, landed)
	if err != nil || len(landedParents) != 1 {
		return err
	}
	trial := NewWorkspace(w.ctx, w.store)
	defer trial.Release()
	tree, err := trial.MergeTrees(w.getTreeID(parent), w.getTreeID(landedParents[0]), w.getTreeID(commit))
	isSameChange := tree == w.getTreeID(landed)
	if isRefusal(err) {
		// Git may merge what this package does not, such as a file with a merge attribute.
		change, commitErr := w.hashChangedLines(parent, commit)
		landedChange, landedErr := w.hashChangedLines(landedParents[0], landed)
		isSameChange, err = change != 0 && change == landedChange, cmp.Or(commitErr, landedErr)
	}
	if isRefusal(err) {
		return nil
	}
	if err != nil || !isSameChange {
		return err
	}
	// If later still has the change of landed, commit makes it a second time.
	if isRetained, err := w.retainsChange(landedParents[0], landed, later); isRetained || err != nil {
		return err
	}
	return newRefusal("commit %.12s reapplies %.12s, which has landed and was undone; drop it, or change its message to land it again",
		w.store.GetID(commit), w.store.GetID(landed))
}

// retainsChange reports whether later has the change from parent to commit. It is false if that cannot be shown.
func (w *Workspace) retainsChange(parent, commit, later odb.Location) (bool, error) {
	isRetained, err := w.containsChange(w.getTreeID(parent), w.getTreeID(commit), later)
	if isRefusal(err) {
		isRetained, err = w.retainsChangedLines(parent, commit, later)
	}
	if isRefusal(err) {
		return false, nil
	}
	return isRetained, err
}
