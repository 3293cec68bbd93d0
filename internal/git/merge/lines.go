package merge

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

const (
	conflictNotText   = "a binary or very large file changed on both sides"
	conflictLines     = "the same or adjacent lines changed on both sides"
	conflictAmbiguous = "changed on both sides among repeated or moved lines"
)

// mergeBlobs merges three different versions of a regular file. It returns a blob or the reason for a conflict.
func (m *treeMerge) mergeBlobs(path string, nodes [3]diff.Node) (id object.ID, conflict string, err error) {
	hasDriver, err := m.mayHaveMergeAttribute(path)
	if hasDriver && !m.prefersOurs || err != nil {
		return id, "changed on both sides, and .gitattributes sets how it is merged", err
	}
	var contents [3][]byte
	for version, node := range nodes {
		content, isRead, err := m.readSmallObject(node.ID)
		if !isRead || !diff.IsComparable(content) {
			if !m.prefersOurs || err != nil {
				return id, conflictNotText, err
			}
			id, err = m.selectLargeBlob(nodes)
			return id, "", err
		}
		contents[version] = content
	}
	merged, conflict, err := m.mergeTexts(contents)
	if conflict != "" && m.prefersOurs { // The comparison exceeded its limit, so Git may take their change.
		return nodes[theirs].ID, "", err
	}
	if conflict != "" || err != nil {
		return id, conflict, err
	}
	id, err = m.addObject(object.TypeBlob, merged)
	return id, "", err
}

// mergeTexts accepts a result only if it is the same with the histogram algorithm, which `git merge`
// uses, and with Myers' algorithm, which libgit2 and `git merge-file` use.
func (m *treeMerge) mergeTexts(contents [3][]byte) (merged []byte, conflict string, err error) {
	account := m.store.GetAccount()
	chargedBytes, err := diff.ChargeTexts(account, contents[:]...)
	if err != nil {
		return nil, "", err
	}
	defer account.Uncharge(chargedBytes)
	texts := diff.SplitTexts(contents[:]...)
	ourHunks, oursMatchesGit, oursErr := m.compareTexts(texts[base], texts[ours])
	theirHunks, theirsMatchesGit, theirsErr := m.compareTexts(texts[base], texts[theirs])
	if !oursMatchesGit || !theirsMatchesGit {
		return nil, conflictAmbiguous, cmp.Or(oursErr, theirsErr)
	}
	merged, isClean := m.combineHunks(texts, ourHunks, theirHunks)
	if !isClean {
		return nil, conflictLines, nil
	}
	if m.prefersOurs {
		return merged, "", nil
	}
	ourMinimal, oursErr := diff.MinimizeHunks(account, texts[base], texts[ours], ourHunks)
	theirMinimal, theirsErr := diff.MinimizeHunks(account, texts[base], texts[theirs], theirHunks)
	err = cmp.Or(oursErr, theirsErr)
	if err != nil || slices.Equal(ourMinimal, ourHunks) && slices.Equal(theirMinimal, theirHunks) {
		return merged, "", err
	}
	if second, isClean := m.combineHunks(texts, ourMinimal, theirMinimal); !isClean || !bytes.Equal(second, merged) {
		return nil, conflictAmbiguous, nil
	}
	return merged, "", nil
}

// compareTexts is diff.CompareHistogram. Where that finds no anchor, Git uses Myers' algorithm, which a trial merge approximates.
func (m *treeMerge) compareTexts(oldText, newText *diff.Text) (hunks []diff.Hunk, isUsable bool, err error) {
	hunks, isUsable, err = diff.CompareHistogram(m.store.GetAccount(), oldText, newText)
	if isUsable || !m.prefersOurs || err != nil {
		return hunks, isUsable, err
	}
	m.hasMyersHunks = true
	minimalHunks, err := diff.MinimizeHunksWithSharedLimit(m.store.GetAccount(), oldText, newText, hunks, &m.myersStepCount)
	return minimalHunks, err == nil && !slices.Equal(minimalHunks, hunks), err
}

// hunkCursor reads the hunks of one side.
type hunkCursor struct {
	hunks []diff.Hunk
	// shift converts the number of a base line after the consumed hunks to its number in the side's text.
	shift int
}

