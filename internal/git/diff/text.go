// Package diff compares trees and the lines of files, and estimates the similarity of files.
package diff

import (
	"bytes"

	"gitfleet/internal/support/budget"
)

const (
	// MaxTextBytes and MaxLineCount bound a file whose lines are compared, and so the memory of a comparison.
	MaxTextBytes = 4 << 20
	MaxLineCount = 150_000
	// BinaryProbeBytes is how much of a file Git searches for a NUL byte to call it binary.
	BinaryProbeBytes = 8000
	// lineBytes is the memory of one line in a comparison, without its content.
	lineBytes = 96
)

// IsBinary reports whether Git treats a file that starts with content as binary.
func IsBinary(content []byte) bool {
	return bytes.IndexByte(content[:min(len(content), BinaryProbeBytes)], 0) >= 0
}

// IsComparable reports whether SplitTexts accepts content.
func IsComparable(content []byte) bool {
	return len(content) <= MaxTextBytes && !IsBinary(content) && bytes.Count(content, []byte("\n")) <= MaxLineCount
}

// Text is a file as a sequence of lines. A line includes its line feed.
type Text struct {
	content []byte
	// offsets has the start of each line, followed by len(content).
	offsets []int32
	// symbols has one number per line. Equal lines of the texts of one SplitTexts call have equal numbers.
	symbols []int32
}

// SplitTexts prepares files for comparison with each other. IsComparable must hold for each.
func SplitTexts(contents ...[]byte) []*Text {
	symbols := map[string]int32{}
	texts := make([]*Text, len(contents))
	for index, content := range contents {
		lineCount := bytes.Count(content, []byte("\n")) + 1
		text := &Text{content: content, offsets: make([]int32, 1, lineCount+1), symbols: make([]int32, 0, lineCount)}
		for line := range bytes.Lines(content) {
			symbol, isKnown := symbols[string(line)]
			if !isKnown {
				symbol = int32(len(symbols))
				symbols[string(line)] = symbol
			}
			text.offsets = append(text.offsets, text.offsets[len(text.symbols)]+int32(len(line)))
			text.symbols = append(text.symbols, symbol)
		}
		texts[index] = text
	}
	return texts
}

// ChargeTexts charges account for splitting and comparing contents. The caller uncharges chargedBytes afterwards.
func ChargeTexts(account *budget.Account, contents ...[]byte) (chargedBytes int64, err error) {
	for _, content := range contents {
		chargedBytes += int64(len(content) + lineBytes*bytes.Count(content, []byte("\n")))
	}
	if err := account.Spend(chargedBytes / 4); err != nil {
		return 0, err
	}
	return chargedBytes, account.Charge(chargedBytes)
}

// Len returns the number of lines.
func (t *Text) Len() int { return len(t.symbols) }

// GetLines returns the lines from start up to end.
func (t *Text) GetLines(start, end int) []byte { return t.content[t.offsets[start]:t.offsets[end]] }
