package workspace

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// A clean filter may encrypt a file, as git-crypt does, and nothing tells such a filter from others. So a file with a
// filter is uploaded only as git add would store it with that filter.

const lfsFilter = "lfs"

// fileAttributes has the attributes that make git add convert a file.
type fileAttributes struct {
	filter string
	// isConverted is set by the attributes for line endings, ident and the encoding.
	isConverted bool
	// rule has all these attributes as an attributes file spells them, sorted, each followed by a space.
	rule string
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
		if !slices.Contains([]string{"crlf", "eol", "filter", "ident", "text", "working-tree-encoding"}, key) {
			continue
		}
		attributes, spelling := result[name], key+"="+value
		switch value {
		case "unset":
			spelling = "-" + key
		case "set":
			spelling = key
		}
		if key != "filter" {
			attributes.isConverted = attributes.isConverted || value != "unset"
		} else if value != "set" && value != "unset" {
			attributes.filter = value
		}
		spellings := append(strings.SplitAfter(attributes.rule, " "), spelling+" ")
		slices.Sort(spellings)
		attributes.rule = strings.Join(slices.Compact(spellings), "") // paths repeats a file with a conflict.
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
	cloneAttributes, err := readAttributes(git, listPaths(r.savedFiles))
	if err != nil {
		return err
	}
	attributes := r.getSavedAttributes(cloneAttributes)
	filters, isPointer := values.listFilters(), buildSet(append(listPointerPaths(r.savedDetails), r.savedDetails[kindUnsmudged]...))
	hasLFSContent := buildSet(r.savedDetails[kindLFSContent])
	var entries, lfsEntries []indexEntry
	var unfilteredPaths, differingPaths []string
	for _, entry := range r.savedFiles {
		switch filter := attributes[entry.path].filter; {
		case hasLFSContent[entry.path] && filters[lfsFilter]:
			lfsEntries = append(lfsEntries, entry)
		case hasLFSContent[entry.path]:
			unfilteredPaths = append(unfilteredPaths, entry.path)
		case filter == "" || isPointer[entry.path] || slices.Contains(r.savedDetails[kindBypassedFilter], filter):
		case filters[filter]:
			entries = append(entries, entry)
			if attributes[entry.path].rule != cloneAttributes[entry.path].rule {
				differingPaths = append(differingPaths, entry.path)
			}
		default:
			unfilteredPaths = append(unfilteredPaths, entry.path)
		}
	}
	if len(unfilteredPaths) > 0 {
		r.warnings = append(r.warnings, "this clone lacks the filter of "+formatNames(unfilteredPaths)+
			", so they have their stored form, such as an LFS pointer")
	}
	if err := r.addAttributeRules(git, differingPaths, attributes); err != nil {
		return err
	}
	if err := checkOutEntries(git, entries); err != nil {
		return err
	}
	return r.checkOutLFSContent(git, values, lfsEntries, cloneAttributes)
}

// checkOutEntries adds entries to the index of git, and overwrites their files.
func checkOutEntries(git gitRunner, entries []indexEntry) error {
	if err := git.setIndexEntries(entries); err != nil {
		return err
	}
	_, err := git.withInput(joinRecords(listPaths(entries), "\x00")).run("checkout-index", "--force", "-z", "--stdin")
	return err
}
