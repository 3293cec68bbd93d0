package workspace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/protocol"
)

// maxPushAttempts bounds the retries of a save while other clones save under the same name.
const maxPushAttempts = 20

// maxLFSUploadAttempts bounds the attempts of a save whose LFS objects a prune removes between their upload and the push.
const maxLFSUploadAttempts = 3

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
	// Warnings name the ignored files that a restore has moved or whose rules it has removed, and those without their filter.
	// For a save, they name the stored files that its patch lacks.
	Warnings []string `json:"warnings,omitempty"`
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

	values, err := c.getConfiguration()
	if err != nil {
		return nil, err
	}
	filters := values.listFilters()
	result, err := c.saveWithFilters(filters, details{})
	isRejected := func() bool {
		return err != nil && filters[lfsFilter] && strings.Contains(err.Error(), protocol.MissingLFSObjectReason)
	}
	for attempt := 1; attempt < maxLFSUploadAttempts && isRejected(); attempt++ {
		result, err = c.saveWithFilters(filters, details{})
	}
	// If origin does not get the LFS objects, it can still get the content of the LFS files.
	if errors.Is(err, errLFSUpload) || isRejected() {
		delete(filters, lfsFilter)
		return c.saveWithFilters(filters, details{kindBypassedFilter: {lfsFilter}, kindOmitted: {
			"some or all Git LFS objects of commits and of the index, because git lfs push failed; the LFS files in the working tree are stored with their content",
		}})
	}
	return result, err
}

var errLFSUpload = errors.New("git lfs push failed")

// saveWithFilters is Save that applies only the given clean filters, and adds to the details d.
func (c *clone) saveWithFilters(filters map[string]bool, d details) (*Result, error) {
	var refs *localRefs
	var files *snapshot
	var omissions, intentsToAdd []string
	var indexCommit string
	getIndex, getPrevious := sync.OnceValues(c.copyIndex), sync.OnceValue(c.readKnownTip)
	var group errgroup.Group
	group.Go(func() error {
		index, err := getIndex()
		if err == nil {
			files, err = c.writeSnapshot(index, filters, getPrevious())
		}
		return err
	})
	group.Go(func() error {
		index, err := getIndex()
		if err == nil {
			indexCommit, intentsToAdd, err = c.writeIndexCommit(index)
		}
		return err
	})
	group.Go(func() (err error) {
		getPrevious()
		if refs, err = c.readRefs(); err == nil {
			omissions, err = c.listRepositoryOmissions(refs)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}

	index, _ := getIndex()
	d.add(kindIntentToAdd, intentsToAdd...)
	d.add(kindOmitted, omissions...)
	for kind, values := range index.details {
		d.add(kind, values...)
	}
	for kind, values := range files.details {
		d.add(kind, slices.Sorted(slices.Values(values))...)
	}
	m := refs.manifest
	m.indexCommit = indexCommit
	if err := c.completeManifest(&m, files, d); err != nil {
		return nil, err
	}
	// Without the earlier saves as ancestors, git-lfs examines only this one.
	uploaded, err := c.writeWorkspaceCommit(files.patchTree, m, "")
	if err != nil {
		return nil, err
	}
	if isOptional := len(d[kindBypassedFilter]) > 0; !c.uploadLFSObjects(uploaded, isOptional) && !isOptional {
		return nil, errLFSUpload
	}
	commit, err := c.appendCommit(files.patchTree, m, getPrevious())
	if err != nil {
		return nil, err
	}
	c.writeKnownTip(commit)
	result := c.newResult(commit, d)
	if paths := listPointerPaths(d); len(paths) > 0 {
		result.Warnings = []string{"the patch lacks the unstaged LFS pointers " + formatNames(paths) + ", whose objects may exist nowhere; a restore writes them"}
	}
	return result, nil
}

// completeManifest adds the boundary, the files and the details to m, and checks that a restore can parse the result.
func (c *clone) completeManifest(m *manifest, files *snapshot, d details) (err error) {
	if m.shallowCommits, err = c.readShallowCommits(); err != nil {
		return err
	}
	if m.detailsCommit, err = c.writeDetails(d); err != nil {
		return err
	}
	if files.filesTree != files.patchTree {
		if m.filesCommit, err = c.writeCommit(files.filesTree, "gitfleet workspace files\n"); err != nil {
			return err
		}
	}
	_, manifestErr := parseManifest(m.encode())
	_, detailsErr := parseDetails(d.encode())
	return errors.Join(manifestErr, detailsErr)
}

func (c *clone) writeWorkspaceCommit(tree string, m manifest, previous string) (string, error) {
	parents := slices.Concat([]string{previous}, m.listTips(), []string{m.indexCommit, m.detailsCommit, m.filesCommit})
	return c.writeCommit(tree, m.encode(), slices.DeleteFunc(parents, func(id string) bool { return id == "" })...)
}

// appendCommit fast-forwards c.ref in origin to a new workspace commit. previous is a guess at the ref's commit, which
// saves a request if it is right.
func (c *clone) appendCommit(tree string, m manifest, previous string) (string, error) {
	for attempt := 1; ; attempt++ {
		commit, err := c.writeWorkspaceCommit(tree, m, previous)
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
