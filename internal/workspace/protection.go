package workspace

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A restore replaces the .gitignore files. The protection list has the paths that were ignored before that, so that
// neither a repetition of the restore deletes them nor a later save uploads them. It has no effect on tracked files.

func (c *clone) getProtectionListPath() string { return filepath.Join(c.privateDirectory, "protected") }

func (c *clone) readProtectionList() (map[string]bool, error) {
	content, err := os.ReadFile(c.getProtectionListPath())
	if err != nil && !isAbsent(err) {
		return nil, err
	}
	return buildSet(splitRecords(string(content), "\x00")), nil
}

func (c *clone) writeProtectionList(paths []string) error {
	return c.replaceFile(c.getProtectionListPath(), joinRecords(paths, "\x00"))
}

// reduceProtectionList follows the installation of the index. It keeps what git no longer ignores, except saved files.
func (r *restoration) reduceProtectionList() error {
	if len(r.files.ignoredPaths) == 0 {
		return nil
	}
	untrackedPaths, err := r.listUntrackedPaths(r.git)
	if err != nil {
		return err
	}
	wasIgnored, isSaved := buildSet(r.files.ignoredPaths), buildSet(listPaths(r.savedFiles))
	hasSavedEntries := buildSet(r.savedDetails[kindDirectory])
	hasSavedEntries["."] = true
	for _, name := range slices.Concat(listPaths(r.savedFiles), r.savedDetails[kindDirectory]) {
		addParents(hasSavedEntries, name)
	}
	exposed := map[string]bool{}
	for _, name := range untrackedPaths {
		if name = strings.TrimSuffix(name, "/"); isSaved[name] || !hasPathOrParent(wasIgnored, name) {
			continue
		}
		for parent := filepath.Dir(name); !hasSavedEntries[parent] && hasPathOrParent(wasIgnored, parent); parent = filepath.Dir(name) {
			name = parent
		}
		exposed[name] = true
	}
	paths := slices.Sorted(maps.Keys(exposed))
	if len(paths) > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("git no longer ignores %s; saves omit them until you git add them", formatAllNames(paths)))
	}
	return r.writeProtectionList(paths)
}

// moveObstacles moves r.obstacles into the Git directory, because origin has no copy of them.
func (r *restoration) moveObstacles() error {
	if len(r.obstacles) == 0 {
		return nil
	}
	directory, err := os.MkdirTemp(r.gitDirectory, "gitfleet-displaced-")
	if err != nil {
		return err
	}
	for _, name := range r.obstacles {
		target := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(target), 0o777); err != nil {
			return err
		}
		if err := os.Rename(r.getPath(name), target); err != nil {
			return err
		}
	}
	r.warnings = append(r.warnings, fmt.Sprintf("moved %s to %s, because the workspace needs their paths", formatNames(r.obstacles), directory))
	return nil
}
