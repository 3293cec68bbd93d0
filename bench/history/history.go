// Package history reads any local Git repository as the input of a benchmark. It does not modify it.
package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/object"
)

// History is the history of a repository's HEAD.
type History struct {
	// Directory is a bare repository that borrows the objects of the source and holds the new ones.
	Directory string
	// Commits is the first-parent chain, oldest first.
	Commits []object.ID
}

// Open reads the repository at path. It creates directory, which the caller removes.
func Open(path, directory string) (*History, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if _, err := stockgit.Run("", nil, "-c", "safe.directory=*", "clone", "--bare", "--shared", "--template=", "--single-branch", "--no-tags", path, directory); err != nil {
		return nil, fmt.Errorf("open repository %s: %w", path, err)
	}
	chain, err := stockgit.Run(directory, nil, "rev-list", "--first-parent", "--reverse", "HEAD")
	if err != nil {
		return nil, fmt.Errorf("list the commits of %s: %w", path, err)
	}
	h := &History{Directory: directory}
	for line := range strings.FieldsSeq(chain) {
		id, err := object.SHA1.ParseID([]byte(line))
		if err != nil {
			return nil, fmt.Errorf("%s is not a SHA-1 repository: %w", path, err)
		}
		h.Commits = append(h.Commits, id)
	}
	return h, nil
}

// GetAncestor returns HEAD~distance, or the root commit if the history is shorter.
func (h *History) GetAncestor(distance int) object.ID {
	return h.Commits[max(len(h.Commits)-1-distance, 0)]
}

// ListAncestors returns commit, which is one of h.Commits, and those before it, newest first.
func (h *History) ListAncestors(commit object.ID) []object.ID {
	ancestors := slices.Clone(h.Commits[:slices.Index(h.Commits, commit)+1])
	slices.Reverse(ancestors)
	return ancestors
}

// ChooseChangedFile returns a regular file of the commit newer, if possible one that differs in older.
func (h *History) ChooseChangedFile(older, newer string, seed uint64) (path string, err error) {
	olderListing, olderErr := stockgit.Run(h.Directory, nil, "ls-tree", "-r", "-z", older)
	listing, err := stockgit.Run(h.Directory, nil, "ls-tree", "-r", "-z", newer)
	olderEntries := slices.Sorted(strings.SplitSeq(olderListing, "\x00"))
	changed := slices.DeleteFunc(strings.Split(listing, "\x00"), func(entry string) bool {
		_, isUnchanged := slices.BinarySearch(olderEntries, entry)
		return isUnchanged
	})
	path, blob := chooseFile(strings.Join(changed, "\x00"), seed)
	if blob == "" {
		path, _ = chooseFile(listing, seed)
	}
	return path, errors.Join(olderErr, err)
}

// SpreadCommits returns up to count distinct, evenly spaced commits, oldest first. The last is HEAD.
func (h *History) SpreadCommits(count int) []object.ID {
	commits := make([]object.ID, min(count, len(h.Commits)))
	for index := range commits {
		commits[index] = h.Commits[(index+1)*len(h.Commits)/len(commits)-1]
	}
	return commits
}

// SampleCommits returns up to count distinct commits of the newer half of the history, in random order.
func (h *History) SampleCommits(count int, random *rand.Rand) []object.ID {
	commits := slices.Clone(h.Commits[len(h.Commits)/2:])
	random.Shuffle(len(commits), func(first, second int) { commits[first], commits[second] = commits[second], commits[first] })
	return commits[:min(count, len(commits))]
}

// Change is a new commit and the thin pack that git pushes for it.
type Change struct {
	Commit object.ID
	Pack   []byte
}

// NewChange commits a new line in a file of parent. The seed selects the file and the line.
// It is safe for concurrent use.
func (h *History) NewChange(parent object.ID, seed uint64) (*Change, error) {
	indexFile := filepath.Join(h.Directory, fmt.Sprintf("index-%s-%d", parent, seed))
	defer os.Remove(indexFile)
	var err error
	runGit := func(input []byte, arguments ...string) (output []byte) {
		if err == nil {
			output, err = stockgit.RunWithEnvironment(h.Directory, []string{"GIT_INDEX_FILE=" + indexFile}, bytes.NewReader(input), arguments...)
		}
		return output
	}
	createObject := func(input []byte, arguments ...string) string {
		return string(bytes.TrimSpace(runGit(input, arguments...)))
	}

	path, blob := chooseFile(string(runGit(nil, "ls-tree", "-r", "-z", parent.String())), seed)
	var content []byte
	if blob != "" {
		content = runGit(nil, "cat-file", "blob", blob)
	}
	blob = createObject(fmt.Appendf(content, "change %d\n", seed), "hash-object", "-w", "--stdin")
	runGit(nil, "read-tree", parent.String())
	runGit(nil, "update-index", "--add", "--cacheinfo", "100644", blob, path)
	commit := createObject(nil, "commit-tree", "-m", "Change "+path, "-p", parent.String(), createObject(nil, "write-tree"))
	change := &Change{Pack: runGit(fmt.Appendf(nil, "%s\n^%s\n", commit, parent), "pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout")}
	if err != nil {
		return nil, err
	}
	change.Commit, err = object.SHA1.ParseID([]byte(commit))
	return change, err
}

// chooseFile returns a regular file in the output of `git ls-tree -r -z`, or else a new path and no blob.
// It skips dot files, whose content a server may validate.
func chooseFile(listing string, seed uint64) (path, blob string) {
	entries := slices.DeleteFunc(strings.Split(listing, "\x00"), func(entry string) bool {
		return !strings.HasPrefix(entry, "100644 blob ") || strings.Contains(entry, "/.") || strings.Contains(entry, "\t.")
	})
	if len(entries) == 0 {
		return "change.txt", ""
	}
	blob, path, _ = strings.Cut(strings.TrimPrefix(entries[seed%uint64(len(entries))], "100644 blob "), "\t")
	return path, blob
}
