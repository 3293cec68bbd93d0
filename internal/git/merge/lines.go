package merge

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/budget"
)

const (
	conflictNotText   = "a binary or very large file changed on both sides"
	conflictLines     = "the same or adjacent lines changed on both sides"
	conflictAmbiguous = "changed on both sides among repeated or moved lines"
)

// mergeBlobs merges three different versions of a regular file. It returns a blob or the reason for a conflict.
func (m *treeMerge) mergeBlobs(path string, nodes [3]diff.Node) (id object.ID, conflict string, err error) {
	hasDriver, err := m.mayHaveMergeAttribute(path)
	if hasDriver || err != nil {
		return id, "changed on both sides, and .gitattributes sets how it is merged", err
	}
	var contents [3][]byte
	for version, node := range nodes {
		content, isRead, err := m.readSmallObject(node.ID)
		if !isRead || !diff.IsComparable(content) {
			return id, conflictNotText, err
		}
		contents[version] = content
	}
	merged, conflict, err := mergeTexts(m.store.GetAccount(), contents)
	if conflict != "" || err != nil {
		return id, conflict, err
	}
	id, err = m.addObject(object.TypeBlob, merged)
	return id, "", err
}

// mergeTexts accepts a result only if it is the same with the histogram algorithm, which `git merge`
// uses, and with Myers' algorithm, which libgit2 and `git merge-file` use.
func mergeTexts(account *budget.Account, contents [3][]byte) (merged []byte, conflict string, err error) {
	chargedBytes, err := diff.ChargeTexts(account, contents[:]...)
	if err != nil {
		return nil, "", err
	}
	defer account.Uncharge(chargedBytes)
	texts := diff.SplitTexts(contents[:]...)
	ourHunks, oursMatchesGit, oursErr := diff.CompareHistogram(account, texts[base], texts[ours])
	theirHunks, theirsMatchesGit, theirsErr := diff.CompareHistogram(account, texts[base], texts[theirs])
	if !oursMatchesGit || !theirsMatchesGit {
		return nil, conflictAmbiguous, cmp.Or(oursErr, theirsErr)
	}
	merged, isClean := combineHunks(texts, ourHunks, theirHunks)
	if !isClean {
		return nil, conflictLines, nil
	}
	ourMinimal, oursErr := diff.MinimizeHunks(account, texts[base], texts[ours], ourHunks)
	theirMinimal, theirsErr := diff.MinimizeHunks(account, texts[base], texts[theirs], theirHunks)
	err = cmp.Or(oursErr, theirsErr)
	if err != nil || slices.Equal(ourMinimal, ourHunks) && slices.Equal(theirMinimal, theirHunks) {
		return merged, "", err
	}
	if second, isClean := combineHunks(texts, ourMinimal, theirMinimal); !isClean || !bytes.Equal(second, merged) {
		return nil, conflictAmbiguous, nil
	}
	return merged, "", nil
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
// conflict unless they give the same lines.
func combineHunks(texts []*diff.Text, ourHunks, theirHunks []diff.Hunk) (merged []byte, isClean bool) {
	ourCursor, theirCursor := hunkCursor{hunks: ourHunks}, hunkCursor{hunks: theirHunks}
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
		case len(theirCursor.hunks) == len(theirPrevious.hunks) || bytes.Equal(ourLines, theirLines):
			merged = append(merged, ourLines...)
		default:
			return nil, false
		}
	}
	return append(merged, texts[base].GetLines(end, texts[base].Len())...), true
}
