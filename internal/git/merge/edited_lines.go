package merge

import "slices"

// minEditPercent of the trigrams of a line must remain for it to count as edited and not as replaced.
const minEditPercent = 50

// hasEditedLine reports whether a line of addedLines is an edit of one of removedLines. Each of addedLines is
// the edit of one line, so it is false if as many of neighborLines are at least as similar to them.
func hasEditedLine(addedLines, removedLines, neighborLines []string) bool {
	trigrams := map[[3]byte]bool{}
	for _, line := range addedLines {
		for start := range len(line) - 2 {
			trigrams[[3]byte([]byte(line[start:start+3]))] = true
		}
	}
	measurePercent := func(line string) int {
		retainedCount := 0
		for start := range len(line) - 2 {
			if trigrams[[3]byte([]byte(line[start:start+3]))] {
				retainedCount++
			}
		}
		return 100 * retainedCount / max(len(line)-2, 1)
	}
	maxPercent := 0
	for _, line := range removedLines {
		maxPercent = max(maxPercent, measurePercent(line))
	}
	closerLines := slices.DeleteFunc(slices.Clone(neighborLines), func(line string) bool { return measurePercent(line) < maxPercent })
	return maxPercent >= minEditPercent && len(closerLines) < len(addedLines)
}