// consumeHunk consumes the next hunk if it starts at or before the base line *end, which it then advances.
func (c *hunkCursor) consumeHunk(end *int) bool {
	if len(c.hunks) == 0 || c.hunks[0].OldStart > *end {
		return false
	}
	hunk := c.hunks[0]
	c.hunks, c.shift, *end = c.hunks[1:], hunk.NewEnd-hunk.OldEnd, max(*end, hunk.OldEnd)
	return true
}

// combineHunks applies the hunks of both sides to the base. As in Git, hunks that overlap or touch
// conflict unless they give the same lines, or m.prefersOurs or m.acceptsAppliedHunks selects ours.
func (m *treeMerge) combineHunks(texts []*diff.Text, ourHunks, theirHunks []diff.Hunk) (merged []byte, isClean bool) {
	ourCursor, theirCursor := hunkCursor{hunks: ourHunks}, hunkCursor{hunks: theirHunks}
	resolvesConflicts := m.prefersOurs && !m.isCondensed && (!m.isLargeText || !m.hasMyersHunks)
	end := 0
	for len(ourCursor.hunks)+len(theirCursor.hunks) > 0 {
		start := texts[base].Len()
		for _, hunks := range [...][]diff.Hunk{ourCursor.hunks, theirCursor.hunks} {
			if len(hunks) > 0 {
				start = min(start, hunks[0].OldStart)
			}
		}
		merged = append(merged, texts[base].GetLines(end, start)...)
		ourPrevious, theirPrevious := ourCursor, theirCursor
		end = start
		for ourCursor.consumeHunk(&end) || theirCursor.consumeHunk(&end) {
		}
		ourLines := texts[ours].GetLines(start+ourPrevious.shift, end+ourCursor.shift)
		theirLines := texts[theirs].GetLines(start+theirPrevious.shift, end+theirCursor.shift)
		switch {
		case len(ourCursor.hunks) == len(ourPrevious.hunks):
			merged = append(merged, theirLines...)
		case resolvesConflicts || len(theirCursor.hunks) == len(theirPrevious.hunks) || bytes.Equal(ourLines, theirLines):
			merged = append(merged, ourLines...)
		case m.acceptsAppliedHunks && len(theirCursor.hunks)+1 == len(theirPrevious.hunks) && hasAppliedHunk(texts, theirPrevious.hunks[0], ourLines, theirLines):
			merged = append(merged, ourLines...)
		default:
			return nil, false
		}
	}
	return append(merged, texts[base].GetLines(end, texts[base].Len())...), true
}

// hasAppliedHunk reports whether ourLines have hunk, which is their only change in a conflicting region. They must have its
// new lines and none of its old ones. If it has no new lines, they must not outnumber theirLines, or an old one may only be edited.
// A deleted neighbor can cancel such a line in that count, so no line may resemble an old one either.
func hasAppliedHunk(texts []*diff.Text, hunk diff.Hunk, ourLines, theirLines []byte) bool {
	newLines := texts[theirs].GetLines(hunk.NewStart, hunk.NewEnd)
	if !bytes.HasPrefix(ourLines, newLines) && !bytes.Contains(ourLines, append([]byte("\n"), newLines...)) {
		return false
	}
	excessCounts, totalExcess := map[string]int{}, 0
	countLines := func(content []byte, sign int) {
		for line := range bytes.Lines(content) {
			excessCounts[string(bytes.TrimSpace(line))] += sign
			totalExcess += sign
		}
	}
	countLines(ourLines, 1)
	countLines(theirLines, -1)
	var addedLines, removedLines, neighborLines []string
	for line := range bytes.Lines(texts[base].GetLines(hunk.OldStart, hunk.OldEnd)) {
		text := string(bytes.TrimSpace(line))
		if excessCounts[text] > 0 {
			return false
		}
		removedLines = append(removedLines, text)
	}
	for text, count := range excessCounts {
		addedLines = append(addedLines, slices.Repeat([]string{text}, max(count, 0))...)
		neighborLines = append(neighborLines, slices.Repeat([]string{text}, max(-count, 0))...)
	}
	return len(newLines) > 0 || totalExcess <= 0 && !hasEditedLine(addedLines, removedLines, neighborLines)
}
