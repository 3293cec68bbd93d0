package merge

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/knownbug"
)

// takesTheirHunk reports whether the trial merge of contents changes our version.
func takesTheirHunk(t *testing.T, contents [3][]byte) bool {
	m := treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.prefersOurs = true
	var nodes [3]diff.Node
	for version, content := range contents {
		nodes[version] = diff.Node{Mode: object.ModeFile, ID: gittest.ComputeID(object.TypeBlob, content)}
		m.created[nodes[version].ID] = content
	}
	id, conflict, err := m.mergeBlobs("file", nodes)
	require.NoError(t, err)
	require.Empty(t, conflict)
	return id != nodes[ours].ID
}

// formatRows returns more than diff.MaxLineCount lines. It marks those for which isEdited is true.
func formatRows(isEdited func(row int) bool) (content []byte) {
	for row := range diff.MaxLineCount + 10_000 {
		content = fmt.Appendf(content, "%d,%t\n", row, isEdited(row))
	}
	return content
}

func TestMergeBlobs_findsAnUndoneHunkInALargeText(t *testing.T) {
	t.Parallel()
	editRows := func(rows ...int) []byte { return formatRows(func(row int) bool { return slices.Contains(rows, row) }) }
	baseText, theirText := editRows(), editRows(70_000, 90_000)
	require.False(t, takesTheirHunk(t, [3][]byte{baseText, editRows(0, 70_000, 90_000, 159_999), theirText}))
	require.True(t, takesTheirHunk(t, [3][]byte{baseText, editRows(0, 70_000, 90_002, 159_999), theirText}))
	hasTakenHunk := takesTheirHunk(t, [3][]byte{baseText, formatRows(func(row int) bool { return row%2 == 0 }), theirText})
	knownbug.ExpectFailure(t, "a trial merge cannot compare texts whose changed regions exceed 150,000 lines", func(t require.TestingT) {
		require.False(t, hasTakenHunk)
	})
	hasTakenHunk = takesTheirHunk(t, [3][]byte{baseText, editRows(0, 70_000, 70_001, 90_000, 159_999), theirText})
	knownbug.ExpectFailure(t, "a trial merge takes a hunk of a large text as undone if the next line has changed", func(t require.TestingT) {
		require.False(t, hasTakenHunk)
	})
}

func TestCondenseTexts_preservesTheResultOfATrialMerge(t *testing.T) {
	t.Parallel()
	m := treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.prefersOurs = true
	changesOurs := func(contents [3][]byte) bool {
		merged, conflict, err := m.mergeTexts(contents)
		require.NoError(t, err)
		require.Empty(t, conflict)
		return !bytes.Equal(merged, contents[ours])
	}
	changedCount, textCount := 0, *historyCount/5
	for seed := range textCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		generateLines := func(count int) (lines []string) {
			for range count {
				lines = append(lines, []string{"}\n", "\n", fmt.Sprintln(random.Uint64()), fmt.Sprintln(random.Uint64())}[random.IntN(4)])
			}
			return lines
		}
		editLines := func(lines []string) []string {
			start := random.IntN(len(lines) + 1)
			return slices.Concat(lines[:start], generateLines(random.IntN(4)), lines[min(start+random.IntN(4), len(lines)):])
		}
		baseLines := generateLines(2000)
		partialLines := editLines(baseLines)
		theirLines := editLines(partialLines)
		ourLines := [...][]string{partialLines, theirLines}[seed%2]
		for range 1 + random.IntN(20) {
			ourLines = editLines(ourLines)
		}
		var contents [3][]byte
		for version, lines := range [...][]string{baseLines, ourLines, theirLines} {
			contents[version] = []byte(strings.Join(lines, ""))
		}
		condensed, isComparable := condenseTexts(trimCommonEnds(contents), 1+random.IntN(40))
		require.True(t, isComparable)
		expected := changesOurs(contents)
		require.Equal(t, expected, changesOurs(condensed), "seed %d", seed)
		if expected {
			changedCount++
		}
	}
	require.InDelta(t, textCount/2, changedCount, float64(textCount)/5)
}

func TestMergeBlobs_findsAnUndoneHunkInAMovedBlockOfALargeText(t *testing.T) {
	t.Parallel()
	const start, middle, end, editedIndex = 67094, 67129, 67163, 67108
	var lines [][]byte
	for index := range 200_000 {
		lines = append(lines, fmt.Appendf(nil, "%d,customer-%d,active\n", index, index*7919%100003))
	}
	ourLines := slices.Concat(lines[:start], lines[middle:end], lines[start:middle], lines[end:], [][]byte{[]byte("new row\n")})
	theirLines := slices.Replace(slices.Clone(lines), editedIndex, editedIndex+1, []byte("LANDED\n"))
	require.True(t, takesTheirHunk(t, [3][]byte{bytes.Join(lines, nil), bytes.Join(ourLines, nil), bytes.Join(theirLines, nil)}))
}

