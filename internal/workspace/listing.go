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

	"golang.org/x/text/unicode/norm"
)

// listing is the content of the working tree. A file is in it only if git lists it as tracked or as untracked and not
// ignored. A walk of the directories adds what git does not report: types, empty directories and omissions.
type listing struct {
	// files has the regular files and symbolic links, and symlinks only the latter.
	files, symlinks map[string]bool
	// respelledPaths has the files that git lists in another case or Unicode normalization.
	respelledPaths []string
	// submodules has the gitlinks of the index whose directory exists.
	submodules []string
	// ignoredPaths has the ignored files and directories, and those of the protection list that still exist.
	ignoredPaths []string
	// unreadablePaths has the files and directories that this process cannot read.
	unreadablePaths map[string]bool
	// details has the directories without files, and the omissions.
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
	// isUntrackedFile has the output of git ls-files --others, and isUntrackedDirectory the parents.
	isUntrackedFile, isUntrackedDirectory map[string]bool
	// isFoldedName has the listed files as foldName returns them, if git may spell a name otherwise than its directory.
	isFoldedName map[string]bool
	// isProtected is the protection list.
	isProtected map[string]bool
	// directories have been visited, and pendingDirectories are the next level.
	directories, pendingDirectories []string
	// unlistedTypes has the directories and special files about which git ls-files says nothing.
	unlistedTypes map[string]fs.FileMode
}

func (c *clone) listWorkingTree(entries []indexEntry, untrackedPaths []string, isProtected map[string]bool) (listing, error) {
	l := &lister{
		clone: c, gitDirectoryName: c.findGitDirectory(), isProtected: isProtected,
		listing: listing{
			files: make(map[string]bool, len(entries)), symlinks: map[string]bool{}, unreadablePaths: map[string]bool{}, details: details{},
		},
		trackedModes: make(map[string]string, len(entries)), isTrackedDirectory: map[string]bool{},
		isUntrackedFile: map[string]bool{}, isUntrackedDirectory: map[string]bool{},
		pendingDirectories: []string{"."}, unlistedTypes: map[string]fs.FileMode{},
	}
	for _, entry := range entries {
		l.trackedModes[entry.path] = entry.mode
		addParents(l.isTrackedDirectory, entry.path)
	}
	for _, name := range untrackedPaths {
		name, isRepository := strings.CutSuffix(name, "/")
		l.isUntrackedFile[name] = !isRepository
		addParents(l.isUntrackedDirectory, name)
	}
	values, err := c.getConfiguration()
	if err != nil {
		return listing{}, err
	}
	if values.isEnabled("core.ignorecase") || values.isEnabled("core.precomposeunicode") {
		l.isFoldedName = map[string]bool{}
		for _, name := range slices.Concat(listPaths(entries), untrackedPaths) {
			l.isFoldedName[foldName(name)] = true
		}
	}
	for len(l.pendingDirectories) > 0 {
		for len(l.pendingDirectories) > 0 { // All listed directories share one git check-ignore.
			l.readPendingDirectories()
		}
		if err := l.addUnlistedEntries(); err != nil {
			return listing{}, err
		}
	}
	hasFiles := map[string]bool{".": true}
	for name := range l.files {
		addParents(hasFiles, name)
	}
	l.details.add(kindDirectory, slices.DeleteFunc(l.directories, func(name string) bool { return hasFiles[name] })...)
	slices.Sort(l.details[kindDirectory])
	return l.listing, nil
}

func foldName(name string) string { return strings.ToLower(norm.NFC.String(name)) }

func addParents(directories map[string]bool, name string) {
	for name = path.Dir(name); !directories[name]; name = path.Dir(name) {
		directories[name] = true
	}
}

// hasPathOrParent reports whether paths has name or a directory above it.
func hasPathOrParent(paths map[string]bool, name string) bool {
	for ; len(paths) > 0 && name != "."; name = path.Dir(name) {
		if paths[name] {
			return true
		}
	}
	return false
}

