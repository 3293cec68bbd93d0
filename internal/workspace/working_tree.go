package workspace

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// workingTree is the result of a scan. The private index then lists exactly its files.
type workingTree struct {
	listing
	tree string
}

// maxScanAttempts bounds the repetitions of a scan. Git fails or crashes if a file changes while it is being hashed.
const maxScanAttempts = 4

// scanWorkingTree hashes the files that changed since the last scan. It calls getIndex concurrently with other work.
func (c *clone) scanWorkingTree(getIndex func() (*indexCopy, error)) (*workingTree, error) {
	scanner := *c
	for attempt := 1; ; attempt++ {
		w, err := scanner.tryScan(getIndex)
		if err == nil || attempt == maxScanAttempts || c.git.ctx.Err() != nil {
			return w, err
		}
		// Git reads a file above 32 KiB twice and requires equal content, unless the file exceeds this threshold. Then
		// it reads the file once, but writes a pack, which is too costly for every save.
		scanner.privateGit = c.privateGit.withSettings("core.bigFileThreshold=32k")
	}
}

func (c *clone) tryScan(getIndex func() (*indexCopy, error)) (*workingTree, error) {
	if err := c.removePrivateFile("index.lock"); err != nil { // A git process that was killed or crashed leaves it.
		return nil, err
	}
	w := &workingTree{}
	var cachedPaths []string
	var cacheErr error
	var group sync.WaitGroup
	group.Go(func() { w.tree, cachedPaths, cacheErr = c.refreshPrivateIndex() })
	index, err := getIndex()
	if err == nil {
		w.listing, err = c.listWorkingTree(index.entries)
	}
	group.Wait()
	if err := errors.Join(err, c.git.ctx.Err()); err != nil {
		return nil, err
	}
	if cacheErr != nil {
		// The private index is only a cache. It may be damaged, name objects that git gc has pruned, or have a path
		// that is now behind a symbolic link.
		if err := errors.Join(c.removePrivateFile("index"), c.removePrivateFile("index.lock")); err != nil {
			return nil, err
		}
	}
	return w, c.addAndRemoveFiles(w, cachedPaths)
}

func (c *clone) removePrivateFile(name string) error {
	return os.RemoveAll(filepath.Join(c.privateDirectory, name))
}

// refreshPrivateIndex hashes the changed files of the private index, and returns its tree and paths.
func (c *clone) refreshPrivateIndex() (tree string, paths []string, err error) {
	changedPaths, err := c.privateGit.listRecords("diff-files", "-z", "--name-only")
	if err != nil {
		return "", nil, err
	}
	if _, err := c.privateGit.updateIndex(changedPaths, "--remove"); err != nil {
		return "", nil, err
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		tree, err = c.privateGit.run("write-tree")
		return err
	})
	group.Go(func() (err error) {
		paths, err = c.privateGit.listRecords("ls-files", "-z")
		return err
	})
	if err := group.Wait(); err != nil {
		return "", nil, err
	}
	return tree, paths, nil
}

// addAndRemoveFiles makes the private index list w.files instead of cachedPaths, and updates w.tree.
func (c *clone) addAndRemoveFiles(w *workingTree, cachedPaths []string) error {
	var stalePaths []string
	newFiles := maps.Clone(w.files)
	for _, name := range cachedPaths {
		if delete(newFiles, name); !w.files[name] {
			stalePaths = append(stalePaths, name)
		}
	}
	if w.tree != "" && len(stalePaths) == 0 && len(newFiles) == 0 {
		return nil
	}
	if _, err := c.privateGit.updateIndex(stalePaths, "--force-remove"); err != nil {
		return err
	}
	// Git inserts each entry into a sorted array, so any other order takes quadratic time.
	warnings, err := c.privateGit.updateIndex(slices.Sorted(maps.Keys(newFiles)), "--add", "--remove", "--replace")
	if err != nil {
		return err
	}
	w.details.add(kindOmitted, warnings...)
	w.tree, err = c.privateGit.run("write-tree")
	return err
}

// findNonDirectory returns the first of name's parents, or name, that exists and is not a directory. It follows no
// symbolic link. The result is empty if there is none.
func (c *clone) findNonDirectory(name string) (found string, err error) {
	for component := range strings.SplitSeq(name, "/") {
		found = path.Join(found, component)
		info, err := os.Lstat(c.getPath(found))
		if isAbsent(err) {
			break
		} else if err != nil {
			return "", err
		} else if !info.IsDir() {
			return found, nil
		}
	}
	return "", nil
}

// checkOut changes the working tree from current, the last scan, to the tree of commit and the saved directories.
func (c *clone) checkOut(current *workingTree, commit string, directories []string) error {
	root, err := os.OpenRoot(c.root)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range slices.Backward(current.details[kindDirectory]) {
		for name != "." && root.Remove(name) == nil { // It fails for a directory that is not empty.
			name = path.Dir(name)
		}
	}
	_, warnings, err := c.privateGit.runWithWarnings("read-tree", "--reset", "-u", commit)
	if err != nil {
		return err
	}
	// Git only warns if it cannot delete a file, for example in a read-only directory.
	if len(warnings) > 0 {
		deleted, err := c.privateGit.listChanges("diff-tree", "--diff-filter=D", current.tree, commit)
		if err != nil {
			return err
		}
		for _, change := range deleted {
			if found, _ := c.findNonDirectory(change.path); found == change.path {
				return fmt.Errorf("%q was not deleted: %s", change.path, strings.Join(warnings, "; "))
			}
		}
	}
	for _, name := range directories {
		found, err := c.findNonDirectory(name)
		if found != "" {
			err = root.Remove(found)
		}
		if err != nil {
			return err
		}
		if err := root.MkdirAll(name, 0o777); err != nil {
			return err
		}
	}
	return nil
}