func TestPairSimilarFiles_doesNotGuessTheSourceOfALargeFile(t *testing.T) {
	t.Parallel()
	m := &treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	addBlob := func(line string, extraCount int) diff.Node {
		content := bytes.Repeat([]byte(line+"\n"), (diff.MaxTextBytes+2+2*extraCount)/2)
		id := gittest.ComputeID(object.TypeBlob, content)
		m.created[id] = content
		return diff.Node{Mode: object.ModeFile, ID: id}
	}
	p := trialPairing{
		treeMerge:  m,
		deleted:    []diff.Change{{Path: "dev", Old: addBlob("d", 0)}, {Path: "train", Old: addBlob("t", 0)}},
		added:      []diff.Change{{Path: "training", New: addBlob("t", 1)}, {Path: "validation", New: addBlob("d", 1)}},
		isRelevant: map[string]bool{"dev": true, "train": true}, isPaired: map[string]bool{}, sources: map[string]string{},
	}
	m.prefersOurs = true
	require.NoError(t, p.pairSimilarFiles())
	require.Equal(t, map[string]string{"training": "train", "validation": "dev"}, p.sources)

	// A target above diff.MaxTextBytes is more similar than one below it.
	p.deleted = []diff.Change{{Path: "data", Old: addBlob("d", -1000)}}
	p.added = []diff.Change{{Path: "extended", New: addBlob("d", 0)}, {Path: "sample", New: addBlob("d", -1<<19)}}
	p.isRelevant, p.sources = map[string]bool{"data": true}, map[string]string{}
	require.NoError(t, p.pairSimilarFiles())
	require.Equal(t, map[string]string{"extended": "data"}, p.sources)
}

func TestPairSimilarFiles_limitsTheSizeOfCandidates(t *testing.T) {
	t.Parallel()
	m := &treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.prefersOurs = true
	content := make([]byte, diff.MaxTextBytes+2)
	var nodes [2]diff.Node
	for index := range nodes {
		nodes[index] = diff.Node{Mode: object.ModeFile, ID: gittest.ComputeID(object.TypeBlob, content[index:])}
		m.created[nodes[index].ID] = content[index:]
	}
	// Earlier candidates have used all of the limit except for the size of one file.
	m.renames.workBytes = maxRenameWorkBytes - len(content)
	p := trialPairing{
		treeMerge: m, deleted: []diff.Change{{Path: "old", Old: nodes[0]}}, added: []diff.Change{{Path: "new", New: nodes[1]}},
		isRelevant: map[string]bool{"old": true}, isPaired: map[string]bool{}, sources: map[string]string{},
	}
	err := p.pairSimilarFiles()
	require.True(t, err == nil || isRefusal(err), "%v", err)
	knownbug.ExpectFailure(t, "a trial merge is refused if the candidates of a rename exceed 256 MiB", func(t require.TestingT) { require.NoError(t, err) })
}

func TestMergeBlobs_findsAnUndoneHunkAmongRepeatedLines(t *testing.T) {
	t.Parallel()
	formatRecords := func(count int, editedIndexes ...int) (content []byte) {
		for index := range count {
			tag := index % 3
			if slices.Contains(editedIndexes, index) {
				tag = index
			}
			content = fmt.Appendf(content, "{\nactive: %t\ntag: %d\n}\n", index*index%11 > 4, tag)
		}
		return content
	}
	for _, count := range []int{500, diff.MaxLineCount/4 + 1} {
		baseText, theirText := formatRecords(count), formatRecords(count, count/2)
		require.True(t, takesTheirHunk(t, [3][]byte{baseText, formatRecords(count, 10, count/2+200), theirText}), "%d records", count)
		require.False(t, takesTheirHunk(t, [3][]byte{baseText, formatRecords(count, 10, count/2, count/2+200), theirText}), "%d records", count)
	}

	// Our side replaces 20,000 lines by others of the same 8 values, which exceeds the steps of a comparison.
	formatDigits := func(firstLine string, seed uint64) []byte {
		content, random := []byte(firstLine+"\nseparator\nheader\n"), rand.New(rand.NewPCG(seed, 0))
		for range 20_000 {
			content = fmt.Appendf(content, "%d\n", random.IntN(8))
		}
		return content
	}
	require.True(t, takesTheirHunk(t, [3][]byte{formatDigits("old", 0), formatDigits("old", 1), formatDigits("new", 0)}))
	hasTakenHunk := takesTheirHunk(t, [3][]byte{formatDigits("old", 0), formatDigits("new", 1), formatDigits("new", 0)})
	knownbug.ExpectFailure(t, "a trial merge cannot compare texts with over 10,000 changes among repeated lines", func(t require.TestingT) {
		require.False(t, hasTakenHunk)
	})
}

