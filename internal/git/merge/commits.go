package merge

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

var errUnrelated = newRefusal("the commits and the branch have no common ancestor")

func (w *Workspace) getTreeID(commit odb.Location) object.ID {
	return w.store.ListPacks()[commit.Pack].Index.GetID(w.store.GetCommit(commit).Tree)
}

func (w *Workspace) describeCommit(commit odb.Location) createdCommit {
	return createdCommit{id: w.store.GetID(commit), tree: w.getTreeID(commit)}
}

func (w *Workspace) isMerge(commit odb.Location) bool {
	return w.store.GetCommit(commit).CountParents() > 1
}

// CommitMerge merges source into tip and returns the new tip, as `git merge --no-ff` or, with
// isSquash, as `git merge --squash`. signature is the author and committer. If there is nothing to merge, it returns tip.
func (w *Workspace) CommitMerge(tip, source odb.Location, isSquash bool, signature, message string) (object.ID, error) {
	bases, err := w.findMergeBases(nil, []odb.Location{tip}, []odb.Location{source})
	if err != nil || slices.Contains(bases, source) {
		return w.store.GetID(tip), err
	}
	created := createdCommit{parentTree: w.getTreeID(tip)}
	created.tree, err = w.mergeCommits(nil, created.parentTree, source, bases)
	switch {
	case err != nil || isSquash && created.tree == created.parentTree:
		return w.store.GetID(tip), err
	case isSquash:
		return w.addCommit(created, EncodeCommit(created.tree, []object.ID{w.store.GetID(tip)}, signature, message))
	}
	created, err = w.addMergeCommit(created.tree, w.describeCommit(tip), source, signature, message)
	return created.id, err
}

// LandByMerge is CommitMerge without isSquash, except that a commit whose copy tip reaches counts as an ancestor
// of tip. history must be at tip.
func (w *Workspace) LandByMerge(history *History, tip, source odb.Location, signature, message string) (object.ID, error) {
	added, landed, err := w.splitAtLanded(history, source)
	if err != nil || len(added) == 0 {
		return w.store.GetID(tip), err
	}
	created, err := w.mergeLanding(history, w.describeCommit(tip), source, landed, signature, message)
	return created.id, err
}

// mergeLanding creates the merge commit of tip and source, whose history meets that of tip at landed.
func (w *Workspace) mergeLanding(history *History, tip createdCommit, source odb.Location, landed []odb.Location, signature, message string) (createdCommit, error) {
	bases, err := w.removeRedundant(history, landed)
	if err != nil {
		return tip, err
	}
	tree, err := w.mergeCommits(history, tip.tree, source, bases)
	if err != nil {
		return tip, err
	}
	return w.addMergeCommit(tree, tip, source, signature, message)
}

func (w *Workspace) addMergeCommit(tree object.ID, tip createdCommit, source odb.Location, signature, message string) (_ createdCommit, err error) {
	w.mergedSources = append(w.mergedSources, source)
	created := createdCommit{tree: tree, parentTree: tip.tree}
	created.id, err = w.addCommit(created, EncodeCommit(tree, []object.ID{tip.id, w.store.GetID(source)}, signature, message))
	return created, err
}

// EncodeCommit returns a commit whose author and committer are signature.
func EncodeCommit(tree object.ID, parents []object.ID, signature, message string) []byte {
	content := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	return fmt.Appendf(content, "author %s\ncommitter %s\n\n%s\n", signature, signature, strings.TrimSuffix(message, "\n"))
}

// mergeCommits returns the tree of `git merge`, given the merge bases of the two commits. history may be nil.
func (w *Workspace) mergeCommits(history *History, ourTree object.ID, theirCommit odb.Location, bases []odb.Location) (object.ID, error) {
	cache := new(virtualBaseCache)
	if history != nil {
		cache = &history.getRoot().virtualBases
	}
	baseTree, err := baseMerge{w, history, cache}.getBaseTree(bases, 0)
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(bases) > 1 {
		return object.ID{}, &Refusal{Reason: fmt.Sprintf("the commits have %d merge bases, which cannot be combined: %s", len(bases), refusal.Reason), IsLimit: refusal.IsLimit}
	}
	if err != nil {
		return object.ID{}, err
	}
	return w.MergeTrees(baseTree, ourTree, w.getTreeID(theirCommit))
}
