package merge

import (
	"bytes"
	"cmp"
	"hash/maphash"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// These comparisons of lines stand in for a trial merge that was refused. Paths and context do not count.

// maxCountedEntries bounds both the lines and the paths that retainsChangedLines keeps in memory.
const maxCountedEntries = 1 << 16

// visitChangedFiles visits both versions of the files that differ between two commits and whose path
// passes isSelected, which may be nil. The id of a submodule or large file is its content.
func (w *Workspace) visitChangedFiles(oldCommit, newCommit odb.Location, isSelected func(path string) bool, visit func(oldContent, newContent []byte) error) error {
	reader := NewWorkspace(w.ctx, w.store)
	defer reader.Release()
	readContent := func(node diff.Node) ([]byte, error) {
		if node.Mode != object.ModeSubmodule {
			if content, isRead, err := reader.readSmallObject(node.ID); isRead || err != nil {
				return content, err
			}
		}
		return node.ID.Bytes(), nil
	}
	comparison := diff.TreeComparison{OpenTree: reader.openTree, Visit: func(change diff.Change) error {
		if isSelected != nil && !isSelected(change.Path) {
			return nil
		}
		oldContent, oldErr := readContent(change.Old)
		newContent, newErr := readContent(change.New)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return err
		}
		return visit(oldContent, newContent)
	}}
	return comparison.CompareTrees("", w.getTreeID(oldCommit), w.getTreeID(newCommit))
}

func sumLineHashes(content []byte) (sum uint64) {
	for line := range bytes.Lines(content) {
		sum += maphash.Bytes(commitSeed, line)
	}
	return sum
}

// hashChangedLines returns the sum of the hashes of the lines that commit adds to parent, minus that of the
// lines that it removes. If those are the same lines, it returns the sum for the lines that it moves.
func (w *Workspace) hashChangedLines(parent, commit odb.Location) (sum uint64, err error) {
	err = w.visitChangedFiles(parent, commit, nil, func(oldContent, newContent []byte) error {
		sum += sumLineHashes(newContent) - sumLineHashes(oldContent)
		return nil
	})
	if sum != 0 || err != nil {
		return sum, err
	}
	account := w.store.GetAccount()
	err = w.visitChangedFiles(parent, commit, nil, func(oldContent, newContent []byte) error {
		if !diff.IsComparable(oldContent) || !diff.IsComparable(newContent) {
			return nil
		}
		chargedBytes, err := diff.ChargeTexts(account, oldContent, newContent)
		if err != nil {
			return err
		}
		defer account.Uncharge(chargedBytes)
		texts := diff.SplitTexts(oldContent, newContent)
		hunks, err := diff.CompareLines(account, texts[0], texts[1])
		for _, hunk := range hunks {
			sum += sumLineHashes(texts[1].GetLines(hunk.NewStart, hunk.NewEnd))
		}
		return err
	})
	return sum, err
}

// retainsChangedLines reports whether later has every line that commit adds to parent, and none that it
// removes, by their numbers in the files that commit changes. It is false if those numbers cannot show that.
func (w *Workspace) retainsChangedLines(parent, commit, later odb.Location) (bool, error) {
	// Each element is the growth of a line's number in commit, and after it.
	growths, pathHashes := map[uint64]*[2]int{}, map[uint64]bool{}
	hasRemovedFile := false
	for stage, commits := range [...][2]odb.Location{{parent, commit}, {commit, later}} {
		isSelected := func(path string) bool {
			hash := maphash.String(commitSeed, path)
			if stage == 0 && len(pathHashes) < maxCountedEntries {
				pathHashes[hash] = true
			}
			return pathHashes[hash]
		}
		countLines := func(content []byte, sign int) {
			for line := range bytes.Lines(content) {
				hash := maphash.Bytes(commitSeed, line)
				if stage == 0 && growths[hash] == nil && len(growths) < maxCountedEntries {
					growths[hash] = new([2]int)
				}
				if growth := growths[hash]; growth != nil {
					growth[stage] += sign
				}
			}
		}
		err := w.visitChangedFiles(commits[0], commits[1], isSelected, func(oldContent, newContent []byte) error {
			hasRemovedFile = hasRemovedFile || stage == 1 && len(newContent) == 0 // Its lines may have another path.
			countLines(oldContent, -1)
			countLines(newContent, 1)
			return nil
		})
		if err != nil || hasRemovedFile || max(len(growths), len(pathHashes)) == maxCountedEntries {
			return false, err
		}
	}
	hasChangedLine := false
	for _, growth := range growths {
		if growth[0]*growth[1] < 0 {
			return false, nil
		}
		hasChangedLine = hasChangedLine || growth[0] != 0
	}
	return hasChangedLine, nil
}
