package content

import (
	"cmp"
	"math"

	"gitfleet/api"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/status"
)

const (
	// skipWorkBytes is the work of walking past one commit before the start of a page.
	skipWorkBytes = 512
	// maxPageBytes ends a page early if its commits are very large.
	maxPageBytes = 1 << 20
)

func (r *request) sendCommit() error {
	location, err := r.resolveCommit(r.query.Get("ref"))
	if err != nil {
		return err
	}
	commit, err := r.readCommit(location)
	if err != nil {
		return err
	}
	if r.query.Has("author_only") { // The gateway holds this response in memory.
		if len(commit.Author.Name)+len(commit.Author.Email) > maxEncodedPartBytes {
			return status.Errorf(status.LimitExceeded, "the author of commit %s exceeds %d bytes: set author", commit.ID, maxEncodedPartBytes)
		}
		commit = api.Commit{Author: commit.Author}
	}
	commits := []api.Commit{commit}
	return writeCommitsJSON(r, &commits[0], commits)
}

// sendLog lists commits in the order of `git log BASE..REF`.
func (r *request) sendLog() error {
	walk, err := r.startWalk()
	if err != nil {
		return err
	}
	page := api.CommitList{Commits: []api.Commit{}}
	for pageBytes := int64(0); len(walk.queue) > 0 && len(page.Commits) < r.limit && pageBytes < maxPageBytes; {
		location, err := walk.popCommit()
		if err != nil {
			return err
		}
		commit, err := r.readCommit(location)
		if err != nil {
			return err
		}
		page.Commits = append(page.Commits, commit)
		pageBytes += r.store.GetEntry(location).Size
	}
	if len(walk.queue) > 0 {
		position, err := walk.saveState()
		if err != nil {
			return err
		}
		page.NextCursor = position.encode()
	}
	return writeCommitsJSON(r, page, page.Commits)
}

// startWalk returns the walk whose next commit is the first of the requested page.
func (r *request) startWalk() (*logWalk, error) {
	firstParent, err := r.parseFlag("first_parent")
	if err != nil {
		return nil, err
	}
	position, err := r.parseCursor()
	if err == nil {
		err = r.account.Spend(skipWorkBytes * int64(min(max(position.Skip, 0), math.MaxInt32)))
	}
	if err != nil {
		return nil, err
	}
	walk := &logWalk{store: r.store, walker: r.walker, visibility: r.view.Visibility, firstParent: firstParent}
	if name := cmp.Or(position.Base, r.query.Get("base")); name != "" {
		base, err := r.resolveCommit(name)
		if err != nil {
			return nil, err
		}
		position.Base, walk.excluded = r.store.GetID(base).String(), r.walker.NewLazyAncestors(base)
	}
	if len(position.Queue) == 0 {
		tip, err := r.resolveCommit(r.query.Get("ref"))
		if err != nil {
			return nil, err
		}
		position.Queue = walk.appendID(nil, tip)
	}
	return walk, walk.restoreState(position)
}

func (r *request) readCommit(location odb.Location) (api.Commit, error) {
	if err := r.chargeItem(int(r.store.GetEntry(location).Size)); err != nil {
		return api.Commit{}, err
	}
	content, err := r.readMetadata(location)
	if err != nil {
		return api.Commit{}, err
	}
	return r.describeCommit(r.store.GetID(location), content)
}
