package uploadpack

import (
	"cmp"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revision"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// deepenHistory answers a deepen request with shallow and unshallow lines, and extends e.commits to match.
// The lines have no final newline, which libgit2 would reject.
//
// No other request may move the boundary: `git pull` keeps the old one while its child process fetches, and a client
// can have history that its haves do not show. See journal/bugs/unrequested-shallow-boundary.md.
func (e *exchange) deepenHistory() error {
	cut, err := e.computeCut()
	if err != nil {
		return err
	}
	// An unshallowed commit stays a graft, because the client does not have its parents yet.
	for commit := range cut.Boundary.All() {
		if e.commits.Grafts.Add(commit) {
			e.appendIDLine("shallow ", e.Store.GetID(commit), "")
		}
	}
	for commit := range e.commits.Grafts.All() {
		if !cut.Interior.Contains(commit) {
			continue
		}
		e.appendIDLine("unshallow ", e.Store.GetID(commit), "")
		e.commits.Exclude = append(e.commits.Exclude, commit)
		if e.commits.Include, err = e.walker.AppendParents(e.commits.Include, commit); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) computeCut() (cut revwalk.Cut, err error) {
	switch deepen := &e.request.Deepen; {
	case deepen.Depth == protocol.InfiniteDepth:
		cut.Interior.AddAll(&e.commits.Grafts)
		return cut, nil
	case deepen.Depth == 0:
		return e.cutByRange()
	case deepen.Relative:
		boundary, err := e.listReachableShallows()
		if err != nil {
			return cut, err
		}
		return e.walker.CutByDepth(boundary, deepen.Depth+1)
	default:
		return e.walker.CutByDepth(e.commits.Include, deepen.Depth)
	}
}

// listReachableShallows returns the client's shallow commits that a want or a ref reaches.
func (e *exchange) listReachableShallows() ([]odb.Location, error) {
	// The wants usually reach all of them without the history between one branch's boundary and another's.
	reachable, err := e.listShallowsInRange(&revwalk.Range{Include: e.commits.Include, Grafts: e.commits.Grafts})
	if err != nil || len(reachable) == e.commits.Grafts.Len() {
		return reachable, err
	}
	history := revwalk.Range{Include: slices.Clone(e.commits.Include)}
	for ref := range e.Refs.Iterate("") {
		history.Include = e.appendRefCommit(history.Include, ref)
	}
	return e.listShallowsInRange(&history)
}

func (e *exchange) listShallowsInRange(history *revwalk.Range) (shallows []odb.Location, err error) {
	minGeneration := e.commits.Grafts.FindMinGeneration(e.Store)
	err = e.walker.WalkCommits(history, func(commit odb.Location) (bool, error) {
		if e.commits.Grafts.Contains(commit) {
			shallows = append(shallows, commit)
		}
		return e.Store.GetCommit(commit).Generation > minGeneration, nil
	})
	return shallows, err
}

func (e *exchange) cutByRange() (cut revwalk.Cut, err error) {
	history := revwalk.Range{Include: e.commits.Include}
	resolver := revision.Resolver{Store: e.Store, Visibility: e.Visibility, Refs: protocol.AliasedRefs{Refs: e.Refs}, DefaultBranch: e.DefaultBranch}
	for _, name := range e.request.Deepen.Not {
		refs := resolver.ListRefs(name)
		if len(refs) != 1 {
			return cut, newRequestError("deepen-not %.200q matches %d refs instead of one", name, len(refs))
		}
		history.Exclude = e.appendRefCommit(history.Exclude, refs[0])
	}
	if cut, err = e.walker.CutByRange(&history, e.request.Deepen.Since); err != nil {
		return cut, err
	}
	if cut.Interior.Len()+cut.Boundary.Len() == 0 {
		return cut, newRequestError("no commits selected for shallow requests")
	}
	cut.Boundary, err = e.findReachableBoundary(&cut)
	return cut, err
}

// findReachableBoundary omits the boundary commits that lie behind a merge on the boundary.
// Git lists them without sending them, and the client's next --unshallow then fails.
func (e *exchange) findReachableBoundary(cut *revwalk.Cut) (boundary revwalk.Set, err error) {
	history := revwalk.Range{Include: slices.AppendSeq(slices.Clone(e.commits.Include), e.commits.Grafts.All())}
	err = e.walker.WalkCommits(&history, func(commit odb.Location) (bool, error) {
		if cut.Boundary.Contains(commit) {
			boundary.Add(commit)
			return false, nil
		}
		return cut.Interior.Contains(commit) || !e.commits.Grafts.Contains(commit), nil
	})
	return boundary, err
}

// appendRefCommit appends the commit that ref peels to, if it peels to one.
func (e *exchange) appendRefCommit(commits []odb.Location, ref model.Ref) []odb.Location {
	if commit, found := e.findCommit(cmp.Or(ref.Peeled, ref.ID)); found {
		return append(commits, commit)
	}
	return commits
}
