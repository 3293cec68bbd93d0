package merge

import (
	"cmp"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

const (
	// minRenamePercent leaves a margin below Git's threshold, since its versions score a last line differently.
	minRenamePercent = diff.RenamePercent - 5
	// maxRenameBytes bounds the memory of a rename check, and maxRenameWorkBytes its comparisons.
	maxRenameBytes     = 16 << 20
	maxRenameWorkBytes = 256 << 20
	// changeBytes is the memory of a diff.Change without its path, and pairWorkBytes the work of comparing two sizes.
	changeBytes   = 256
	pairWorkBytes = 64
)

// renameCheck holds the files of a merge that is clean by path, and whose renaming would make Git
// report a conflict or move a file. Any other rename either leaves the result as it is, or has a
// source that the other side changed, which is already a conflict.
type renameCheck struct {
	deletedByBoth []diff.Change
	// inExtendedDirectories has, for each side, the files of the directories that it removed and to which the other side added.
	inExtendedDirectories [3][]diff.Change

	signatures             map[object.ID]diff.Signature
	memoryBytes, workBytes int
}

// chargeRenameCheck fails once the check exceeds its limits.
func (m *treeMerge) chargeRenameCheck(memoryBytes, workBytes int) error {
	m.renames.memoryBytes += memoryBytes
	m.renames.workBytes += workBytes
	if m.renames.memoryBytes > maxRenameBytes || m.renames.workBytes > maxRenameWorkBytes {
		return newRefusal("limit exceeded: too many files were deleted and added to rule out a conflicting rename")
	}
	return cmp.Or(m.store.GetAccount().Charge(int64(memoryBytes)), m.store.GetAccount().Spend(int64(workBytes)))
}

// collectChanges appends the files that only oldNode has to deleted, and those that only newNode has to added, unless that is nil.
func (m *treeMerge) collectChanges(deleted, added *[]diff.Change) *diff.TreeComparison {
	return &diff.TreeComparison{OpenTree: m.openTree, Visit: func(change diff.Change) error {
		switch {
		case !change.New.Exists():
			*deleted = append(*deleted, change)
		case !change.Old.Exists() && added != nil:
			*added = append(*added, change)
		default:
			return nil
		}
		return m.chargeRenameCheck(changeBytes+len(change.Path), 0)
	}}
}

func (m *treeMerge) collectDeletions(deleted *[]diff.Change, path string, oldNode, newNode diff.Node) error {
	if !oldNode.Exists() {
		return nil
	}
	return m.collectChanges(deleted, nil).CompareNodes(path, oldNode, newNode)
}

// checkRenames adds a conflict for each file of m.renames that Git may consider renamed.
func (m *treeMerge) checkRenames(roots [3]object.ID) error {
	// targets has the new path of each of deletedByBoth on one side, or "".
	var targets [3][]string
	for _, side := range [...]int{ours, theirs} {
		if len(m.renames.deletedByBoth)+len(m.renames.inExtendedDirectories[side]) == 0 {
			continue
		}
		var deleted, added []diff.Change
		if err := m.collectChanges(&deleted, &added).CompareTrees("", roots[base], roots[side]); err != nil {
			return err
		}
		for _, source := range m.renames.inExtendedDirectories[side] {
			similar, err := m.findSimilarFiles(source, added)
			if err != nil {
				return err
			}
			if len(similar) > 0 {
				m.addConflict(source.Path, "its directory was renamed on one side and got a new file on the other")
			}
		}
		for index, source := range m.renames.deletedByBoth {
			target, isCertain, err := m.findRenameTarget(source, deleted, added)
			if err != nil {
				return err
			}
			targets[side] = append(targets[side], target)
			if !isCertain || target != targets[ours][index] {
				m.addConflict(source.Path, "renamed on one side, and deleted or renamed on the other")
			}
		}
	}
	return nil
}

// findRenameTarget returns the only path to which source may have been renamed, or "". isCertain is
// false if there are several, or if another deleted file competes for it.
func (m *treeMerge) findRenameTarget(source diff.Change, deleted, added []diff.Change) (target string, isCertain bool, err error) {
	targets, err := m.findSimilarFiles(source, added)
	if len(targets) != 1 {
		return "", len(targets) == 0, err
	}
	sources, err := m.findSimilarFiles(targets[0], deleted)
	return targets[0].Path, len(sources) == 1, err
}

// findSimilarFiles returns up to two of candidates that Git may pair with file. All are additions or deletions.
func (m *treeMerge) findSimilarFiles(file diff.Change, candidates []diff.Change) (similar []diff.Change, err error) {
	for index := 0; index < len(candidates) && len(similar) < 2; index++ {
		isSimilar, err := m.mayBeSimilar(cmp.Or(file.Old, file.New), cmp.Or(candidates[index].Old, candidates[index].New))
		if err := cmp.Or(err, m.chargeRenameCheck(0, pairWorkBytes)); err != nil {
			return nil, err
		}
		if isSimilar {
			similar = append(similar, candidates[index])
		}
	}
	return similar, nil
}

func (m *treeMerge) mayBeSimilar(first, second diff.Node) (bool, error) {
	if first.ID == second.ID || !first.IsRegular() || !second.IsRegular() {
		return first.ID == second.ID, nil
	}
	firstSize, firstErr := m.getSize(first.ID)
	secondSize, secondErr := m.getSize(second.ID)
	largerSize := max(firstSize, secondSize)
	if err := cmp.Or(firstErr, secondErr); err != nil || 100*min(firstSize, secondSize) < minRenamePercent*largerSize {
		return false, err
	}
	if largerSize > diff.MaxTextBytes {
		return true, nil
	}
	firstSignature, firstErr := m.getSignature(first.ID)
	secondSignature, secondErr := m.getSignature(second.ID)
	err := cmp.Or(firstErr, secondErr, m.chargeRenameCheck(0, (firstSignature.GetSize()+secondSignature.GetSize())/8))
	return firstSignature.MeasureSimilarity(secondSignature) >= minRenamePercent, err
}

func (m *treeMerge) getSignature(id object.ID) (diff.Signature, error) {
	if signature, found := m.renames.signatures[id]; found {
		return signature, nil
	}
	if m.renames.signatures == nil {
		m.renames.signatures = map[object.ID]diff.Signature{}
	}
	content, err := m.readObject(id)
	signature := diff.ComputeSignature(content)
	m.renames.signatures[id] = signature
	return signature, cmp.Or(err, m.chargeRenameCheck(changeBytes+signature.GetSize(), len(content)))
}