func (l *listing) omit(description, name string) {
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
			l.unreadablePaths[name] = true
			l.omit("the unreadable directory", name)
		}
	}
}

func (l *lister) addDirectory(directory string, entries []fs.DirEntry) {
	if !l.isTrackedDirectory[directory] && l.trackedModes[directory] == gitlinkMode {
		if len(entries) > 0 {
			l.omit("the content of the submodule", directory)
		}
		l.directories, l.submodules = append(l.directories, directory), append(l.submodules, directory)
		return
	}
	if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == ".git" }); index >= 0 {
		if directory != "." && !l.isTrackedDirectory[directory] && !l.isUntrackedDirectory[directory] {
			l.omit("the nested repository", directory)
			return
		} else if directory != "." {
			l.omit("the Git directory", directory+"/.git")
		}
		entries = slices.Delete(entries, index, index+1)
	}
	l.directories = append(l.directories, directory)
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); name != l.gitDirectoryName {
			l.classifyEntry(name, entry.Type())
		}
	}
}

func (l *lister) classifyEntry(name string, fileType fs.FileMode) {
	isTracked, isUntracked := l.trackedModes[name] != "", l.isUntrackedFile[name]
	if fileType.IsDir() {
		isTracked, isUntracked = l.isTrackedDirectory[name] || l.trackedModes[name] == gitlinkMode, l.isUntrackedDirectory[name]
	}
	switch {
	case isTracked:
		l.addEntry(name, fileType)
	case !isUntracked && l.isFoldedName != nil && !fileType.IsDir() && l.isFoldedName[foldName(name)]:
		l.respelledPaths = append(l.respelledPaths, name)
		l.addUntrackedEntry(name, fileType)
	case isUntracked:
		l.addUntrackedEntry(name, fileType)
	case fileType.IsRegular() || fileType == fs.ModeSymlink:
		l.ignoredPaths = append(l.ignoredPaths, name)
	default:
		l.unlistedTypes[name] = fileType
	}
}

func (l *lister) addUntrackedEntry(name string, fileType fs.FileMode) {
	switch {
	case hasPathOrParent(l.isProtected, name):
		l.ignoredPaths = append(l.ignoredPaths, name)
		l.details.add(kindOmitted, fmt.Sprintf("%q, which was ignored before a restore; git add includes it", name))
	case !isWorkingTreePath(name):
		l.omit(invalidNameDescription, name)
	default:
		l.addEntry(name, fileType)
	}
}

func (l *lister) addEntry(name string, fileType fs.FileMode) {
	switch {
	case fileType.IsDir():
		l.pendingDirectories = append(l.pendingDirectories, name)
	case fileType.IsRegular():
		l.files[name] = true
	case fileType == fs.ModeSymlink:
		l.files[name], l.symlinks[name] = true, true
	default:
		l.omit("the socket, pipe or device", name)
	}
}

// addUnlistedEntries adds those of l.unlistedTypes that are not ignored.
func (l *lister) addUnlistedEntries() error {
	if len(l.unlistedTypes) == 0 {
		return nil
	}
	var paths []string
	for name := range l.unlistedTypes {
		paths = append(paths, "./"+name) // The prefix keeps git from interpreting a leading colon.
	}
	slices.Sort(paths) // Git then reads each .gitignore once.
	// With --no-index, git would miss the .gitignore files that a sparse checkout has only in the index.
	ignored, err := l.git.withInput(joinRecords(paths, "\x00")).listRecords("check-ignore", "-z", "--stdin")
	if err != nil && !hasExitCode(err, 1) { // Exit code 1 means that no path is ignored.
		return err
	}
	for _, name := range ignored {
		name = strings.TrimPrefix(name, "./")
		l.ignoredPaths = append(l.ignoredPaths, name)
		delete(l.unlistedTypes, name)
	}
	for name, fileType := range l.unlistedTypes {
		l.addUntrackedEntry(name, fileType)
	}
	clear(l.unlistedTypes)
	return nil
}
