package diff

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func splitLines(oldLines, newLines []string) (oldText, newText *Text) {
	texts := SplitTexts([]byte(strings.Join(oldLines, "")), []byte(strings.Join(newLines, "")))
	return texts[0], texts[1]
}

func requireCounts(t require.TestingT, oldText, newText *Text, expected [2]int) {
	counts, err := CountChangedLines(nil, oldText, newText)
	require.NoError(t, err)
	require.Equal(t, expected, [2]int{counts.Additions, counts.Deletions})
}

func countHunkLines(t require.TestingT, oldText, newText *Text) (counts [2]int) {
	hunks, err := CompareLines(nil, oldText, newText)
	require.NoError(t, err)
	for _, hunk := range hunks {
		counts[0], counts[1] = counts[0]+hunk.NewEnd-hunk.NewStart, counts[1]+hunk.OldEnd-hunk.OldStart
	}
	return counts
}

func TestCountChangedLines_equalsMyers(t *testing.T) {
	lines := rapid.Custom(func(t *rapid.T) []string {
		count := rapid.IntRange(0, 300).Draw(t, "count")
		return rapid.SliceOfN(rapid.SampledFrom([]string{"a\n", "b\n", "c\n", "d\n"}), count, count).Draw(t, "lines")
	})
	propertytest.Check(t, func(t *rapid.T) {
		oldText, newText := splitLines(lines.Draw(t, "old"), lines.Draw(t, "new"))
		requireCounts(t, oldText, newText, countHunkLines(t, oldText, newText))

		stepLimit := rapid.IntRange(0, 50_000).Draw(t, "stepLimit")
		if distance, stepCount := measureEditDistance(oldText.symbols, newText.symbols, stepLimit); stepCount <= stepLimit {
			commonCount := measureCommonSubsequence(oldText.symbols, newText.symbols, countSymbols(oldText, newText))
			require.Equal(t, oldText.Len()+newText.Len()-2*commonCount, distance)
		}
	})
}

func TestCompareLines_isMinimalAmongFrequentLines(t *testing.T) {
	random, oldLines := rand.New(rand.NewPCG(1, 0)), make([]string, 20_000)
	for index := range oldLines {
		oldLines[index] = []string{"cat\n", "dog\n", "fox\n"}[random.IntN(3)]
	}
	newLines := slices.Clone(oldLines)
	for index := 0; index < len(newLines); index += 20 {
		newLines[index] = "owl\n"
	}
	oldText, newText := splitLines(oldLines, newLines)
	require.Equal(t, [2]int{1000, 1000}, countHunkLines(t, oldText, newText))
}

func TestCountChangedLines_isExactBeyondMaxSteps(t *testing.T) {
	const blockLines = 10_000
	repeat := func(line string, count int) []string { return slices.Repeat([]string{line}, count) }
	oldText, newText := splitLines(
		slices.Concat(repeat("a\n", blockLines), repeat("b\n", blockLines+1)), slices.Concat(repeat("b\n", blockLines+1), repeat("a\n", blockLines)))
	requireCounts(t, oldText, newText, [2]int{blockLines, blockLines})
}
