package workspace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ErrLocalWork is wrapped by the error of a restore that needs force. Such a restore has changed nothing.
var ErrLocalWork = errors.New("the restore would discard local work")

// Restore gives the clone the branches, HEAD, index and working tree of the workspace's last save. Unless force is set,
// it returns ErrLocalWork instead of discarding anything.
func Restore(ctx context.Context, options Options, force bool) (*Result, error) {
	c, err := openClone(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()
	commit, err := c.fetchTip()
	if err != nil {
		return nil, err
	} else if commit == "" {
		return nil, fmt.Errorf("origin has no workspace %q: %s does not exist", options.Name, c.ref)
	}
	r := &restoration{clone: c, commit: commit}
	if r.saved, r.savedDetails, err = c.readWorkspace(commit); err != nil {
		return nil, fmt.Errorf("read %s at %s: %w", c.ref, commit, err)
	}
	if err := c.fetchMissingFiles(commit); err != nil {
		return nil, err
	}
	if err := r.readCurrentState(); err != nil {
		return nil, err
	}
	if err := r.refs.checkOtherWorktrees(r.saved); err != nil {
		return nil, err
	}
	if err := r.checkGitDirectory(); err != nil {
		return nil, err
	}
	if !force {
		for _, check := range []func() error{
			r.checkOperations, r.checkStatus, r.checkCommits, r.checkUnscannedFiles, r.checkFilteredFiles,
		} {
			if err := check(); err != nil {
				return nil, err
			}
		}
	}
	if err := r.apply(); err != nil {
		return nil, err
	}
	return c.newResult(commit, r.savedDetails), nil
}

// restoration is the state of one restore.
type restoration struct {
	*clone
	// The workspace.
	commit       string
	saved        manifest
	savedDetails details
	// The clone before the restore.
	refs       *localRefs
	index      *indexCopy
	files      *workingTree
	operations []operation
}

func (r *restoration) readCurrentState() (err error) {
	if r.refs, err = r.readRefs(); err != nil {
		return err
	}
	if r.operations, err = r.listOperations(); err != nil {
		return err
	}
	r.files, err = r.scanWorkingTree(func() (_ *indexCopy, err error) {
		r.index, err = r.copyIndex()
		return r.index, err
	})
	return err
}

// checkGitDirectory refuses to write into the clone's Git directory or to replace it. Git protects only the name .git.
func (r *restoration) checkGitDirectory() error {
	gitDirectory := r.findGitDirectory()
	if gitDirectory == "" {
		return nil
	}
	files, err := r.privateGit.listRecords("ls-tree", "-r", "-z", "--name-only", r.commit)
	for i, name := range slices.Concat(files, r.savedDetails[kindDirectory]) {
		if name = filepath.Clean(name); isWithin(name, gitDirectory) || i < len(files) && isWithin(gitDirectory, name) {
			return fmt.Errorf("the saved path %q conflicts with the Git directory %q of this clone", name, gitDirectory)
		}
	}
	return err
}

func (r *restoration) checkOperations() error {
	if len(r.operations) > 0 {
		return fmt.Errorf("%w: a %s is in progress", ErrLocalWork, r.operations[0].name)
	}
	return nil
}

// checkStatus refuses staged, unstaged and untracked changes, including those that a flag in the index hides.
func (r *restoration) checkStatus() error {
	if err := r.index.clearFlags(r.files.files); err != nil {
		return err
	}
	gitDirectory := r.findGitDirectory()
	records, err := r.index.git.listRecords("status", "--porcelain", "-z", "--no-renames", "--untracked-files=all",
		"--ignore-submodules=dirty")
	var paths []string
	for _, record := range records {
		// A restore changes neither a nested repository, which ends with a slash, nor a submodule's checkout.
		state, name := record[:2], record[3:]
		if !strings.HasSuffix(name, "/") && !isWithin(name, gitDirectory) && (state != " M" || r.files.files[name]) {
			paths = append(paths, name)
		}
	}
	if len(paths) > 0 {
		return fmt.Errorf("%w: the index or working tree has changes in %s", ErrLocalWork, formatNames(paths))
	}
	return err
}

// checkCommits refuses to make a commit unreachable from the workspace, the remote-tracking branches and the tags.
func (r *restoration) checkCommits() error {
	revisions := append(r.refs.listTips(), "^"+r.commit)
	for name := range r.refs.otherWorktrees {
		revisions = append(revisions, "^"+r.refs.branches[name].id)
	}
	git := r.git.withInput(joinRecords(revisions, "\n"))
	lostCommit, err := git.run("rev-list", "--max-count=1", "--topo-order", "--stdin", "--not", "--remotes", "--tags")
	if err != nil || lostCommit == "" {
		return err
	}
	holder := "HEAD"
	for name, branch := range r.refs.branches {
		if branch.id == lostCommit {
			holder = name
		}
	}
	return fmt.Errorf("%w: commit %s of %s is neither pushed nor saved in the workspace", ErrLocalWork, lostCommit, holder)
}

// checkUnscannedFiles refuses to overwrite what the scan omitted, such as an ignored file or a nested repository.
func (r *restoration) checkUnscannedFiles() error {
	newFiles, err := r.privateGit.listRecords("diff-tree", "-r", "-z", "--name-only", "--diff-filter=A", r.files.tree, r.commit)
	if err != nil {
		return err
	}
	checkPath := func(name string) error {
		if name != "" && !r.files.files[name] {
			return fmt.Errorf("%w: it would overwrite %q, which is ignored or in a nested repository", ErrLocalWork, name)
		}
		return nil
	}
	for i, name := range slices.Concat(newFiles, r.savedDetails[kindDirectory]) {
		found, err := r.findNonDirectory(name)
		if err := errors.Join(err, checkPath(found)); err != nil {
			return err
		}
		if found != "" || i >= len(newFiles) {
			continue
		}
		// The new file may replace a directory.
		err = filepath.WalkDir(r.getPath(name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return checkPath(strings.TrimPrefix(path, r.root+"/"))
		})
		if err != nil && !isAbsent(err) {
			return err
		}
	}
	return nil
}

// checkFilteredFiles refuses to replace a file that git considers unchanged but that a checkout would not reproduce,
// such as a notebook whose output a filter removes.
func (r *restoration) checkFilteredFiles() error {
	changes, err := r.privateGit.listChanges("diff-tree", "--diff-filter=DMT", r.files.tree, r.commit)
	if err != nil {
		return err
	}
	replacedIDs := map[string]string{}
	for _, change := range changes {
		replacedIDs[change.path] = change.oldID
	}
	var paths []string
	for _, entry := range r.index.entries {
		if id := replacedIDs[entry.path]; id != "" && id != entry.id {
			paths = append(paths, entry.path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	directory := filepath.Join(r.temporaryDirectory, "checkout")
	defer os.RemoveAll(directory)
	git := r.index.git.withInput(joinRecords(paths, "\x00"))
	if _, err := git.run("checkout-index", "--prefix="+directory+"/", "-z", "--stdin"); err != nil {
		return err
	}
	// Hash the checkout with an index of its own. Its files then have the ids in the scanned tree, unless they differ.
	git = r.privateGit.withVariables("GIT_WORK_TREE="+directory, "GIT_INDEX_FILE="+directory+".index")
	git.directory = directory
	if _, err := git.updateIndex(paths, "--add"); err != nil {
		return err
	}
	changes, err = git.listChanges("diff-index", "--cached", "--diff-filter=MT", r.files.tree)
	for _, change := range changes {
		if change.oldID != change.newID {
			return fmt.Errorf("%w: a filter hides changes in %q", ErrLocalWork, change.path)
		}
	}
	return err
}

// apply changes the clone. It needs no network after its first change.
func (r *restoration) apply() error {
	newIndexPath, err := r.buildIndex(r.saved.indexCommit, r.savedDetails)
	if err != nil {
		return err
	}
	for _, operation := range r.operations {
		if _, err := r.git.run(operation.quitArguments...); err != nil {
			return err
		}
	}
	lockPath := r.indexPath + ".lock"
	if err := os.Link(newIndexPath, lockPath); err != nil { // As in git, the new index is the lock.
		return fmt.Errorf("lock the index, which another git process may be using: %w", err)
	}
	if err = r.checkOut(r.files, r.commit, r.savedDetails[kindDirectory]); err == nil {
		err = r.applySmudgeFilters()
	}
	if err == nil {
		err = r.writeRefs(r.refs, r.saved)
	}
	if err == nil {
		err = os.Rename(lockPath, r.indexPath)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("the restore is incomplete, so repeat it with --force: %w", err), os.Remove(lockPath))
	}
	// The refresh only spares later commands the hashing. It fails if a required filter is not installed.
	_, _ = r.git.run("update-index", "-q", "--unmerged", "--refresh")
	return nil
}
