package workspace

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// workingTree is the result of a scan. The private index then lists exactly its files.
type workingTree struct {
	tree string
	// files has the tracked files that exist, and the untracked ones that are not ignored.
	files map[string]bool
	// details has the directories without files, and the omissions.
	details details
}

// scanWorkingTree hashes the files that changed since the last scan. It calls getIndex concurrently with other work.
func (c *clone) scanWorkingTree(getIndex func() (*indexCopy, error)) (*workingTree, error) {
	var index *indexCopy
	var untracked string
	var warnings, cachedPaths, changedPaths []string
	var cacheErr error
	var group errgroup.Group
	group.Go(func() (err error) {
		untracked, warnings, err = c.git.runWithWarnings("ls-files", "-z", "--others", "--exclude-standard")
		return err
	})
	group.Go(func() (err error) {
		index, err = getIndex()
		return err
	})
	group.Go(func() error {
		if changedPaths, cacheErr = c.privateGit.listRecords("diff-files", "-z", "--name-only"); cacheErr == nil {
			cachedPaths, cacheErr = c.privateGit.listRecords("ls-files", "-z")
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	paths := splitRecords(untracked, "\x00")
	for _, entry := range index.entries {
		paths = append(paths, entry.path)
	}
	w := &workingTree{files: make(map[string]bool, len(paths)), details: details{kindOmitted: warnings}}
	isCached := make(map[string]bool, len(cachedPaths))
	for _, name := range cachedPaths {
		isCached[name] = true
	}
	for _, name := range changedPaths {
		isCached[name] = false
	}
	var pathsToHash []string
	for _, name := range paths {
		if !isCached[name] {
			isFile, err := c.isStorableFile(name)
			if err != nil {
				return nil, err
			} else if !isFile {
				continue
			}
			pathsToHash = append(pathsToHash, name)
		}
		w.files[name] = true
	}

	var hashWarnings []string
	var hashGroup errgroup.Group
	hashGroup.Go(func() error { return c.scanDirectories(w, index) })
	hashGroup.Go(func() (err error) {
		stalePaths := slices.DeleteFunc(cachedPaths, func(name string) bool { return w.files[name] })
		if err = cacheErr; err == nil {
			w.tree, hashWarnings, err = c.updatePrivateIndex(stalePaths, pathsToHash)
		}
		if err == nil || c.git.ctx.Err() != nil {
			return err
		}
		// The private index is only a cache. It may be damaged, or name objects that git gc has pruned.
		if err := os.RemoveAll(filepath.Join(c.privateDirectory, "index")); err != nil {
			return err
		}
		allPaths := slices.DeleteFunc(paths, func(name string) bool { return !w.files[name] })
		w.tree, hashWarnings, err = c.updatePrivateIndex(nil, allPaths)
		return err
	})
	err := hashGroup.Wait()
	w.details.add(kindOmitted, hashWarnings...)
	return w, err
}

func (c *clone) updatePrivateIndex(stalePaths, pathsToHash []string) (tree string, warnings []string, err error) {
	if _, err := c.privateGit.updateIndex(stalePaths, "--force-remove"); err != nil {
		return "", nil, err
	}
	slices.Sort(pathsToHash) // Git inserts each entry into a sorted array, so another order takes quadratic time.
	if warnings, err = c.privateGit.updateIndex(pathsToHash, "--add", "--remove", "--replace"); err != nil {
		return "", nil, err
	}
	tree, err = c.privateGit.run("write-tree")
	return tree, warnings, err
}

// findNonDirectory returns the first of name's parents, or name, that exists and is not a directory. It follows no
// symbolic link. The result is empty if there is none.
func (c *clone) findNonDirectory(name string) (found string, mode fs.FileMode, err error) {
	for component := range strings.SplitSeq(name, "/") {
		found = path.Join(found, component)
		info, err := os.Lstat(c.getPath(found))
		if isAbsent(err) {
			break
		} else if err != nil {
			return "", 0, err
		} else if !info.IsDir() {
			return found, info.Mode(), nil
		}
	}
	return "", 0, nil
}

func (c *clone) isStorableFile(name string) (bool, error) {
	found, mode, err := c.findNonDirectory(name)
	return found == name && isStorableMode(mode), err
}

func isStorableMode(mode fs.FileMode) bool { return mode.IsRegular() || mode&fs.ModeSymlink != 0 }

// scanDirectories adds to w.details what git does not list: empty directories, special files and nested repositories.
func (c *clone) scanDirectories(w *workingTree, index *indexCopy) error {
	hasStoredFile := map[string]bool{".": true}
	for name := range w.files {
		for directory := path.Dir(name); !hasStoredFile[directory]; directory = path.Dir(directory) {
			hasStoredFile[directory] = true
		}
	}
	var names []string
	for directory := range hasStoredFile {
		entries, _ := os.ReadDir(c.getPath(directory)) // git ls-files warns about an unreadable directory.
		for _, entry := range entries {
			if entry.Name() == ".git" && directory != "." {
				w.details.add(kindOmitted, fmt.Sprintf("the Git directory %q", directory+"/.git"))
			} else if entry.Name() != ".git" && !isStorableMode(entry.Type()) {
				if name := path.Join(directory, entry.Name()); !hasStoredFile[name] {
					names = append(names, name)
				}
			}
		}
	}
	isSubmodule := map[string]bool{}
	for _, entry := range index.entries {
		if entry.mode == gitlinkMode {
			isSubmodule[entry.path] = true
		}
	}
	// names has special files, and directories without stored files. Each iteration descends by one level.
	for len(names) > 0 {
		// The prefix ./ keeps git from interpreting a leading colon. Exit code 1 means that no path is ignored.
		input := "./" + strings.Join(names, "\x00./") + "\x00"
		ignored, err := c.git.withInput(input).listRecords("check-ignore", "-z", "--stdin", "--no-index")
		if err != nil && !hasExitCode(err, 1) {
			return err
		}
		isIgnored := map[string]bool{}
		for _, name := range ignored {
			isIgnored[strings.TrimPrefix(name, "./")] = true
		}
		var children []string
		for _, name := range names {
			if !isIgnored[name] || isSubmodule[name] {
				children = append(children, c.scanPathWithoutFiles(w.details, name, isSubmodule[name])...)
			}
		}
		names = children
	}
	slices.Sort(w.details[kindDirectory])
	slices.Sort(w.details[kindOmitted])
	return nil
}

// scanPathWithoutFiles records a special file or a directory without stored files in d. It returns the children of
// these two types.
func (c *clone) scanPathWithoutFiles(d details, name string, isSubmodule bool) (children []string) {
	if info, err := os.Lstat(c.getPath(name)); err == nil && !info.IsDir() {
		d.add(kindOmitted, fmt.Sprintf("the socket, pipe or device %q", name))
		return nil
	}
	entries, _ := os.ReadDir(c.getPath(name))
	switch {
	case isSubmodule && len(entries) > 0:
		d.add(kindOmitted, fmt.Sprintf("the content of the submodule %q", name))
	case hasFile(c.getPath(name + "/.git")):
		d.add(kindOmitted, fmt.Sprintf("the nested repository %q", name))
		return nil
	default:
		for _, entry := range entries {
			if !isStorableMode(entry.Type()) {
				children = append(children, name+"/"+entry.Name())
			}
		}
	}
	d.add(kindDirectory, name)
	return children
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
	if _, err := c.privateGit.run("read-tree", "--reset", "-u", commit); err != nil {
		return err
	}
	for _, name := range directories {
		found, _, err := c.findNonDirectory(name)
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
