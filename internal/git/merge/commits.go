package merge

import (
	"errors"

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

// MergeCommits returns the tree of `git merge`, given the merge bases of the two commits.
func (w *Workspace) MergeCommits(ourCommit, theirCommit odb.Location, bases []odb.Location) (object.ID, error) {
	baseTree, err := w.mergeBases(bases, 0)
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && len(bases) > 1 {
		return object.ID{}, newRefusal("the commits have %d merge bases, which cannot be combined: %s", len(bases), refusal.Reason)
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