// generateBinaryDigitTexts returns texts of the lines 0 and 1, padded to lineBytes. Their side inserts one line, and ours has 100 other edits.
func generateBinaryDigitTexts(seed uint64, lineBytes int) (contents [3][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range 500 {
		line := fmt.Appendf(nil, "%*d\n", lineBytes-1, random.IntN(2))
		contents[base], contents[theirs] = append(contents[base], line...), append(contents[theirs], line...)
		if index == 250 {
			contents[theirs] = append(contents[theirs], "LANDED\n"...)
		}
		if index%5 != 0 {
			contents[ours] = append(contents[ours], line...)
			continue
		}
		for range random.IntN(3) {
			contents[ours] = fmt.Appendf(contents[ours], "%*d\n", lineBytes-1, random.IntN(2))
		}
	}
	return contents
}

// With each seed, `git merge` is clean and restores their line, while the hunks of the trial merge conflict.
func TestMergeBlobs_findsAnUndoneHunkThatGitAlignsDifferently(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{43, 60, 72} {
		require.True(t, takesTheirHunk(t, generateBinaryDigitTexts(seed, diff.MaxTextBytes/400)), "seed %d", seed)
		hasTakenHunk := takesTheirHunk(t, generateBinaryDigitTexts(seed, 2))
		knownbug.ExpectFailure(t, "a trial merge misses an undone hunk of a small text whose repeated lines Git aligns differently", func(t require.TestingT) {
			require.True(t, hasTakenHunk)
		})
	}
}

func TestCompareTexts_sharesItsStepLimitAmongTheFilesOfATrialMerge(t *testing.T) {
	t.Parallel()
	m := treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.prefersOurs = true
	contents := generateBinaryDigitTexts(0, 2)
	isComparable := func() bool {
		texts := diff.SplitTexts(contents[base], contents[ours])
		_, isUsable, err := m.compareTexts(texts[0], texts[1])
		require.NoError(t, err)
		return isUsable
	}
	// The estimates of these comparisons exceed the limit, but their steps do not.
	require.True(t, isComparable())
	firstStepCount := m.myersStepCount
	require.Positive(t, firstStepCount)
	for range 199 {
		require.True(t, isComparable())
	}
	require.Equal(t, 200*firstStepCount, m.myersStepCount)
	m.myersStepCount = math.MaxInt32
	require.False(t, isComparable())
}

func TestMergeTexts_findsTheRemovalOfARestoredHunkAmongRepeatedLines(t *testing.T) {
	t.Parallel()
	m := treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.acceptsAppliedHunks = true
	contents := generateBinaryDigitTexts(0, 2)
	upstreamText, restoredText := contents[base], contents[theirs]
	// The author has removed the restored line, and has inserted a line at each end.
	authorText := slices.Concat([]byte("first\n"), upstreamText, []byte("last\n"))
	_, conflict, err := m.mergeTexts([3][]byte{restoredText, authorText, upstreamText})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "the removal of a restored change is not recognized among repeated lines", func(t require.TestingT) { require.Empty(t, conflict) })
}

// generateRetainedInsertion returns the texts of generateBinaryDigitTexts, but both sides also insert the same digits at one position.
func generateRetainedInsertion(seed uint64) [3][]byte {
	head, tail, insertion := generateBinaryDigitTexts(seed, 2), generateBinaryDigitTexts(seed+1, 2), []byte("0\n1\n")
	return [3][]byte{slices.Concat(head[base], tail[base]), slices.Concat(head[ours], insertion, tail[ours]), slices.Concat(head[base], insertion, tail[base])}
}

// With this seed, `git merge -X ours` leaves our text unchanged.
func TestMergeBlobs_takesNoRetainedHunkThatGitAlignsDifferently(t *testing.T) {
	t.Parallel()
	hasTakenHunk := takesTheirHunk(t, generateRetainedInsertion(123))
	knownbug.ExpectFailure(t, "a trial merge takes a hunk among repeated lines that Git does not take", func(t require.TestingT) { require.False(t, hasTakenHunk) })
}
