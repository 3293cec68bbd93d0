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

// MaxReplayedCommits bounds the commits of one rebase.
const MaxReplayedCommits = 1000

// Rebase replays onto tip the commits up to source that have not landed there, as `git cherry-pick`
// would, and returns the new tip. A commit whose changes tip already has becomes an empty commit, whose
// originHeader is the only record that it has landed. history must be at tip.
func (w *Workspace) Rebase(history *History, tip, source odb.Location, now time.Time) (object.ID, error) {
	commits, parent, err := w.listUnlandedCommits(history, source)
	if err != nil {
		return object.ID{}, err
	}
	if len(commits) > 1 && w.copiesPaths() {
		return object.ID{}, newRefusal("the parent of the commit is not on the branch")
	}
	newTip, err := w.replayCommits(history, w.describeCommit(tip), commits, parent, now)
	return newTip.id, err
}

// replayCommits replays a result of listUnlandedCommits on tip, and returns the new tip.
func (w *Workspace) replayCommits(history *History, tip createdCommit, commits []odb.Location, parent odb.Location, now time.Time) (_ createdCommit, err error) {
	for _, commit := range slices.Backward(commits) {
		tip, err = w.pickCommit(history, tip, commit, parent, now)
		if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(commits) > 1 {
			return tip, &Refusal{Reason: fmt.Sprintf("commit %.12s: %s", w.store.GetID(commit), refusal.Reason), Conflicts: refusal.Conflicts, IsLimit: refusal.IsLimit}
		}
		if err != nil {
			return tip, err
		}
		parent = commit
	}
	return tip, nil
}

// pickCommit replays commit on tip. It returns tip if history has an origin of commit.
func (w *Workspace) pickCommit(history *History, tip createdCommit, commit, parent odb.Location, now time.Time) (createdCommit, error) {
	id, tree, parentTree := w.store.GetID(commit), w.getTreeID(commit), w.getTreeID(parent)
	original, err := w.readObject(id)
	if err != nil {
		return tip, err
	}
	origins := append([]object.ID{id}, parseOrigins(w.format, original)...)
	if slices.ContainsFunc(origins[1:], func(origin object.ID) bool { return history.getEntry(origin).hasLanded() }) {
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

// listUnlandedCommits returns, newest first, the commits from source down to but excluding parent, the newest that has landed.
func (w *Workspace) listUnlandedCommits(history *History, source odb.Location) (commits []odb.Location, parent odb.Location, err error) {
	commits, landed, err := w.splitAtLanded(history, source)
	switch mergeIndex := slices.IndexFunc(commits, w.isMerge); {
	case err != nil:
		return nil, parent, err
	case mergeIndex >= 0:
		return nil, parent, newRefusal("merge commit %.12s cannot be replayed; rebase it with git, or use the merge strategy", w.store.GetID(commits[mergeIndex]))
	case len(commits) > MaxReplayedCommits:
		return nil, parent, NewLimitRefusal("more than %d commits would be replayed", MaxReplayedCommits)
	case len(landed) == 0:
		return nil, parent, errUnrelated
	}
	return commits, landed[0], nil
}

// IsLinearExtension reports whether source descends from tip through commits that each have one parent.
func (w *Workspace) IsLinearExtension(tip, source odb.Location) (_ bool, err error) {
	parents := []odb.Location{source}
	for len(parents) == 1 && w.store.GetCommit(parents[0]).Generation > w.store.GetCommit(tip).Generation && err == nil {
		parents, err = w.walker.AppendParents(parents[:0], parents[0])
	}
	return len(parents) == 1 && parents[0] == tip, err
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
