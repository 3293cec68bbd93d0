package workspace

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type indexEntry struct{ mode, id, stage, path string }

// parseIndexEntry parses "MODE ID STAGE\tPATH", the form of git ls-files --stage.
func parseIndexEntry(text string) (entry indexEntry) {
	text, entry.path, _ = strings.Cut(text, "\t")
	entry.mode, text, _ = strings.Cut(text, " ")
	entry.id, entry.stage, _ = strings.Cut(text, " ")
	return entry
}

func listPaths(entries []indexEntry) (paths []string) {
	for _, entry := range entries {
		paths = append(paths, entry.path)
	}
	return paths
}

// setIndexEntries adds entries to the index, in place of those with conflicting paths.
func (g gitRunner) setIndexEntries(entries []indexEntry) error {
	if len(entries) == 0 {
		return nil
	}
	// Git inserts each entry into a sorted array, so any other order takes quadratic time.
	slices.SortStableFunc(entries, func(a, b indexEntry) int { return strings.Compare(a.path, b.path) })
	var records []string
	for _, entry := range entries {
		records = append(records, entry.mode+" "+entry.id+" "+entry.stage+"\t"+entry.path)
	}
	_, err := g.withInput(joinRecords(records, "\x00")).run("update-index", "-z", "--index-info")
	return err
}

// readIndexEntries maps the paths in an index without conflicts to their entries.
func (g gitRunner) readIndexEntries() (map[string]indexEntry, error) {
	records, err := g.listRecords("ls-files", "-z", "--stage")
	entries := make(map[string]indexEntry, len(records))
	for _, record := range records {
		entry := parseIndexEntry(record)
		entries[entry.path] = entry
	}
	return entries, err
}

func (g gitRunner) listTreeEntries(tree string) (entries []indexEntry, err error) {
	records, err := g.listRecords("ls-tree", "-r", "-z", tree)
	for _, record := range records {
		text, name, _ := strings.Cut(record, "\t")
		fields := strings.Fields(text) // "MODE TYPE ID"
		entries = append(entries, indexEntry{mode: fields[0], id: fields[2], stage: "0", path: name})
	}
	return entries, err
}

// copyIndexFile copies source, if that exists. The copy keeps the time, which tells git what to hash again.
func copyIndexFile(source, target string) error {
	info, err := os.Stat(source)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := os.ReadFile(source) // Git replaces an index instead of modifying it.
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(target, content, 0o666), os.Chtimes(target, info.ModTime(), info.ModTime()))
}

// forkIndex returns git with a temporary copy of the index at source, or with an empty index if source is empty.
func (c *clone) forkIndex(git gitRunner, source string) (gitRunner, error) {
	directory, err := os.MkdirTemp(c.temporaryDirectory, "index")
	if err != nil {
		return git, err
	}
	git.temporaryIndexPath = filepath.Join(directory, "index")
	return git.withVariables("GIT_INDEX_FILE=" + git.temporaryIndexPath), copyIndexFile(source, git.temporaryIndexPath)
}

// removeIndexLock removes the lock that a crash of git leaves on an index of forkIndex. Git reports one that remains.
func (g gitRunner) removeIndexLock() { _ = os.Remove(g.temporaryIndexPath + ".lock") }

// indexCopy is a temporary copy of the clone's index at path.
type indexCopy struct {
	git     gitRunner
	path    string
	entries []indexEntry
	// details has the conflicts and flags of entries.
	details details
}

func (c *clone) copyIndex() (*indexCopy, error) {
	path := filepath.Join(c.temporaryDirectory, "index-copy")
	if err := copyIndexFile(c.indexPath, path); err != nil {
		return nil, err
	}
	index := &indexCopy{git: c.git.withVariables("GIT_INDEX_FILE=" + path), path: path, details: details{}}
	records, err := index.git.listRecords("ls-files", "-z", "--stage", "-v")
	index.entries = make([]indexEntry, 0, len(records))
	for _, record := range records {
		tag, text, _ := strings.Cut(record, " ")
		entry := parseIndexEntry(text)
		index.entries = append(index.entries, entry)
		if entry.stage != "0" {
			index.details.add(kindConflict, text)
			continue
		}
		if tag == "S" || tag == "s" {
			index.details.add(kindSkipWorktree, entry.path)
		}
		if tag == "h" || tag == "s" {
			index.details.add(kindAssumeUnchanged, entry.path)
		}
	}
	return index, err
}

