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
	var records []string
	for _, entry := range entries {
		records = append(records, entry.mode+" "+entry.id+" "+entry.stage+"\t"+entry.path)
	}
	_, err := g.withInput(joinRecords(records, "\x00")).run("update-index", "-z", "--index-info")
	return err
}

// indexCopy is a temporary copy of the clone's index, which commands may change.
type indexCopy struct {
	git     gitRunner
	entries []indexEntry
	// details has the conflicts and flags of entries.
	details details
}

func (c *clone) copyIndex() (*indexCopy, error) {
	path := filepath.Join(c.temporaryDirectory, "index-copy")
	// Git replaces an index instead of modifying it. The copy keeps the time, which tells git what to hash again.
	if info, err := os.Stat(c.indexPath); err == nil {
		content, err := os.ReadFile(c.indexPath)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(os.WriteFile(path, content, 0o666), os.Chtimes(path, info.ModTime(), info.ModTime())); err != nil {
			return nil, err
		}
	} else if !isAbsent(err) {
		return nil, err
	}
	index := &indexCopy{git: c.git.withVariables("GIT_INDEX_FILE=" + path), details: details{}}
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

// clearFlags removes the flags that make git ignore changes from the entries in files.
func (index *indexCopy) clearFlags(files map[string]bool) error {
	for _, kind := range []string{kindSkipWorktree, kindAssumeUnchanged} {
		paths := slices.DeleteFunc(slices.Clone(index.details[kind]), func(name string) bool { return !files[name] })
		if _, err := index.git.updateIndex(paths, "--no-"+kind); err != nil {
			return err
		}
	}
	return nil
}

// writeTree returns the tree of the ordinary entries, and adds the intent-to-add entries to index.details.
func (index *indexCopy) writeTree() (string, error) {
	var conflictPaths []string
	for _, value := range index.details[kindConflict] {
		conflictPaths = append(conflictPaths, parseIndexEntry(value).path)
	}
	if _, err := index.git.updateIndex(conflictPaths, "--force-remove"); err != nil {
		return "", err
	}
	tree, err := index.git.run("write-tree", "--missing-ok") // A partial clone lacks blobs that origin has.
	if err != nil {
		return "", err
	}
	// The tree lacks exactly the intent-to-add entries.
	changes, err := index.git.listChanges("diff-index", "--cached", "--ita-visible-in-index", tree)
	for _, change := range changes {
		index.details.add(kindIntentToAdd, change.newMode+" "+change.newID+" 0\t"+change.path)
	}
	return tree, err
}

// buildIndex writes the saved index to a temporary file, and returns its path.
func (c *clone) buildIndex(indexCommit string, d details) (string, error) {
	path := c.getNewIndexPath()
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
		if _, err := git.updateIndex(d[kind], "--"+kind); err != nil {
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
		case "100755":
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
