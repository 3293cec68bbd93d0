package workspace

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// A clean filter may encrypt a file, as git-crypt does, and nothing tells such a filter from others. So a file with a
// filter is uploaded only as git add would store it with that filter.

const lfsFilter = "lfs"

// fileAttributes has the attributes that make git add convert a file.
type fileAttributes struct {
	filter string
	// isConverted is set by the attributes for line endings, ident and the encoding.
	isConverted bool
}

// readAttributes returns the attributes of those paths that have any.
func readAttributes(git gitRunner, paths []string) (map[string]fileAttributes, error) {
	result := map[string]fileAttributes{}
	if len(paths) == 0 {
		return result, nil
	}
	records, err := git.withInput(joinRecords(paths, "\x00")).listRecords("check-attr", "-z", "--stdin", "--all")
	for ; len(records) >= 3; records = records[3:] {
		name, key, value := records[0], records[1], records[2]
		attributes := result[name]
		switch {
		case value == "unset":
			continue
		case key == "filter" && value != "set":
			attributes.filter = value
		case key == "text" || key == "eol" || key == "crlf" || key == "ident" || key == "working-tree-encoding":
			attributes.isConverted = true
		default:
			continue
		}
		result[name] = attributes
	}
	return result, err
}

// withRequiredFilters makes git fail if one of filters does, instead of using the unfiltered content.
func (g gitRunner) withRequiredFilters(filters map[string]bool) gitRunner {
	for _, name := range slices.Sorted(maps.Keys(filters)) {
		g = g.withSettings("filter." + name + ".required=true")
	}
	return g
}

// applySmudgeFilters checks the filtered files of the workspace out again, through their filters.
func (r *restoration) applySmudgeFilters() error {
	values, err := r.getConfiguration()
	if err != nil {
		return err
	}
	// As during the save, git takes attributes from the index where the working tree has no .gitattributes.
	git := r.git.withSettings(privateSettings...).withSettings(fmt.Sprint("core.ignoreCase=", values.isEnabled("core.ignorecase"))).
		withVariables("GIT_INDEX_FILE=" + filepath.Join(r.temporaryDirectory, "filter-index"))
	if _, err := git.run("read-tree", r.saved.indexCommit); err != nil {
		return err
	}
	attributes, err := readAttributes(git, listPaths(r.savedFiles))
	if err != nil {
		return err
	}
	filters, isPointer := values.listFilters(), buildSet(append(listPointerPaths(r.savedDetails), r.savedDetails[kindUnsmudged]...))
	hasLFSContent := buildSet(r.savedDetails[kindLFSContent])
	var entries, lfsEntries []indexEntry
	var unfilteredPaths []string
	for _, entry := range r.savedFiles {
		switch filter := attributes[entry.path].filter; {
		case hasLFSContent[entry.path] && filters[lfsFilter]:
			lfsEntries = append(lfsEntries, entry)
		case hasLFSContent[entry.path]:
			unfilteredPaths = append(unfilteredPaths, entry.path)
		case filter == "" || isPointer[entry.path] || slices.Contains(r.savedDetails[kindBypassedFilter], filter):
		case filters[filter]:
			entries = append(entries, entry)
		default:
			unfilteredPaths = append(unfilteredPaths, entry.path)
		}
	}
	if len(unfilteredPaths) > 0 {
		r.warnings = append(r.warnings, "this clone lacks the filter of "+formatNames(unfilteredPaths)+
			", so they have their stored form, such as an LFS pointer")
	}
	if err := checkOutEntries(git, entries); err != nil {
		return err
	}
	return r.checkOutLFSContent(git, values, lfsEntries)
}

// checkOutEntries adds entries to the index of git, and overwrites their files.
func checkOutEntries(git gitRunner, entries []indexEntry) error {
	if err := git.setIndexEntries(entries); err != nil {
		return err
	}
	_, err := git.withInput(joinRecords(listPaths(entries), "\x00")).run("checkout-index", "--force", "-z", "--stdin")
	return err
}
