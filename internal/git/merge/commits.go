package merge

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// maxBaseDepth bounds the merges of merge bases that one merge needs.
const maxBaseDepth = 16

var errUnrelated = newRefusal("the commits and the branch have no common ancestor")

func (w *Workspace) newWalker() *revwalk.Walker {
	return revwalk.NewWalker(w.store, revwalk.NewContextMonitor(w.ctx))
}

func (w *Workspace) getTreeID(commit odb.Location) object.ID {
	return w.store.ListPacks()[commit.Pack].Index.GetID(w.store.GetCommit(commit).Tree)
}

func (w *Workspace) isMerge(commit odb.Location) bool {
	return w.store.GetCommit(commit).CountParents() > 1
}

// CommitMerge merges source into tip and returns the new tip, as `git merge --no-ff` or, with
// isSquash, as `git merge --squash`. signature is the author and committer. If there is nothing to merge, it returns tip.
func (w *Workspace) CommitMerge(tip, source odb.Location, isSquash bool, signature, message string) (object.ID, error) {
	parents := []object.ID{w.store.GetID(tip), w.store.GetID(source)}
	bases, err := w.newWalker().FindMergeBases(tip, source)
	if err != nil || slices.Contains(bases, source) {
		return parents[0], err
	}
	created := createdCommit{parentTree: w.getTreeID(tip)}
	created.tree, err = w.MergeCommits(tip, source, bases)
	if err != nil || isSquash && created.tree == created.parentTree {
		return parents[0], err
	}
	if isSquash {
		parents = parents[:1]
	}
	return w.addCommit(created, EncodeCommit(created.tree, parents, signature, message))
}

// EncodeCommit returns a commit whose author and committer are signature.
func EncodeCommit(tree object.ID, parents []object.ID, signature, message string) []byte {
	content := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	return fmt.Appendf(content, "author %s\ncommitter %s\n\n%s\n", signature, signature, strings.TrimSuffix(message, "\n"))
}

// MergeCommits returns the tree of `git merge`, given the merge bases of the two commits.
func (w *Workspace) MergeCommits(ourCommit, theirCommit odb.Location, bases []odb.Location) (object.ID, error) {
	baseTree, err := w.mergeBases(bases, 0)
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(bases) > 1 {
		return object.ID{}, &Refusal{Reason: fmt.Sprintf("the commits have %d merge bases, which cannot be combined: %s", len(bases), refusal.Reason), IsLimit: refusal.IsLimit}
	}
	if err != nil {
		return object.ID{}, err
	}
	return w.MergeTrees(baseTree, w.getTreeID(ourCommit), w.getTreeID(theirCommit))
}

// mergeBases returns the tree of the only base or, as Git does, that of the merge of the bases.
func (w *Workspace) mergeBases(bases []odb.Location, depth int) (object.ID, error) {
	switch {
	case len(bases) == 0:
		return object.ID{}, errUnrelated
	case len(bases) == 1:
		return w.getTreeID(bases[0]), nil
	case len(bases) > 2 || depth == maxBaseDepth:
		return object.ID{}, newRefusal("more than 2 bases or %d levels of them are not supported", maxBaseDepth)
	}
	olderBases, err := w.newWalker().FindMergeBases(bases[0], bases[1])
	if err != nil {
		return object.ID{}, err
	}
	olderTree, err := w.mergeBases(olderBases, depth+1)
	if err != nil {
		return object.ID{}, err
	}
	return w.MergeTrees(olderTree, w.getTreeID(bases[0]), w.getTreeID(bases[1]))
}
