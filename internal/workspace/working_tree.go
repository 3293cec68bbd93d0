package workspace

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// workingTree is the result of a scan.
type workingTree struct {
	listing
	// attributes has the attributes of each regular file that has any.
	attributes map[string]fileAttributes
	// filteredPaths has the files that have a clean filter. The scan does not read them.
	filteredPaths []string
	// rawEntries has the other files, with the ids of their unconverted content, and rawTree is their tree.
	rawEntries map[string]indexEntry
	rawTree    string
	// unstablePaths has the files that a program changed while git hashed them.
	unstablePaths []string
}

const (
	// maxScanAttempts bounds the repetitions of a scan. Git fails or crashes if a file changes while it is being hashed.
	maxScanAttempts = 4
	// cacheFile is an index in the private Git directory, with the rawEntries of the last scan.
	cacheFile = "scan-index"
)

// scanWorkingTree lists the working tree, and hashes the files that changed since the last scan. filters has the names
// of the filters whose files it skips.
func (c *clone) scanWorkingTree(index *indexCopy, filters map[string]bool) (*workingTree, error) {
	git := c.privateGit
	for attempt := 1; ; attempt++ {
		w, err := c.tryScan(git, index, filters)
		if err == nil && len(w.unstablePaths) == 0 || attempt == maxScanAttempts || c.git.ctx.Err() != nil {
			return w, err
		}
		if err == nil {
			continue
		}
		// The cache may be damaged, or name objects that git gc has pruned.
		if err := os.RemoveAll(filepath.Join(c.privateDirectory, cacheFile)); err != nil {
			return nil, err
		}
		// Git reads a file above 32 KiB twice and requires equal content, unless the file exceeds this threshold. Then
		// it reads the file once, but writes a pack, which is too costly for every save.
		git = c.privateGit.withSettings("core.bigFileThreshold=32k")
	}
}

