package merge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

const (
	// MaxReplayedCommits bounds the commits of one rebase.
	MaxReplayedCommits = 1000
	// originHeader names, in a replayed commit, the commit that it was made from. A commit that is
	// replayed again has a second one for the first original, which all of its copies share.
	originHeader   = "landed-from "
	maxOriginCount = 2
	// treeHeader repeats the tree of a replayed commit. Git keeps unknown headers when it amends a
	// commit, so only one that still has this tree is a copy of its origins.
	treeHeader = "landed-tree "
)

// Rebase replays onto tip the commits up to source that have not landed there, as `git cherry-pick`
// would, and returns the new tip. A commit whose changes tip already has becomes an empty commit, whose
// originHeader is the only record that it has landed. history must be at tip.
func (w *Workspace) Rebase(history *History, filter *CopyFilter, tip, source odb.Location, now time.Time) (object.ID, error) {
	commits, parent, err := w.listUnlandedCommits(history, tip, source)
	if err != nil {
		return object.ID{}, err
	}
	if len(commits) > 1 && w.copiesPaths() {
		return object.ID{}, newRefusal("the parent of the commit is not on the branch")
	}
	if err := w.checkReappliedCommits(filter, commits, tip, parent); err != nil {
		return object.ID{}, err
	}
	if err := w.checkRepeatedCopies(history, filter, commits, tip); err != nil {
		return object.ID{}, err
	}
	newTip := createdCommit{id: w.store.GetID(tip), tree: w.getTreeID(tip)}
	for _, commit := range slices.Backward(commits) {
		newTip, err = w.pickCommit(history, newTip, commit, parent, now)
		if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(commits) > 1 {
			return object.ID{}, &Refusal{Reason: fmt.Sprintf("commit %.12s: %s", w.store.GetID(commit), refusal.Reason), Conflicts: refusal.Conflicts, IsLimit: refusal.IsLimit}
		}
		if err != nil {
			return object.ID{}, err
		}
		parent = commit
	}
	return newTip.id, nil
}

// pickCommit replays commit on tip. It returns tip if history has an origin of commit.
func (w *Workspace) pickCommit(history *History, tip createdCommit, commit, parent odb.Location, now time.Time) (createdCommit, error) {
	id, tree, parentTree := w.store.GetID(commit), w.getTreeID(commit), w.getTreeID(parent)
	original, err := w.readObject(id)
	if err != nil {
		return tip, err
	}
	origins := append([]object.ID{id}, parseOrigins(w.format, original)...)
	if slices.ContainsFunc(origins[1:], history.contains) {
		return tip, nil
	}
	created := createdCommit{parentTree: tip.tree}
	created.tree, err = w.MergeTrees(parentTree, tip.tree, tree)
	if err != nil {
		return tip, err
	}
	created.id, err = w.replayCommit(original, origins, created, tip.id, now)
	return created, err
}

// listUnlandedCommits returns, newest first, the commits from source down to but excluding parent, the
// newest that is on the branch or has landed there. A landing is all or nothing, so the ancestors of parent have landed too.
func (w *Workspace) listUnlandedCommits(history *History, tip, source odb.Location) (commits []odb.Location, parent odb.Location, err error) {
	walker := w.newWalker()
	hasLanded := func(commit odb.Location) bool { return history.contains(w.store.GetID(commit)) }
	for next := []odb.Location{source}; len(next) > 0; {
		commit := next[0]
		commits = append(commits, commit)
		generation := w.store.GetCommit(commit).Generation
		depth := int(w.store.GetCommit(tip).Generation) - int(generation)
		if depth >= MaxCommitsBehind {
			return nil, parent, errTooFarBehind
		}
		history.recordSearch(depth)
		if err := history.deepen(w.store, walker, generation); err != nil {
			return nil, parent, err
		}
		if hasLanded(commit) || len(commits) > MaxCommitsBehind {
			break
		}
		next, err = walker.AppendParents(next[:0], commit)
		if err != nil {
			return nil, parent, err
		}
	}
	if err := w.completeHistory(history, tip, commits); err != nil {
		return nil, parent, err
	}
	// A replayed commit may have a lower generation than its origin, and was then indexed late.
	count := slices.IndexFunc(commits, hasLanded)
	if count < 0 {
		count = len(commits)
	}
	switch mergeIndex := slices.IndexFunc(commits[:count], w.isMerge); {
	case mergeIndex >= 0:
		return nil, parent, newRefusal("merge commit %.12s cannot be replayed; rebase it with git, or use the merge strategy", w.store.GetID(commits[mergeIndex]))
	case count > MaxReplayedCommits:
		return nil, parent, NewLimitRefusal("more than %d commits would be replayed", MaxReplayedCommits)
	case count == len(commits):
		return nil, parent, errUnrelated
	}
	return commits[:count], commits[count], nil
}

// completeHistory indexes every commit of the branch that can be an origin or a copy of one of commits, a chain
// whose newest is first. None is among their ancestors. On a branch without merge commits, the copy of an
// original descends from the landed parent of that original, so history already has it.
func (w *Workspace) completeHistory(history *History, tip odb.Location, commits []odb.Location) error {
	needsRange := history.hasKey(mergeKey)
	for _, commit := range commits[:min(len(commits), MaxReplayedCommits)] {
		if needsRange || history.contains(w.store.GetID(commit)) {
			break
		}
		content, err := w.store.Read(commit)
		if err != nil {
			return err
		}
		needsRange = len(parseOrigins(w.format, content)) > 0
		w.store.GetAccount().Uncharge(int64(len(content)))
	}
	if !needsRange {
		return nil
	}
	return history.indexRange(w.store, w.newWalker(), tip, commits[0])
}

// replayCommit copies the commit original with another tree, parent and committer time. It omits signatures, which would not verify.
func (w *Workspace) replayCommit(original []byte, origins []object.ID, created createdCommit, parent object.ID, now time.Time) (object.ID, error) {
	parsed, err := w.format.ParseCommit(original)
	if err != nil {
		return object.ID{}, err
	}
	const addedBytes = 160
	content := fmt.Appendf(make([]byte, 0, len(original)+addedBytes), "tree %s\nparent %s\nauthor %s\ncommitter %s <%s> %d +0000\n",
		created.tree, parent, parsed.Author, parsed.Committer.GetName(), parsed.Committer.GetEmail(), now.Unix())
	for line := range bytes.Lines(original[:len(original)-len(parsed.Message)]) {
		if bytes.HasPrefix(line, []byte("encoding ")) || bytes.HasPrefix(line, []byte("change-id ")) {
			content = fmt.Appendf(content, "%s\n", bytes.TrimSuffix(line, []byte("\n")))
		}
	}
	for _, id := range slices.Compact([]object.ID{origins[0], origins[len(origins)-1]}) {
		content = fmt.Appendf(content, "%s%s\n", originHeader, id)
	}
	return w.addCommit(created, fmt.Appendf(content, "%s%s\n\n%s", treeHeader, created.tree, parsed.Message))
}
