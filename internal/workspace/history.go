package workspace

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Git takes a shallow commit for a root. If the boundary of a new clone hid the ancestry between origin's branches and
// the saved ones, git would compute wrong merge bases, and an amend would drop a parent. So a restore moves the
// boundary back to that of the clone that saved, which then has the history of that clone after git fetch.
//
// Git cannot deepen to given commits. But a fetch stops at every commit that the client declares as shallow, so these
// fetches declare a temporary boundary. The clone's own boundary changes only after they have succeeded.

func (c *clone) getShallowPath() string { return filepath.Join(c.commonDirectory, "shallow") }

// readShallowCommits returns the shallow boundary of the clone, in order.
func (c *clone) readShallowCommits() ([]string, error) {
	content, err := os.ReadFile(c.getShallowPath())
	if isAbsent(err) {
		return nil, nil
	}
	return slices.Sorted(strings.FieldsSeq(string(content))), err
}

// withBoundary returns a runner whose shallow commits are ids, of which the clone may lack some.
func (c *clone) withBoundary(ids ...string) (gitRunner, error) {
	file, err := os.CreateTemp(c.temporaryDirectory, "shallow")
	if err != nil {
		return gitRunner{}, err
	}
	_, err = file.WriteString(joinRecords(slices.Compact(slices.Sorted(slices.Values(ids))), "\n"))
	return c.git.withVariables("GIT_SHALLOW_FILE=" + file.Name()), errors.Join(err, file.Close())
}

// listParents returns the parents in the objects of commits, which no boundary hides.
func (c *clone) listParents(commits ...string) (parents []string, err error) {
	for _, commit := range commits {
		text, err := c.git.run("cat-file", "commit", commit)
		if err != nil {
			return nil, err
		}
		header, _, _ := strings.Cut(text, "\n\n")
		for line := range strings.SplitSeq(header, "\n") {
			if id, isParent := strings.CutPrefix(line, "parent "); isParent {
				parents = append(parents, id)
			}
		}
	}
	return parents, nil
}

// selectReachable returns the candidates that revisions reach.
func selectReachable(git gitRunner, candidates, revisions []string, options ...string) ([]string, error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	output, err := git.withInput(joinRecords(revisions, "\n")).run(slices.Concat([]string{"rev-list", "--stdin"}, options)...)
	isReachable := buildSet(splitRecords(output, "\n"))
	return slices.DeleteFunc(slices.Clone(candidates), func(id string) bool { return !isReachable[id] }), err
}

func subtractIDs(ids, removed []string) []string {
	isRemoved := buildSet(removed)
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return isRemoved[id] })
}

// fetchWorkspace fetches r.commit and its history, and sets r.saved and both boundaries.
func (r *restoration) fetchWorkspace(remoteIDs map[string]string) (err error) {
	if r.oldBoundary, err = r.readShallowCommits(); err != nil {
		return err
	}
	git := r.git
	if len(r.oldBoundary) > 0 { // The manifest says where the history ends.
		if git, err = r.withBoundary(append([]string{r.commit}, r.oldBoundary...)...); err != nil {
			return err
		}
	}
	if err := r.fetchCommits(git, []string{r.commit}); err != nil {
		return err
	}
	if r.saved, err = r.readManifest(r.commit); err != nil {
		return fmt.Errorf("read %s at %s: %w", r.ref, r.commit, err)
	}
	if len(r.oldBoundary) == 0 {
		return nil
	}
	return r.deepenHistory(remoteIDs)
}

// listTrackedTips returns the present commits in origin of the branches that the clone or a saved branch tracks.
func (r *restoration) listTrackedTips(remoteIDs map[string]string) ([]string, error) {
	output, err := r.git.run("for-each-ref", "--format="+branchPrefix+"%(refname:lstrip=3)", "refs/remotes/origin/")
	names := splitRecords(output, "\n")
	for _, branch := range r.saved.branches {
		names = append(names, branch.upstream)
	}
	tips := map[string]bool{}
	for _, name := range names {
		if id := remoteIDs[name]; id != "" {
			tips[id] = true
		}
	}
	return slices.Sorted(maps.Keys(tips)), err
}

// deepenHistory fetches the history down to the saved boundary, and sets r.newBoundary.
func (r *restoration) deepenHistory(remoteIDs map[string]string) error {
	// Where the clone has more history than the one that saved, it keeps it.
	addedIDs := subtractIDs(r.saved.shallowCommits, r.oldBoundary)
	interiorIDs, err := selectReachable(r.git, addedIDs, nil, "--all")
	if err != nil {
		return err
	}
	missingIDs, err := r.listParents(r.commit)
	if err != nil {
		return err
	}
	// Only shallow commits that these tips reach are deepened. Origin may lack the parents of others.
	tips := r.saved.listTips()
	movableIDs := subtractIDs(r.oldBoundary, r.saved.shallowCommits)
	if len(movableIDs) > 0 {
		trackedTips, err := r.listTrackedTips(remoteIDs)
		if err != nil {
			return err
		}
		tips, missingIDs = append(tips, trackedTips...), append(missingIDs, trackedTips...)
	}
	boundary := slices.Concat(r.oldBoundary, addedIDs)
	fetchGit, err := r.withBoundary(boundary...)
	if err != nil {
		return err
	}
	var fetchedIDs []string
	for len(missingIDs) > 0 {
		if err := r.fetchCommits(fetchGit, missingIDs, fetchedIDs...); err != nil {
			return err
		}
		fetchedIDs = append(fetchedIDs, missingIDs...)
		git, err := r.withBoundary(boundary...)
		if err != nil {
			return err
		}
		reachedIDs, err := selectReachable(git, movableIDs, tips)
		if err != nil {
			return err
		}
		if missingIDs, err = r.listParents(reachedIDs...); err != nil {
			return err
		}
		movableIDs, boundary = subtractIDs(movableIDs, reachedIDs), subtractIDs(boundary, reachedIDs)
	}
	boundary = subtractIDs(boundary, interiorIDs)
	git, err := r.withBoundary(boundary...)
	if err != nil {
		return err
	}
	// The walk also proves that no commit above the new boundary is missing.
	presentIDs, err := selectReachable(git, boundary, append(fetchedIDs, r.commit), "--all")
	r.newBoundary = slices.Sorted(slices.Values(subtractIDs(boundary, subtractIDs(addedIDs, presentIDs))))
	return err
}

// writeBoundary replaces the file shallow as git does, under its lock.
func (r *restoration) writeBoundary() error {
	if slices.Equal(r.oldBoundary, r.newBoundary) {
		return nil
	}
	path := r.getShallowPath()
	lock, err := os.OpenFile(path+".lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = lock.WriteString(joinRecords(r.newBoundary, "\n"))
	current, readErr := r.readShallowCommits()
	if err = errors.Join(err, lock.Close(), readErr); err == nil && !slices.Equal(current, r.oldBoundary) {
		err = errors.New("another git process has changed the shallow boundary")
	}
	if err == nil && len(r.newBoundary) > 0 {
		return os.Rename(lock.Name(), path)
	} else if err == nil {
		err = os.Remove(path)
	}
	return errors.Join(err, os.Remove(lock.Name()))
}
