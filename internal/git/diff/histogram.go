package diff

import (
	"slices"

	"gitfleet/internal/support/budget"
)

const (
	// maxOccurrences is the frequency above which Git does not use a line as an anchor.
	maxOccurrences = 64
	// maxSteps bounds the lines that one alignment visits. Both algorithms are quadratic in the worst case.
	maxSteps = 1 << 27
)

// histogram aligns two texts by splitting them at the longest common run that contains the rarest line.
type histogram struct {
	oldSide, newSide *side
	// For the old lines of the current region, counts and firstLines are indexed by symbol, and
	// nextLines leads from a line to the next equal one, or to -1.
	counts, firstLines, nextLines []int32
	stepCount                     int
}

// CompareHistogram returns the hunks of the histogram algorithm, with which Git merges. matchesGit is
// false if some region has only frequent common lines, or costs too much. That region is then one hunk.
func CompareHistogram(account *budget.Account, oldText, newText *Text) (hunks []Hunk, matchesGit bool, err error) {
	symbolCount := countSymbols(oldText, newText)
	h := histogram{
		oldSide: newSide(oldText), newSide: newSide(newText),
		counts: make([]int32, symbolCount), firstLines: make([]int32, symbolCount), nextLines: make([]int32, oldText.Len()),
	}
	matchesGit = true
	for regions := []Hunk{{0, oldText.Len(), 0, newText.Len()}}; len(regions) > 0; {
		region := regions[len(regions)-1]
		regions = regions[:len(regions)-1]
		previousStepCount := h.stepCount
		anchor, hasCommonLine := h.findAnchor(region)
		if err := account.Spend(int64(h.stepCount - previousStepCount)); err != nil {
			return nil, false, err
		}
		if anchor.OldEnd > anchor.OldStart {
			regions = append(regions,
				Hunk{anchor.OldEnd, region.OldEnd, anchor.NewEnd, region.NewEnd},
				Hunk{region.OldStart, anchor.OldStart, region.NewStart, anchor.NewStart})
			continue
		}
		matchesGit = matchesGit && !hasCommonLine
		h.oldSide.markChanged(region.OldStart, region.OldEnd)
		h.newSide.markChanged(region.NewStart, region.NewEnd)
	}
	return listHunks(h.oldSide, h.newSide), matchesGit, nil
}

func countSymbols(texts ...*Text) (symbolCount int32) {
	for _, text := range texts {
		if text.Len() > 0 {
			symbolCount = max(symbolCount, slices.Max(text.symbols)+1)
		}
	}
	return symbolCount
}

// findAnchor returns a run of lines that is equal on both sides of region. It is empty if there is no suitable one.
func (h *histogram) findAnchor(region Hunk) (anchor Hunk, hasCommonLine bool) {
	if region.OldStart == region.OldEnd || region.NewStart == region.NewEnd {
		return Hunk{}, false
	}
	if h.stepCount > maxSteps {
		return Hunk{}, true
	}
	h.indexRegion(region)
	anchorLength, anchorCount := 1, int32(maxOccurrences+1)
	for newLine := region.NewStart; newLine < region.NewEnd; {
		symbol, nextNewLine := h.newSide.symbols[newLine], newLine+1
		hasCommonLine = hasCommonLine || h.counts[symbol] > 0
		oldLine := int(h.firstLines[symbol])
		if h.counts[symbol] > anchorCount {
			oldLine = -1
		}
		for oldLine >= 0 {
			run, count := h.extendRun(region, oldLine, newLine)
			if length := run.OldEnd - run.OldStart; length > anchorLength || count < anchorCount {
				anchor, anchorLength, anchorCount = run, length, count
			}
			nextNewLine = max(nextNewLine, run.NewEnd)
			for oldLine >= 0 && oldLine < run.OldEnd {
				oldLine = int(h.nextLines[oldLine])
			}
		}
		newLine = nextNewLine
	}
	if anchorCount > maxOccurrences {
		return Hunk{}, hasCommonLine
	}
	return anchor, true
}

func (h *histogram) indexRegion(region Hunk) {
	oldSymbols := h.oldSide.symbols
	for _, symbols := range [...][]int32{oldSymbols[region.OldStart:region.OldEnd], h.newSide.symbols[region.NewStart:region.NewEnd]} {
		for _, symbol := range symbols {
			h.counts[symbol], h.firstLines[symbol] = 0, -1
		}
		h.stepCount += len(symbols)
	}
	for line := region.OldEnd - 1; line >= region.OldStart; line-- {
		symbol := oldSymbols[line]
		h.nextLines[line], h.firstLines[symbol] = h.firstLines[symbol], int32(line)
		h.counts[symbol]++
	}
}

// extendRun returns the longest common run of region through two equal lines, and the frequency of its rarest line.
func (h *histogram) extendRun(region Hunk, oldLine, newLine int) (run Hunk, minCount int32) {
	oldSymbols, newSymbols := h.oldSide.symbols, h.newSide.symbols
	run = Hunk{oldLine, oldLine + 1, newLine, newLine + 1}
	for run.OldStart > region.OldStart && run.NewStart > region.NewStart && oldSymbols[run.OldStart-1] == newSymbols[run.NewStart-1] {
		run.OldStart, run.NewStart = run.OldStart-1, run.NewStart-1
	}
	for run.OldEnd < region.OldEnd && run.NewEnd < region.NewEnd && oldSymbols[run.OldEnd] == newSymbols[run.NewEnd] {
		run.OldEnd, run.NewEnd = run.OldEnd+1, run.NewEnd+1
	}
	minCount = h.counts[oldSymbols[oldLine]]
	for _, symbol := range oldSymbols[run.OldStart:run.OldEnd] {
		minCount = min(minCount, h.counts[symbol])
	}
	h.stepCount += run.OldEnd - run.OldStart
	return run, minCount
}
