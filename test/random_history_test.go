package test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// fileVersion determines a file's content. Close versions make good deltas, and equal ones
// make reverts and duplicates.
type fileVersion struct {
	mode         string
	seed, number int
}

type historyCommit struct {
	mark int
	// parentFiles are those of the first parent.
	files, parentFiles map[string]fileVersion
}

// randomHistory grows a seeded repository with merges, several roots, reverts, cherry-picks, renamed and
// copied directories, rewound and deleted branches, skewed dates, notes, and tags
// of commits, blobs and tags. Stock git cannot serve a tag of a tree with the filter tree:0.
type randomHistory struct {
	*gittest.Repository
	random   *rand.Rand
	commits  []*historyCommit
	branches map[string]*historyCommit
	tags     []string
	stream   bytes.Buffer
}

const historyStartTime = 1_700_000_000

var historyBranches = []string{"main", "main", "main", "topic", "feature/a", "feature/b"}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newRandomHistory(t *testing.T, random *rand.Rand, format object.Format) *randomHistory {
	h := &randomHistory{Repository: gittest.NewRepository(t, format), random: random, branches: map[string]*historyCommit{}}
	h.writeCommit("main", nil, chooseElement(random, 5, 400, 700))
	h.extend(chooseElement(random, 0, 5, 60))
	return h
}

// extend adds commitCount commits and sometimes a tag or a note, or deletes a branch.
func (h *randomHistory) extend(commitCount int) {
	for range commitCount {
		branch := chooseElement(h.random, historyBranches...)
		parents := []*historyCommit{h.branches[branch]}
		if parents[0] == nil || h.random.IntN(15) == 0 {
			parents[0] = chooseElement(h.random, h.commits...)
		}
		for h.random.IntN(5) == 0 {
			if merged := chooseElement(h.random, h.commits[len(h.commits)/2:]...); !slices.Contains(parents, merged) {
				parents = append(parents, merged)
			}
		}
		if branch != "main" && h.random.IntN(15) == 0 {
			parents = nil
		}
		h.writeCommit(branch, parents, h.random.IntN(5))
	}
	h.RunGitWithInput(h.stream.Bytes(), "fast-import", "--quiet", "--force", "--import-marks-if-exists=marks", "--export-marks=marks")
	h.stream.Reset()
	switch branch := h.chooseBranch(); h.random.IntN(8) {
	case 0, 1, 2:
		h.addTag(branch)
	case 3:
		h.RunGit("notes", "append", "--message=Note", branch)
	case 4:
		if branch != "main" {
			h.RunGit("branch", "--delete", "--force", branch)
			delete(h.branches, branch)
		}
	}
}

func (h *randomHistory) chooseBranch() string {
	return chooseElement(h.random, slices.Sorted(maps.Keys(h.branches))...)
}

func (h *randomHistory) chooseTime() int {
	return historyStartTime + 100*h.random.IntN(len(h.commits)+1)
}

func (h *randomHistory) addTag(branch string) {
	name := fmt.Sprint("v", len(h.tags))
	blob := strings.TrimSpace(string(h.RunGitWithInput([]byte(name), "hash-object", "-w", "--stdin")))
	target := chooseElement(h.random, append([]string{branch, branch, branch, blob}, h.tags[:min(len(h.tags), 1)]...)...)
	h.RunGit("tag", chooseElement(h.random, "--message=Tag", "--message=Tag", "--no-sign"), name, target)
	h.tags = append(h.tags, name)
}

func (h *randomHistory) writeCommit(branch string, parents []*historyCommit, changeCount int) {
	commit := &historyCommit{mark: len(h.commits) + 1, files: map[string]fileVersion{}}
	fmt.Fprintf(&h.stream, "reset refs/heads/%s\ncommit refs/heads/%[1]s\nmark :%d\ncommitter Test <test@example.com> %d +0000\ndata <<END\nCommit %[2]d\nEND\n",
		branch, commit.mark, historyStartTime+100*commit.mark+h.random.IntN(130))
	var previousFiles map[string]fileVersion
	for index, parent := range parents {
		keyword := "merge"
		if index == 0 {
			keyword, previousFiles = "from", parent.files
		}
		fmt.Fprintf(&h.stream, "%s :%d\n", keyword, parent.mark)
		maps.Copy(commit.files, parent.files)
	}
	for range changeCount {
		h.changeFiles(commit.files, changeCount < 10)
	}
	if len(parents) == 1 && changeCount < 2 {
		h.repeatChanges(commit.files)
	}
	commit.parentFiles = previousFiles
	h.writeFileChanges(previousFiles, commit.files)
	h.commits, h.branches[branch] = append(h.commits, commit), commit
}

// repeatChanges cherry-picks or reverts the tip of a branch or a recent commit.
func (h *randomHistory) repeatChanges(files map[string]fileVersion) {
	source := chooseElement(h.random, h.branches[h.chooseBranch()], chooseElement(h.random, h.commits[max(len(h.commits)-8, 0):]...))
	removed, added := source.parentFiles, source.files
	if h.random.IntN(3) == 0 && removed != nil {
		removed, added = added, removed
	}
	for path, version := range removed {
		if added[path] != version {
			delete(files, path)
		}
	}
	for path, version := range added {
		if removed[path] != version {
			files[path] = version
		}
	}
}

func (h *randomHistory) changeFiles(files map[string]fileVersion, isSmallCommit bool) {
	paths := slices.Sorted(maps.Keys(files))
	directory := fmt.Sprintf("module%d/package%d/", h.random.IntN(5), h.random.IntN(6))
	kind := h.random.IntN(12)
	if len(paths) == 0 || !isSmallCommit || kind < 2 {
		mode := chooseElement(h.random, "100644", "100644", "100644", "100644", "100755", "160000")
		files[fmt.Sprint(directory, "file", h.random.IntN(30))] = fileVersion{mode, h.random.IntN(500), h.random.IntN(4)}
		return
	}
	path := paths[h.random.IntN(1+h.random.IntN(len(paths)))]
	switch kind {
	case 2:
		delete(files, path)
	case 3, 4:
		for _, sibling := range paths {
			if name, found := strings.CutPrefix(sibling, path[:len(directory)]); found {
				files[directory+name] = files[sibling]
				if kind == 3 {
					delete(files, sibling)
				}
			}
		}
	case 5, 6, 7:
		files[paths[0]] = fileVersion{"100644", 7, h.random.IntN(6)}
	default:
		files[path] = fileVersion{"100644", files[path].seed, h.random.IntN(6)}
	}
}

func (h *randomHistory) writeFileChanges(previous, current map[string]fileVersion) {
	for path := range previous {
		if _, exists := current[path]; !exists {
			fmt.Fprintf(&h.stream, "D %s\n", path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(current)) {
		switch version := current[path]; {
		case version == previous[path]:
		case version.mode == "160000":
			fmt.Fprintf(&h.stream, "M 160000 %x %s\n", testcluster.GenerateBytes(uint64(version.seed), h.Format.Size()), path)
		default:
			content := testcluster.GenerateBytes(uint64(version.seed), version.seed%8*200+version.number*30)
			fmt.Fprintf(&h.stream, "M %s inline %s\ndata %d\n%s\n", version.mode, path, len(content), content)
		}
	}
}
