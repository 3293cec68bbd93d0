package workspace

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxPushAttempts bounds the retries of a save while other clones save under the same name.
const maxPushAttempts = 20

// Options select a clone and a workspace.
type Options struct {
	// Directory is any directory in the clone's working tree. Empty means the current one.
	Directory string
	// Environment is the whole environment of git.
	Environment []string
	// Name follows refs/workspaces/ in the workspace's ref.
	Name string
}

// Result describes a saved or restored workspace.
type Result struct {
	Ref    string `json:"ref"`
	Commit string `json:"commit"`
	// Omitted describes what the save left out, apart from ignored files.
	Omitted []string `json:"omitted"`
}

func (c *clone) newResult(commit string, d details) *Result {
	return &Result{Ref: c.ref, Commit: commit, Omitted: append([]string{}, d[kindOmitted]...)}
}

// Save stores the clone's branches, HEAD, index and working tree in origin, and changes none of them.
func Save(ctx context.Context, options Options) (*Result, error) {
	c, err := openClone(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()

	var refs *localRefs
	var files *workingTree
	var index *indexCopy
	var omissions []string
	var indexCommit, previous string
	getIndex := sync.OnceValues(c.copyIndex)
	var group errgroup.Group
	group.Go(func() (err error) {
		files, err = c.scanWorkingTree(getIndex)
		return err
	})
	group.Go(func() (err error) {
		if index, err = getIndex(); err != nil {
			return err
		}
		tree, err := index.writeTree()
		if err == nil {
			indexCommit, err = c.writeCommit(tree, "gitfleet workspace index\n")
		}
		return err
	})
	group.Go(func() (err error) {
		previous = c.readKnownTip()
		if refs, err = c.readRefs(); err == nil {
			omissions, err = c.listRepositoryOmissions(refs)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}

	if err := c.applyCleanFilters(files, index); err != nil {
		return nil, err
	}

	omissions = append(omissions, c.uploadLFSObjects(append(refs.listTips(), indexCommit))...)
	d := index.details
	d.add(kindDirectory, files.details[kindDirectory]...)
	d.add(kindOmitted, slices.Concat(omissions, files.details[kindOmitted])...)
	m := refs.manifest
	m.indexCommit = indexCommit
	if m.detailsCommit, err = c.writeDetails(d); err != nil {
		return nil, err
	}
	commit, err := c.appendCommit(files.tree, m, previous)
	if err != nil {
		return nil, err
	}
	c.writeKnownTip(commit)
	return c.newResult(commit, d), nil
}

// appendCommit fast-forwards c.ref in origin to a new workspace commit. previous is a guess at the ref's commit, which
// saves a request if it is right.
func (c *clone) appendCommit(tree string, m manifest, previous string) (string, error) {
	for attempt := 1; ; attempt++ {
		parents := slices.Concat([]string{previous}, m.listTips(), []string{m.indexCommit, m.detailsCommit})
		commit, err := c.writeCommit(tree, m.encode(), slices.DeleteFunc(parents, func(id string) bool { return id == "" })...)
		if err != nil {
			return "", err
		}
		pushErr := c.pushCommit(commit, previous)
		if pushErr == nil {
			return commit, nil
		}
		tip, err := c.fetchTip()
		if tip == commit { // Only the response was lost.
			return commit, nil
		}
		if err != nil || tip == previous {
			return "", fmt.Errorf("push %s to origin: %w", c.ref, pushErr)
		}
		if attempt == maxPushAttempts {
			return "", fmt.Errorf("other clones saved to %s during each of %d attempts: "+
				"repeat the save, or give each clone its own workspace name", c.ref, attempt)
		}
		previous = tip
	}
}
