package workspace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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
	r := &restoration{clone: c}
	if err := r.readWorkspace(options.Name); err != nil {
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
	if err := r.findObstacles(); err != nil {
		return nil, err
	}
	if !force {
		for _, check := range []func() error{
			r.checkOperations, r.checkStatus, r.checkCommits, r.checkObstacles, r.checkFilteredFiles,
		} {
			if err := check(); err != nil {
				return nil, err
			}
		}
	}
	if err := r.apply(); err != nil {
		return nil, err
	}
	c.writeKnownTip(r.commit)
	result := c.newResult(r.commit, r.savedDetails)
	result.Warnings = r.warnings
	return result, nil
}

// restoration is the state of one restore.
type restoration struct {
	*clone
	// The workspace.
	commit       string
	saved        manifest
	savedDetails details
	// savedTree is the tree or commit to check out, and savedFiles its entries.
	savedTree  string
	savedFiles []indexEntry
	// The clone before the restore.
	refs       *localRefs
	index      *indexCopy
	files      *workingTree
	operations []operation
	obstacles  []string
	// The shallow commits of the clone before and after the restore, in order.
	oldBoundary, newBoundary []string
	warnings                 []string
}

// readWorkspace fetches and reads the last save of the workspace name.
func (r *restoration) readWorkspace(name string) error {
	remoteIDs, err := r.listRemoteRefs()
	if err != nil {
		return err
	}
	if r.commit = remoteIDs[r.ref]; r.commit == "" {
		return fmt.Errorf("origin has no workspace %q: %s does not exist", name, r.ref)
	}
	if err := r.fetchWorkspace(remoteIDs); err != nil {
		return err
	}
	if r.savedDetails, err = r.readDetails(r.saved); err != nil {
		return fmt.Errorf("read %s at %s: %w", r.ref, r.commit, err)
	}
	filesCommit := cmp.Or(r.saved.filesCommit, r.commit)
	if err := r.fetchMissingFiles(filesCommit); err != nil {
		return err
	}
	if r.savedTree, err = r.addPointerFiles(filesCommit, r.savedDetails); err != nil {
		return err
	}
	r.savedFiles, err = r.privateGit.listTreeEntries(r.savedTree)
	return err
}

func (r *restoration) readCurrentState() (err error) {
	if r.refs, err = r.readRefs(); err != nil {
		return err
	}
	if r.operations, err = r.listOperations(); err != nil {
		return err
	}
	if r.index, err = r.copyIndex(); err != nil {
		return err
	}
	values, err := r.getConfiguration()
	if err == nil {
		r.files, err = r.scanWorkingTree(r.index, values.listFilters())
	}
	return err
}

// checkGitDirectory refuses to write into the clone's Git directory or to replace it. Git protects only the name .git.
func (r *restoration) checkGitDirectory() error {
	gitDirectory := r.findGitDirectory()
	if gitDirectory == "" {
		return nil
	}
	files := listPaths(r.savedFiles)
	for i, name := range slices.Concat(files, r.savedDetails[kindDirectory]) {
		if name = filepath.Clean(name); isWithin(name, gitDirectory) || i < len(files) && isWithin(gitDirectory, name) {
			return fmt.Errorf("the saved path %q conflicts with the Git directory %q of this clone", name, gitDirectory)
		}
	}
	return nil
}

func (r *restoration) checkOperations() error {
	if len(r.operations) > 0 {
		return fmt.Errorf("%w: a %s is in progress", ErrLocalWork, r.operations[0].name)
	}
	return nil
}

// checkStatus refuses staged, unstaged and untracked changes, including those that a flag in the index hides.
func (r *restoration) checkStatus() error {
	if err := clearFlags(r.index.git, r.index.details, r.files.files); err != nil {
		return err
	}
	records, err := r.index.git.listRecords("status", "--porcelain", "-z", "--no-renames", "--untracked-files=all",
		"--ignore-submodules=dirty")
	var paths []string
	for _, record := range records {
		// A restore deletes only scanned files, so not a nested repository or a submodule's checkout.
		state, name := record[:2], record[3:]
		if state != "??" && state != " M" || r.files.files[name] {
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
	git, err := r.withBoundary(r.newBoundary...)
	if err != nil {
		return err
	}
	lostCommit, err := git.withInput(joinRecords(revisions, "\n")).run("rev-list", "--max-count=1", "--topo-order", "--stdin", "--not", "--remotes", "--tags")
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

func (r *restoration) checkObstacles() error {
	if len(r.obstacles) > 0 {
		return fmt.Errorf("%w: it would replace %s, which are ignored or in a nested repository", ErrLocalWork, formatNames(r.obstacles))
	}
	return nil
}

// checkFilteredFiles refuses to replace a file that git considers unchanged but that a checkout would not reproduce,
// such as a notebook whose output a filter removes. The filter of Git LFS removes nothing.
func (r *restoration) checkFilteredFiles() error {
	savedIDs := make(map[string]string, len(r.savedFiles))
	for _, entry := range r.savedFiles {
		savedIDs[entry.path] = entry.id
	}
	var paths []string
	for _, entry := range r.index.entries {
		name := entry.path
		raw, isRaw := r.files.rawEntries[name]
		isReproducible := isRaw && (raw.id == entry.id || raw.id == savedIDs[name]) || !isRaw && r.files.attributes[name].filter == lfsFilter
		if r.files.files[name] && !r.files.symlinks[name] && !isReproducible {
			paths = append(paths, name)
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
	for _, name := range paths {
		expected, expectedErr := computeChecksum(filepath.Join(directory, name))
		actual, actualErr := computeChecksum(r.getPath(name))
		if err := errors.Join(expectedErr, actualErr); err != nil {
			return err
		}
		if actual != expected {
			return fmt.Errorf("%w: a filter hides changes in %q", ErrLocalWork, name)
		}
	}
	return nil
}

func computeChecksum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return string(hash.Sum(nil)), err
}

// apply changes the clone. After its first change, only smudge filters need the network.
func (r *restoration) apply() error {
	newIndexPath, err := r.buildIndex(r.saved.indexCommit, r.savedDetails)
	if err != nil {
		return err
	}
	unlock, err := r.lockIndex()
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return r.writeProtectionList(r.files.ignoredPaths) },
		r.writeBoundary, r.quitOperations, r.moveObstacles, r.checkOut, r.expandFiles, r.applySmudgeFilters,
		func() error { return r.writeRefs(r.refs, r.saved) },
		func() error {
			// The refresh only spares later commands the hashing. It fails if a required filter is not installed.
			_, _ = r.git.withVariables("GIT_INDEX_FILE="+newIndexPath).run("update-index", "-q", "--unmerged", "--refresh")
			return os.Rename(newIndexPath, r.indexPath)
		},
		r.reduceProtectionList,
	} {
		if err := step(); err != nil {
			return errors.Join(fmt.Errorf("the restore is incomplete, so repeat it with --force: %w", err), unlock())
		}
	}
	return unlock()
}

func (r *restoration) quitOperations() error {
	for _, operation := range r.operations {
		if _, err := r.index.git.run(operation.quitArguments...); err != nil {
			return err
		}
	}
	return nil
}
