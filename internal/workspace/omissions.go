package workspace

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// operation is a git command that keeps state between invocations.
type operation struct {
	name string
	// marker exists while the operation is in progress. It is a ref if isRef, and otherwise in the Git directory.
	marker string
	isRef  bool
	// quitArguments discard the state.
	quitArguments []string
}

var operations = []operation{
	{"rebase", "rebase-merge", false, []string{"rebase", "--quit"}},
	{"rebase", "rebase-apply/rebasing", false, []string{"rebase", "--quit"}},
	{"git am", "rebase-apply/applying", false, []string{"am", "--quit"}},
	{"merge", "MERGE_HEAD", false, []string{"merge", "--quit"}},
	{"cherry-pick", "CHERRY_PICK_HEAD", true, []string{"cherry-pick", "--quit"}},
	{"revert", "REVERT_HEAD", true, []string{"revert", "--quit"}},
	{"sequence of cherry-picks or reverts", "sequencer", false, []string{"cherry-pick", "--quit"}},
	{"bisection", "BISECT_START", false, []string{"bisect", "reset", "HEAD"}},
}

// listOperations returns the operations in progress.
func (c *clone) listOperations() (found []operation, err error) {
	for _, operation := range operations {
		exists := hasFile(filepath.Join(c.gitDirectory, operation.marker))
		if operation.isRef && hasFile(filepath.Join(c.gitDirectory, "reftable")) { // There, a ref is not a file.
			_, err := c.git.run("rev-parse", "--quiet", "--verify", operation.marker)
			if err != nil && !hasExitCode(err, 1) {
				return nil, err
			}
			exists = err == nil
		}
		if exists {
			found = append(found, operation)
		}
	}
	return found, nil
}

// listRepositoryOmissions describes the content of the Git directory that a save does not store.
func (c *clone) listRepositoryOmissions(refs *localRefs) ([]string, error) {
	omissions := slices.Clone(refs.omissions)
	inProgress, err := c.listOperations()
	if err != nil {
		return nil, err
	}
	for _, operation := range inProgress {
		omissions = append(omissions, "the state of the "+operation.name+" in progress")
	}
	if worktrees, _ := os.ReadDir(filepath.Join(c.commonDirectory, "worktrees")); len(worktrees) > 0 {
		omissions = append(omissions, "the other working trees of git worktree")
	}
	if hasFile(filepath.Join(c.gitDirectory, "info", "sparse-checkout")) {
		omissions = append(omissions, "the patterns of the sparse checkout")
	}
	localIDs := maps.Clone(refs.otherIDs)
	if localIDs["refs/stash"] != "" {
		omissions = append(omissions, "the stashes")
		delete(localIDs, "refs/stash")
	}
	if len(localIDs) == 0 {
		return omissions, nil
	}
	remoteIDs, err := c.listRemoteRefs()
	maps.DeleteFunc(localIDs, func(name, id string) bool { return remoteIDs[name] == id })
	if len(localIDs) > 0 {
		omissions = append(omissions, "refs that origin lacks: "+formatAllNames(slices.Sorted(maps.Keys(localIDs))))
	}
	return omissions, err
}

func formatAllNames(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = strconv.Quote(name)
	}
	return strings.Join(quoted, ", ")
}

// formatNames quotes the first few names, and counts the others.
func formatNames(names []string) string {
	const maxCount = 5
	if len(names) <= maxCount {
		return formatAllNames(names)
	}
	return fmt.Sprintf("%s, and %d more", formatAllNames(names[:maxCount]), len(names)-maxCount)
}
