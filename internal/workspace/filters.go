package workspace

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// A clean filter may encrypt a file, as git-crypt does, and nothing tells such a filter from others. So a file with a
// filter is uploaded only as git add would store it. The exception is Git LFS, which keeps the content as it is.

// listFilteredEntries returns the entries of tree whose attributes, as git sees them, select one of filters.
func listFilteredEntries(git gitRunner, filters map[string]bool, tree string) ([]indexEntry, error) {
	records, err := git.listRecords("ls-tree", "-r", "-z", tree)
	if err != nil {
		return nil, err
	}
	var entries, filtered []indexEntry
	for _, record := range records {
		text, name, _ := strings.Cut(record, "\t")
		fields := strings.Fields(text) // "MODE TYPE ID"
		entries = append(entries, indexEntry{mode: fields[0], id: fields[2], stage: "0", path: name})
	}
	records, err = git.withInput(joinRecords(listPaths(entries), "\x00")).listRecords("check-attr", "-z", "--stdin", "filter")
	for i := range len(records) / 3 { // Each path has the records PATH, ATTRIBUTE and VALUE.
		if filters[records[3*i+2]] {
			filtered = append(filtered, entries[i])
		}
	}
	return filtered, err
}

// applyCleanFilters replaces the filtered files in w.tree by the output of their filters. It changes index.
func (c *clone) applyCleanFilters(w *workingTree, index *indexCopy) error {
	values, err := c.getConfiguration()
	filters := values.listFilters()
	if err != nil || len(filters) == 0 {
		return err
	}
	git := index.git.withSettings(privateSettings...)
	for _, name := range slices.Sorted(maps.Keys(filters)) {
		// Otherwise git stores the unfiltered content if the filter fails.
		git = git.withSettings("filter." + name + ".required=true")
	}
	entries, err := listFilteredEntries(git, filters, w.tree)
	if err != nil || len(entries) == 0 {
		return err
	}
	// The clone's index spares the filter the files that are unchanged since git add.
	if err := index.clearFlags(w.files); err != nil {
		return err
	}
	if _, err := git.updateIndex(listPaths(entries), "--add", "--remove", "--replace"); err != nil {
		return err
	}
	records, err := git.listRecords("ls-files", "-z", "--stage")
	if err != nil {
		return err
	}
	cleanIDs := map[string]string{}
	for _, record := range records {
		entry := parseIndexEntry(record)
		cleanIDs[entry.path] = entry.id
	}
	var changed []indexEntry
	for _, entry := range entries {
		if id := cleanIDs[entry.path]; id == "" { // The file was deleted after the scan. Mode 0 removes it.
			changed = append(changed, indexEntry{mode: "0", id: entry.id, stage: "0", path: entry.path})
		} else if id != entry.id {
			changed = append(changed, indexEntry{mode: entry.mode, id: id, stage: "0", path: entry.path})
		}
	}
	if len(changed) == 0 {
		return nil
	}
	w.details.add(kindOmitted, "whatever a clean filter removes from "+formatNames(listPaths(changed)))
	// These entries have no file times, so the next scan hashes their files again.
	if err := c.privateGit.setIndexEntries(changed); err != nil {
		return err
	}
	w.tree, err = c.privateGit.run("write-tree")
	return err
}

// applySmudgeFilters checks the filtered files of the workspace out again, through their filters.
func (r *restoration) applySmudgeFilters() error {
	values, err := r.getConfiguration()
	filters := values.listFilters()
	if err != nil || len(filters) == 0 {
		return err
	}
	// As during the save, git takes attributes from the index where the working tree has no .gitattributes.
	git := r.git.withSettings(privateSettings...).
		withVariables("GIT_INDEX_FILE=" + filepath.Join(r.temporaryDirectory, "filter-index"))
	if _, err := git.run("read-tree", r.saved.indexCommit); err != nil {
		return err
	}
	entries, err := listFilteredEntries(git, filters, r.commit)
	if err != nil {
		return err
	}
	if err := git.setIndexEntries(entries); err != nil {
		return err
	}
	_, err = git.withInput(joinRecords(listPaths(entries), "\x00")).run("checkout-index", "--force", "-z", "--stdin")
	return err
}
