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
	// replayed again keeps the newest maxOriginCount of these headers.
	originHeader   = "landed-from "
	maxOriginCount = 2
)

// Rebase replays onto tip the commits up to source that have not landed there, as `git cherry-pick`
// would, and returns the new tip. It drops a commit whose changes tip already has. history must be at tip.
func (w *Workspace) Rebase(history *History, tip, source odb.Location, now time.Time) (object.ID, error) {
	commits, parent, err := w.listUnlandedCommits(history, tip, source)
	if err != nil {
		return object.ID{}, err
	}
	if len(commits) > 1 && w.copiesPaths() {
		return object.ID{}, newRefusal("the parent of the commit is not on the branch")
	}
	tipID, tipTree, parentTree := w.store.GetID(tip), w.getTreeID(tip), w.getTreeID(parent)
	for _, commit := range slices.Backward(commits) {
		commitTree := w.getTreeID(commit)
		merged, err := w.MergeTrees(parentTree, tipTree, commitTree)
		if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(commits) > 1 {
			return object.ID{}, &Refusal{Reason: fmt.Sprintf("commit %.12s: %s", w.store.GetID(commit), refusal.Reason), Conflicts: refusal.Conflicts}
		}
		if err == nil && (merged != tipTree || commitTree == parentTree || w.copiesPaths()) {
			tipID, err = w.replayCommit(w.store.GetID(commit), createdCommit{tree: merged, parentTree: tipTree}, tipID, now)
		}
		if err != nil {
			return object.ID{}, err
		}
		tipTree, parentTree = merged, commitTree
	}
	return tipID, nil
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
	// A replayed commit may have a lower generation than its origin, and was then indexed late.
	count := slices.IndexFunc(commits, hasLanded)
	if count < 0 {
		count = len(commits)
	}
	isMerge := func(commit odb.Location) bool { return w.store.GetCommit(commit).CountParents() > 1 }
	switch mergeIndex := slices.IndexFunc(commits[:count], isMerge); {
	case mergeIndex >= 0:
		return nil, parent, newRefusal("merge commit %.12s cannot be replayed; rebase it with git, or use the merge strategy", w.store.GetID(commits[mergeIndex]))
	case count > MaxReplayedCommits:
		return nil, parent, newRefusal("limit exceeded: more than %d commits would be replayed", MaxReplayedCommits)
	case count == len(commits):
		return nil, parent, errUnrelated
	}
	return commits[:count], commits[count], nil
}

// replayCommit copies the commit origin with another tree, parent and committer time. It omits signatures, which would not verify.
func (w *Workspace) replayCommit(origin object.ID, created createdCommit, parent object.ID, now time.Time) (object.ID, error) {
	original, err := w.readObject(origin)
	if err != nil {
		return object.ID{}, err
	}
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
	origins := append([]object.ID{origin}, parseOrigins(w.format, original)...)
	for _, id := range origins[:min(len(origins), maxOriginCount)] {
		content = fmt.Appendf(content, "%s%s\n", originHeader, id)
	}
	return w.addCommit(created, append(append(content, '\n'), parsed.Message...))
}
