package diff

import (
	"math"
	"unicode/utf8"

	"github.com/sergi/go-diff/diffmatchpatch"

	"gitfleet/internal/support/budget"
)

// firstSymbolRune is above the surrogates, which would not survive the library's conversions to strings.
const firstSymbolRune = 0xe000

// MinimizeHunks returns a shortest edit script by Myers' algorithm, which `git diff` uses. hunks is any
// script for the two texts. It is the result if the algorithm needs more than maxSteps.
func MinimizeHunks(account *budget.Account, oldText, newText *Text, hunks []Hunk) ([]Hunk, error) {
	oldSide, newSide := newSide(oldText), newSide(newText)
	symbolCount := countSymbols(oldText, newText)
	oldRunes, oldLines := oldSide.selectSharedLines(newSide, symbolCount)
	newRunes, newLines := newSide.selectSharedLines(oldSide, symbolCount)
	unchangedCount := oldText.Len()
	for _, hunk := range hunks {
		unchangedCount -= hunk.OldEnd - hunk.OldStart
	}
	lineCount := len(oldRunes) + len(newRunes)
	stepCount := lineCount * (lineCount - 2*unchangedCount)
	if stepCount > maxSteps {
		_, stepCount = measureEditDistance(oldRunes, newRunes, maxSteps)
	}
	if err := account.Spend(int64(stepCount / 4)); err != nil {
		return nil, err
	}
	if stepCount == 0 || stepCount > maxSteps {
		return hunks, nil
	}
	// The zero value has no timeout, and so neither a heuristic nor a result that depends on the clock.
	for _, edit := range new(diffmatchpatch.DiffMatchPatch).DiffMainRunes(oldRunes, newRunes, false) {
		count := utf8.RuneCountInString(edit.Text)
		if edit.Type != diffmatchpatch.DiffInsert {
			oldSide.setChanged(oldLines[:count], edit.Type == diffmatchpatch.DiffDelete)
			oldLines = oldLines[count:]
		}
		if edit.Type != diffmatchpatch.DiffDelete {
			newSide.setChanged(newLines[:count], edit.Type == diffmatchpatch.DiffInsert)
			newLines = newLines[count:]
		}
	}
	return listHunks(oldSide, newSide), nil
}

// measureEditDistance returns the edit distance and the number of comparisons with which Myers' algorithm finds it.
// If stepCount exceeds stepLimit, the search may have stopped and editDistance is invalid.
func measureEditDistance(oldRunes, newRunes []rune, stepLimit int) (editDistance, stepCount int) {
	// maxDistance*maxDistance/2 exceeds stepLimit.
	maxDistance := int(math.Sqrt(float64(2*stepLimit))) + 2
	// furthest has, for each diagonal, the old position that the edits so far reach.
	furthest := make([]int32, 2*maxDistance+1)
	for distance := 0; stepCount <= stepLimit; distance++ {
		for diagonal := -distance; diagonal <= distance; diagonal += 2 {
			start := int(furthest[maxDistance+diagonal+1])
			if diagonal > -distance {
				start = max(start, int(furthest[maxDistance+diagonal-1])+1)
			}
			end := start
			for end < len(oldRunes) && end-diagonal < len(newRunes) && oldRunes[end] == newRunes[end-diagonal] {
				end++
			}
			furthest[maxDistance+diagonal], stepCount = int32(end), stepCount+1+end-start
			if end >= len(oldRunes) && end-diagonal >= len(newRunes) {
				return distance, stepCount
			}
		}
	}
	return 0, stepCount
}

// selectSharedLines returns the lines that also occur in other, as runes and by number, and marks the rest as changed.
func (s *side) selectSharedLines(other *side, symbolCount int32) (runes []rune, lines []int32) {
	isShared := make([]bool, symbolCount)
	for _, symbol := range other.symbols {
		isShared[symbol] = true
	}
	for line, symbol := range s.symbols {
		s.isChanged[line] = !isShared[symbol]
		if isShared[symbol] {
			runes, lines = append(runes, firstSymbolRune+symbol), append(lines, int32(line))
		}
	}
	return runes, lines
}

func (s *side) setChanged(lines []int32, isChanged bool) {
	for _, line := range lines {
		s.isChanged[line] = isChanged
	}
}

// CompareLines returns the hunks of a patch that turns oldText into newText.
func CompareLines(account *budget.Account, oldText, newText *Text) ([]Hunk, error) {
	hunks, _, err := CompareHistogram(account, oldText, newText)
	if err != nil {
		return nil, err
	}
	return MinimizeHunks(account, oldText, newText, hunks)
}
