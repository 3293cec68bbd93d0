package merge

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/knownbug"
)

// linesByPath is a tree. Its slices are immutable.
type linesByPath map[string][]string

// landedLine is the line that the original commit of appendMovedHistory adds.
const landedLine = "landed change"

func appendCommit(stream []byte, branch, parent string, tree linesByPath) []byte {
	stream = fmt.Appendf(stream, "commit refs/heads/%s\ncommitter Test <test@example.com> 1700000000 +0000\ndata <<END\n%[1]s\nEND\n", branch)
	if parent != "" {
		stream = fmt.Appendf(stream, "from refs/heads/%s\ndeleteall\n", parent)
	}
	for filePath, lines := range tree {
		stream = fmt.Appendf(stream, "M 100644 inline %s\ndata <<END\n%s\nEND\n", filePath, strings.Join(lines, "\n"))
	}
	return stream
}

// appendMovedHistory appends the branches original-SEED and its child theirs-SEED, and copy-SEED and its child ours-SEED.
// The last may revert the copy, and moves, copies, edits and deletes similar files.
func appendMovedHistory(stream []byte, seed int) []byte {
	const firstSeed, lineCount = 1300, 30
	random := rand.New(rand.NewPCG(uint64(firstSeed+seed), 0))
	replaceLine := func(lines []string, index int, text string) []string {
		return slices.Replace(slices.Clone(lines), index, index+1, text)
	}
	editLines := func(lines []string, maxCount int) []string {
		for range random.IntN(maxCount + 1) {
			lines = replaceLine(lines, 8+random.IntN(lineCount-8), fmt.Sprint("edit ", random.IntN(1<<(1+random.IntN(40)))))
		}
		return lines
	}
	generatePath := func(directories ...string) string {
		return directories[random.IntN(len(directories))] + []string{"app", "index", "util"}[random.IntN(3)]
	}
	baseTree := linesByPath{}
	for range 1 + random.IntN(5) {
		var lines []string
		for index, template := 0, random.IntN(2); index < lineCount; index++ {
			lines = append(lines, fmt.Sprintf("%c%d = compute()", 'a'+template, index))
		}
		baseTree[generatePath("", "src/", "src/a/", "test/")] = editLines(lines, 8)
	}
	paths := slices.Sorted(maps.Keys(baseTree))
	landedPath, laterPath := paths[random.IntN(len(paths))], paths[random.IntN(len(paths))]
	originalTree := maps.Clone(baseTree)
	originalTree[landedPath] = replaceLine(baseTree[landedPath], 2, landedLine)
	theirTree := maps.Clone(originalTree)
	if laterPath != landedPath || random.IntN(2) == 0 {
		theirTree[laterPath] = replaceLine(theirTree[laterPath], 2+random.IntN(4), "later change")
	}
	ourTree, versions := linesByPath{}, [...]linesByPath{baseTree, originalTree}
	for _, filePath := range paths {
		lines := editLines(versions[seed%2][filePath], random.IntN(2)*12)
		switch random.IntN(8) {
		case 0:
		case 1:
			ourTree[filePath] = lines
		case 2, 3:
			ourTree[generatePath("lib/", "new/")+"2"] = lines
		case 4:
			ourTree["lib/"+path.Base(filePath)] = lines
		default:
			ourTree["lib/"+filePath] = lines
		}
		if random.IntN(2) == 0 {
			ourTree[generatePath("lib/", "copy/")] = editLines(versions[random.IntN(2)*(seed%2)][filePath], 3)
		}
	}
	getBranch := func(name string) string { return fmt.Sprint(name, "-", seed) }
	stream = appendCommit(stream, getBranch("base"), "", baseTree)
	stream = appendCommit(stream, getBranch("original"), getBranch("base"), originalTree)
	stream = appendCommit(stream, getBranch("theirs"), getBranch("original"), theirTree)
	stream = appendCommit(stream, getBranch("copy"), getBranch("base"), originalTree)
	return appendCommit(stream, getBranch("ours"), getBranch("copy"), ourTree)
}

// countLandedLines returns the number of files of commit that have landedLine.
func countLandedLines(t *testing.T, w *Workspace, baseCommit, commit odb.Location) (count int) {
	require.NoError(t, w.visitChangedFiles(baseCommit, commit, nil, func(_, content []byte) error {
		count += strings.Count(string(content), landedLine)
		return nil
	}))
	return count
}

func TestCheckParents_refusesTheMergesInWhichGitRestoresAChangeInAMovedFile(t *testing.T) {
	t.Parallel()
	count := *historyCount / 3
	repository := gittest.NewRepository(t, object.SHA1)
	var stream, mergeStream []byte
	for seed := range count {
		stream = appendMovedHistory(stream, seed)
	}
	repository.RunGitWithInput(stream, "fast-import", "--quiet")
	pairs := listPairs(repository, 0, count)
	for seed, record := range mergeWithGit(t, repository, pairs) {
		if fields := strings.Split(record, "\x00"); fields[0] == "1" {
			mergeStream = appendCommit(mergeStream, fmt.Sprint("merge-", seed), fmt.Sprint("theirs-", seed), nil)
			mergeStream = fmt.Appendf(mergeStream, "M 040000 %s \"\"\n", fields[1])
		}
	}
	repository.RunGitWithInput(mergeStream, "fast-import", "--quiet")
	store, commits := loadStore(t, repository), map[string]odb.Location{}
	for line := range strings.Lines(repository.RunGit("for-each-ref", "--format=%(refname:lstrip=2) %(objectname)")) {
		fields := strings.Fields(line)
		commits[fields[0]] = locateCommit(t, store, fields[1])
	}
	outcomes := map[string]int{}
	for seed := range count {
		getCommit := func(name string) odb.Location { return commits[fmt.Sprint(name, "-", seed)] }
		if _, isClean := commits[fmt.Sprint("merge-", seed)]; !isClean {
			continue
		}
		c := mergeCheck{
			Workspace: NewWorkspace(t.Context(), store), tip: getCommit("ours"), ancestors: map[odb.Location]*big.Int{},
			added:  []odb.Location{getCommit("merge"), getCommit("theirs"), getCommit("original")},
			copies: []landedCopy{{commit: getCommit("copy"), originalIndex: 2}},
		}
		for index, commit := range c.added {
			c.ancestors[commit] = big.NewInt(0b111 >> index << index)
		}
		err := c.checkParents(getCommit("theirs"), c.tip)
		require.True(t, err == nil || isRefusal(err), "seed %d: %v", seed, err)
		countLines := func(name string) int { return countLandedLines(t, c.Workspace, getCommit("base"), getCommit(name)) }
		switch isRestored := countLines("merge") > countLines("ours"); {
		case countLines("theirs") == 0: // The later commit has replaced landedLine.
		case isRestored && err == nil:
			outcomes["missed"]++
		default:
			assert.Equal(t, isRestored, err != nil, "seed %d: %v", seed, err)
			outcomes[fmt.Sprint("refused: ", err != nil)]++
		}
	}
	logOutcomes(t, outcomes)
	require.Greater(t, min(outcomes["refused: true"], outcomes["refused: false"]), count/5)
	require.Less(t, outcomes["missed"], count/100)
	knownbug.ExpectFailure(t, "a trial merge pairs several equal or equally named files differently from Git", func(t require.TestingT) {
		require.Zero(t, outcomes["missed"])
	})
}
