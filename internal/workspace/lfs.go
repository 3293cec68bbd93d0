package workspace

import (
	"path/filepath"
	"slices"
)

// uploadLFSObjects precedes the push of commits, which origin rejects if it requires LFS objects and lacks one.
// Otherwise a failure is only an omission, which it returns.
func (c *clone) uploadLFSObjects(commits []string) (omissions []string) {
	if !containsFile(filepath.Join(c.commonDirectory, "lfs", "objects")) {
		return nil
	}
	git := c.git.withSettings("lfs.allowincompletepush=false", "lfs.locksverify=false")
	if _, err := git.run(slices.Concat([]string{"lfs", "push", "origin"}, commits)...); err != nil {
		return []string{"the Git LFS objects of commits and of the index, because git lfs push failed; the LFS files in the working tree are stored with their content"}
	}
	return nil
}