func (c *clone) tryScan(git gitRunner, index *indexCopy, filters map[string]bool) (*workingTree, error) {
	directory, err := os.MkdirTemp(c.temporaryDirectory, "scan")
	if err != nil {
		return nil, err
	}
	start, err := os.Stat(directory) // Its time comes from the clock of the file system.
	if err != nil {
		return nil, err
	}
	cachePath, indexPath := filepath.Join(c.privateDirectory, cacheFile), filepath.Join(directory, "index")
	if err := copyIndexFile(cachePath, indexPath); err != nil {
		return nil, err
	}
	git = git.withVariables("GIT_INDEX_FILE=" + indexPath)

	w := &workingTree{}
	var changedPaths []string
	var group errgroup.Group
	group.Go(func() (err error) {
		changedPaths, err = git.listRecords("diff-files", "-z", "--name-only")
		return err
	})
	group.Go(func() (err error) {
		w.rawEntries, err = git.readIndexEntries()
		return err
	})
	group.Go(func() error { return c.classifyFiles(w, index, filters) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := c.hashFiles(git, w, changedPaths); err != nil {
		return nil, err
	}
	// Git compares file times in whole seconds, and trusts only entries that are older than their index. A file may
	// have changed again at any time after the start of the scan.
	if err := os.Chtimes(indexPath, start.ModTime(), start.ModTime()); err != nil {
		return nil, err
	}
	return w, os.Rename(indexPath, cachePath)
}

// classifyFiles sets w.listing, w.attributes and w.filteredPaths.
func (c *clone) classifyFiles(w *workingTree, index *indexCopy, filters map[string]bool) error {
	isProtected, err := c.readProtectionList()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		w.attributes, err = readAttributes(index.git, listPaths(index.entries))
		return err
	})
	var untrackedAttributes map[string]fileAttributes
	group.Go(func() error {
		untrackedPaths, err := c.listUntrackedPaths(index.git)
		if err != nil {
			return err
		}
		group.Go(func() (err error) {
			untrackedAttributes, err = readAttributes(index.git, untrackedPaths)
			return err
		})
		w.listing, err = c.listWorkingTree(index.entries, untrackedPaths, isProtected)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	maps.Copy(w.attributes, untrackedAttributes)
	respelledAttributes, err := readAttributes(index.git, w.respelledPaths)
	if err != nil {
		return err
	}
	maps.Copy(w.attributes, respelledAttributes)
	for _, name := range slices.Sorted(maps.Keys(w.attributes)) {
		if !w.files[name] || w.symlinks[name] {
			delete(w.attributes, name)
		} else if filters[w.attributes[name].filter] && c.checkReadable(w, name) {
			w.filteredPaths = append(w.filteredPaths, name)
		}
	}
	return nil
}

// listUntrackedPaths returns the files that are neither tracked nor ignored, and nested repositories with a final slash.
func (c *clone) listUntrackedPaths(git gitRunner) ([]string, error) {
	return git.listRecords("ls-files", "-z", "--others", "--exclude-standard")
}

// checkReadable reports whether the file name is readable, and otherwise moves it from w.files to the omissions.
func (c *clone) checkReadable(w *workingTree, name string) bool {
	_, err := os.Lstat(c.getPath(name))
	if err == nil && !w.symlinks[name] {
		var file *os.File
		if file, err = os.Open(c.getPath(name)); err == nil {
			file.Close()
		}
	}
	if !errors.Is(err, fs.ErrPermission) {
		return true
	}
	delete(w.files, name)
	w.unreadablePaths[name] = true
	w.omit("the unreadable file", name)
	return false
}

// hashFiles makes the index of git list the unfiltered files of w. w.rawEntries has its present entries, of which
// those at changedPaths are outdated.
func (c *clone) hashFiles(git gitRunner, w *workingTree, changedPaths []string) error {
	isFiltered, isChanged := buildSet(w.filteredPaths), buildSet(changedPaths)
	var newPaths, stalePaths []string
	for name := range w.files {
		if _, isCached := w.rawEntries[name]; !isFiltered[name] && (!isCached || isChanged[name]) && c.checkReadable(w, name) {
			newPaths = append(newPaths, name)
		}
	}
	for name := range w.rawEntries {
		if !w.files[name] || isFiltered[name] {
			stalePaths = append(stalePaths, name)
		}
	}
	if err := git.updateIndex(stalePaths, "--force-remove"); err != nil {
		return err
	}
	slices.Sort(newPaths) // Git inserts each entry into a sorted array, so any other order takes quadratic time.
	var err error
	if w.unstablePaths, err = c.addFiles(git, newPaths); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		w.rawTree, err = git.run("write-tree")
		return err
	})
	group.Go(func() (err error) {
		w.rawEntries, err = git.readIndexEntries()
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for _, name := range newPaths {
		if _, isAdded := w.rawEntries[name]; !isAdded {
			c.omitRefusedFile(w, name)
		}
	}
	return nil
}

const invalidNameDescription = "the name that git refuses,"

// omitRefusedFile handles a file that git update-index has skipped.
func (c *clone) omitRefusedFile(w *workingTree, name string) {
	if delete(w.files, name); hasFile(c.getPath(name)) {
		w.omit(invalidNameDescription, name)
	}
}

// fileVersion changes with each write to a file.
type fileVersion struct{ size, modificationTime int64 }

func (c *clone) readFileVersion(name string) fileVersion {
	info, err := os.Lstat(c.getPath(name))
	if err != nil {
		return fileVersion{}
	}
	return fileVersion{info.Size(), info.ModTime().UnixNano()}
}

// addFiles updates the entries at paths in the index of git, and returns the paths of the files that changed meanwhile.
func (c *clone) addFiles(git gitRunner, paths []string) (unstablePaths []string, err error) {
	versions := make([]fileVersion, len(paths))
	for i, name := range paths {
		versions[i] = c.readFileVersion(name)
	}
	if err := git.updateIndex(paths, "--add", "--remove", "--replace"); err != nil {
		return nil, err
	}
	for i, name := range paths {
		if versions[i] != c.readFileVersion(name) {
			unstablePaths = append(unstablePaths, name)
		}
	}
	return unstablePaths, nil
}

func buildSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
