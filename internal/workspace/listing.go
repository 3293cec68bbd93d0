package workspace

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// listing is the content of the working tree, without what is untracked and ignored. git ls-files --others would omit
// empty directories and special files silently, and reads one directory at a time.
type listing struct {
	// files has the regular files and symbolic links.
	files map[string]bool
	// details has the directories without such files, and the omissions.
	details details
}

// lister builds a listing, one level of directories at a time.
type lister struct {
	*clone
	listing
	// gitDirectoryName is the result of findGitDirectory.
	gitDirectoryName string
	// trackedModes maps the paths in the index to their modes. isTrackedDirectory has their parents.
	trackedModes       map[string]string
	isTrackedDirectory map[string]bool
	// directories have been visited, and pendingDirectories are the next level.
	directories, pendingDirectories []string
	// untrackedTypes has the entries that have not been compared with the ignore rules yet.
	untrackedTypes map[string]fs.FileMode
}

func (c *clone) listWorkingTree(entries []indexEntry) (listing, error) {
	l := &lister{
		clone: c, listing: listing{files: make(map[string]bool, len(entries)), details: details{}},
		trackedModes: make(map[string]string, len(entries)), isTrackedDirectory: map[string]bool{},
		pendingDirectories: []string{"."}, untrackedTypes: map[string]fs.FileMode{},
		gitDirectoryName: c.findGitDirectory(),
	}
	for _, entry := range entries {
		l.trackedModes[entry.path] = entry.mode
		addParents(l.isTrackedDirectory, entry.path)
	}
	for len(l.pendingDirectories) > 0 {
		for len(l.pendingDirectories) > 0 { // All tracked directories share one git check-ignore.
			l.readPendingDirectories()
		}
		if err := l.addUntrackedEntries(); err != nil {
			return listing{}, err
		}
	}
	hasFiles := map[string]bool{".": true}
	for name := range l.files {
		addParents(hasFiles, name)
	}
	l.details.add(kindDirectory, slices.DeleteFunc(l.directories, func(name string) bool { return hasFiles[name] })...)
	slices.Sort(l.details[kindDirectory])
	slices.Sort(l.details[kindOmitted])
	return l.listing, nil
}

func addParents(directories map[string]bool, name string) {
	for name = path.Dir(name); !directories[name]; name = path.Dir(name) {
		directories[name] = true
	}
}

func (l *lister) omit(description, name string) {
	l.details.add(kindOmitted, fmt.Sprintf("%s %q", description, name))
}

func (l *lister) readPendingDirectories() {
	names := l.pendingDirectories
	l.pendingDirectories = nil
	entries, errs := make([][]fs.DirEntry, len(names)), make([]error, len(names))
	var group sync.WaitGroup
	threadCount := min(runtime.GOMAXPROCS(0), len(names))
	for first := range threadCount {
		group.Go(func() {
			for i := first; i < len(names); i += threadCount {
				entries[i], errs[i] = os.ReadDir(l.getPath(names[i]))
			}
		})
	}
	group.Wait()
	for i, name := range names {
		if errs[i] == nil {
			l.addDirectory(name, entries[i])
		} else if !isAbsent(errs[i]) {
			l.omit("the unreadable directory", name)
		}
	}
}

func (l *lister) addDirectory(directory string, entries []fs.DirEntry) {
	if !l.isTrackedDirectory[directory] && l.trackedModes[directory] == gitlinkMode {
		if len(entries) > 0 {
			l.omit("the content of the submodule", directory)
		}
		l.directories = append(l.directories, directory)
		return
	}
	if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == ".git" }); index >= 0 {
		if directory != "." && !l.isTrackedDirectory[directory] {
			l.omit("the nested repository", directory)
			return
		} else if directory != "." {
			l.omit("the Git directory", directory+"/.git")
		}
		entries = slices.Delete(entries, index, index+1)
	}
	l.directories = append(l.directories, directory)
	for _, entry := range entries {
		name := path.Join(directory, entry.Name())
		if name == l.gitDirectoryName {
			continue
		}
		isTracked := l.trackedModes[name] != ""
		if entry.IsDir() {
			isTracked = l.isTrackedDirectory[name] || l.trackedModes[name] == gitlinkMode
		}
		if isTracked {
			l.addEntry(name, entry.Type())
		} else {
			l.untrackedTypes[name] = entry.Type()
		}
	}
}

func (l *lister) addEntry(name string, fileType fs.FileMode) {
	switch {
	case fileType.IsDir():
		l.pendingDirectories = append(l.pendingDirectories, name)
	case fileType.IsRegular() || fileType == fs.ModeSymlink:
		l.files[name] = true
	default:
		l.omit("the socket, pipe or device", name)
	}
}

// addUntrackedEntries adds those of l.untrackedTypes that are not ignored.
func (l *lister) addUntrackedEntries() error {
	if len(l.untrackedTypes) == 0 {
		return nil
	}
	var paths []string
	for name := range l.untrackedTypes {
		paths = append(paths, "./"+name) // The prefix keeps git from interpreting a leading colon.
	}
	slices.Sort(paths) // Git then reads each .gitignore once.
	ignored, err := l.git.withInput(joinRecords(paths, "\x00")).listRecords("check-ignore", "-z", "--stdin", "--no-index")
	if err != nil && !hasExitCode(err, 1) { // Exit code 1 means that no path is ignored.
		return err
	}
	for _, name := range ignored {
		delete(l.untrackedTypes, strings.TrimPrefix(name, "./"))
	}
	for name, fileType := range l.untrackedTypes {
		l.addEntry(name, fileType)
	}
	clear(l.untrackedTypes)
	return nil
}
