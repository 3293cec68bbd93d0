package content

import (
	"cmp"
	"errors"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// listedIDBytes is the memory of one id of a response.
const listedIDBytes = 256

// sendAncestors answers an actorapi.AncestorsQuery with commit ids, children before parents.
func (r *request) sendAncestors() error {
	var query actorapi.AncestorsQuery
	if err := r.decodeBody(&query); err != nil {
		return err
	}
	tip, err := r.resolveCommit(query.Tip)
	if err != nil {
		return err
	}
	excluded, err := r.locateVisibleCommits(query.Excluded)
	if err != nil {
		return err
	}
	var ids []string
	err = r.walker.WalkCommits(&revwalk.Range{Include: []odb.Location{tip}, Exclude: excluded}, func(commit odb.Location) (bool, error) {
		if len(ids) == query.Limit {
			return false, errPageFull
		}
		query.Skip--
		if query.Skip >= 0 {
			return true, nil
		}
		ids = append(ids, r.store.GetID(commit).String())
		return true, r.account.Charge(listedIDBytes)
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return err
	}
	return r.sendJSON(ids)
}

// sendKnownCommits answers a list of ids with those that are commits of the repository, highest generation first.
func (r *request) sendKnownCommits() error {
	var ids []string
	if err := r.decodeBody(&ids); err != nil {
		return err
	}
	commits, err := r.locateVisibleCommits(ids)
	if err != nil {
		return err
	}
	slices.SortStableFunc(commits, func(a, b odb.Location) int {
		return cmp.Compare(r.store.GetCommit(b).Generation, r.store.GetCommit(a).Generation)
	})
	for index, commit := range commits {
		ids[index] = r.store.GetID(commit).String()
	}
	return r.sendJSON(ids[:len(commits)])
}

func (r *request) locateVisibleCommits(texts []string) (commits []odb.Location, err error) {
	ids := make([]object.ID, len(texts))
	for index, text := range texts {
		ids[index], err = r.format.ParseID([]byte(text))
		if err != nil {
			return nil, status.Errorf(status.Invalid, "%v", err)
		}
	}
	hidden, err := r.view.Visibility.SelectHiddenCommits(ids)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if location, found := r.store.Find(id); found && r.store.GetType(location) == object.TypeCommit && !hidden.Contains(location) {
			commits = append(commits, location)
		}
	}
	return commits, nil
}