// clearFlags removes the flags in d that make git ignore changes from the entries in files.
func clearFlags(git gitRunner, d details, files map[string]bool) error {
	for _, kind := range []string{kindSkipWorktree, kindAssumeUnchanged} {
		paths := slices.DeleteFunc(slices.Clone(d[kind]), func(name string) bool { return !files[name] })
		if err := git.updateIndex(paths, "--no-"+kind); err != nil {
			return err
		}
	}
	return nil
}

// writeIndexCommit returns a commit of the ordinary entries of index, and the details of its intent-to-add entries.
func (c *clone) writeIndexCommit(index *indexCopy) (commit string, intentsToAdd []string, err error) {
	git, err := c.forkIndex(index.git, index.path)
	if err != nil {
		return "", nil, err
	}
	var conflictPaths []string
	for _, value := range index.details[kindConflict] {
		conflictPaths = append(conflictPaths, parseIndexEntry(value).path)
	}
	if err := git.updateIndex(conflictPaths, "--force-remove"); err != nil {
		return "", nil, err
	}
	tree, err := git.run("write-tree", "--missing-ok") // A partial clone lacks blobs that origin has.
	if err != nil {
		return "", nil, err
	}
	// The tree lacks exactly the intent-to-add entries.
	changes, err := git.listChanges("diff-index", "--cached", "--ita-visible-in-index", "--ignore-submodules=none", tree)
	if err != nil {
		return "", nil, err
	}
	for _, change := range changes {
		intentsToAdd = append(intentsToAdd, change.newMode+" "+change.newID+" 0\t"+change.path)
	}
	commit, err = c.writeCommit(tree, "gitfleet workspace index\n")
	return commit, intentsToAdd, err
}

// buildIndex writes the saved index to a temporary file, and returns its path.
func (c *clone) buildIndex(indexCommit string, d details) (string, error) {
	path := filepath.Join(c.temporaryDirectory, "new-index")
	git := c.git.withVariables("GIT_INDEX_FILE=" + path)
	if _, err := git.run("read-tree", indexCommit); err != nil {
		return "", err
	}
	if err := c.addIntentToAddEntries(git, d[kindIntentToAdd]); err != nil {
		return "", err
	}
	if conflicts := joinRecords(d[kindConflict], "\x00"); conflicts != "" {
		if _, err := git.withInput(conflicts).run("update-index", "-z", "--index-info"); err != nil {
			return "", err
		}
	}
	for _, kind := range []string{kindSkipWorktree, kindAssumeUnchanged} {
		if err := git.updateIndex(d[kind], "--"+kind); err != nil {
			return "", err
		}
	}
	return path, nil
}

// addIntentToAddEntries runs git add, the only command that creates such entries. It takes each mode from a file, and
// the real one may have been changed or deleted since, so it gets a temporary working tree of placeholders.
func (c *clone) addIntentToAddEntries(git gitRunner, values []string) error {
	if len(values) == 0 {
		return nil
	}
	git.directory = filepath.Join(c.temporaryDirectory, "placeholders")
	if err := os.Mkdir(git.directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(git.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, value := range values {
		entry := parseIndexEntry(value)
		if err := root.MkdirAll(filepath.Dir(entry.path), 0o777); err != nil {
			return err
		}
		switch entry.mode {
		case gitlinkMode: // The nested repository is not stored.
		case "120000":
			err = root.Symlink("placeholder", entry.path)
		case executableMode:
			err = root.WriteFile(entry.path, nil, 0o777)
		default:
			err = root.WriteFile(entry.path, nil, 0o666)
		}
		if err != nil {
			return err
		}
	}
	_, err = git.withVariables("GIT_WORK_TREE="+git.directory).withSettings(privateSettings...).
		run("add", "--intent-to-add", "--force", "--ignore-removal", ".")
	return err
}
