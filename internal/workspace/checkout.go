package workspace

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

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

// findObstacles sets r.obstacles to the files that the checkout would replace although the scan omitted them, such as
// ignored files and those of a nested repository.
func (r *restoration) findObstacles() error {
	newFiles := slices.DeleteFunc(listPaths(r.savedFiles), func(name string) bool { return r.files.files[name] })
	addObstacle := func(name string) {
		if name != "" && !r.files.files[name] {
			r.obstacles = append(r.obstacles, name)
		}
	}
	for i, name := range slices.Concat(newFiles, r.savedDetails[kindDirectory]) {
		found, err := r.findNonDirectory(name)
		if err != nil {
			return err
		}
		if addObstacle(found); found != "" || i >= len(newFiles) {
			continue
		}
		// The new file may replace a directory.
		err = filepath.WalkDir(r.getPath(name), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				addObstacle(strings.TrimPrefix(path, r.root+"/"))
			}
			return err
		})
		if err != nil && !isAbsent(err) {
			return err
		}
	}
	// The saved index may track a path that has no saved file. An ignored file there would become a change of it.
	indexEntries, err := r.git.listTreeEntries(r.saved.indexCommit)
	if err != nil {
		return err
	}
	for _, value := range slices.Concat(r.savedDetails[kindConflict], r.savedDetails[kindIntentToAdd]) {
		indexEntries = append(indexEntries, parseIndexEntry(value))
	}
	isIgnored := buildSet(r.files.ignoredPaths)
	for _, name := range listPaths(indexEntries) {
		if hasPathOrParent(isIgnored, name) {
			if found, _ := r.findNonDirectory(name); found == name {
				addObstacle(name)
			}
		}
	}
	slices.Sort(r.obstacles)
	r.obstacles = slices.Compact(r.obstacles)
	return nil
}

// checkOut changes the scanned files to r.savedTree and the saved directories.
func (r *restoration) checkOut() error {
	root, err := os.OpenRoot(r.root)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range r.files.filteredPaths { // The cache lacks them.
		if err := root.Remove(name); err != nil && !isAbsent(err) {
			return err
		}
	}
	directories := slices.Clone(r.files.details[kindDirectory])
	for _, name := range r.files.filteredPaths {
		directories = append(directories, path.Dir(name))
	}
	for _, name := range slices.Backward(directories) {
		for name != "." && root.Remove(name) == nil { // It fails for a directory that is not empty.
			name = path.Dir(name)
		}
	}
	// The cache itself stays as the scan has dated it.
	git, err := r.forkIndex(r.privateGit, filepath.Join(r.privateDirectory, cacheFile))
	if err != nil {
		return err
	}
	_, warnings, err := git.runWithWarnings("read-tree", "--reset", "-u", r.savedTree)
	if err != nil {
		return err
	}
	// Git only warns if it cannot delete a file, for example in a read-only directory.
	if len(warnings) > 0 {
		deleted, err := git.listChanges("diff-tree", "--diff-filter=D", r.files.rawTree, r.savedTree)
		if err != nil {
			return err
		}
		for _, change := range deleted {
			if found, _ := r.findNonDirectory(change.path); found == change.path {
				return fmt.Errorf("%q was not deleted: %s", change.path, strings.Join(warnings, "; "))
			}
		}
	}
	for _, name := range r.savedDetails[kindDirectory] {
		if err := root.MkdirAll(name, 0o777); err != nil {
			return err
		}
	}
	return nil
}
