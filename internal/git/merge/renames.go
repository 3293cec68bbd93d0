package merge

import (
	"cmp"
	"strings"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

const (
	// Within renameMarginPercent of Git's threshold, two files are neither certainly similar nor certainly different.
	renameMarginPercent = 5
	minRenamePercent    = diff.RenamePercent - renameMarginPercent
	// maxRenameBytes bounds the memory of a rename check, and maxRenameWorkBytes its comparisons.
	maxRenameBytes     = 16 << 20
	maxRenameWorkBytes = 256 << 20
	// changeBytes is the memory of a diff.Change without its path, and pairWorkBytes the work of comparing two sizes.
	changeBytes   = 256
	pairWorkBytes = 64
)

// renameCheck holds the deleted files whose renaming would make Git move a change or report a conflict.
// Any other rename gives the result of a deletion and an addition.
type renameCheck struct {
	// editedSources has, for each side, the files that it deleted and that the other side changed.
	editedSources [3][]diff.Change
	deletedByBoth []diff.Change
	// inExtendedDirectories has, for each side, the files of the directories that it removed and to which the other side added.
	inExtendedDirectories [3][]diff.Change

	// targets has the three versions of each renamed file of editedSources, under its new path. A second
	// pass over the trees merges them.
	targets       map[string][3]diff.Node
	isAboveTarget map[string]bool

	signatures             map[object.ID]diff.Signature
	memoryBytes, workBytes int
}

// chargeRenameCheck fails once the check exceeds its limits.
func (m *treeMerge) chargeRenameCheck(memoryBytes, workBytes int) error {
	m.renames.memoryBytes += memoryBytes
	m.renames.workBytes += workBytes
	if m.renames.memoryBytes > maxRenameBytes || m.renames.workBytes > maxRenameWorkBytes {
		return NewLimitRefusal("too many files were deleted and added to rule out a conflicting rename")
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

func (m *treeMerge) addEditedSource(path string, nodes [3]diff.Node) error {
	side := ours
	if nodes[ours].Exists() {
		side = theirs
	}
	edit := diff.Change{Path: path, Old: nodes[base], New: cmp.Or(nodes[ours], nodes[theirs])}
	m.renames.editedSources[side] = append(m.renames.editedSources[side], edit)
	return m.chargeRenameCheck(changeBytes+len(path), 0)
}

// followRename records to which path side has renamed the file of edit. Unless Git certainly finds that rename, it adds a conflict.
func (m *treeMerge) followRename(side int, edit diff.Change, deleted, added []diff.Change) error {
	target, isUnique, err := m.findRenameTarget(edit, deleted, added)
	isCertain := false
	if isUnique && err == nil {
		isCertain, err = m.isCertainlySimilar(edit.Old, target.New)
	}
	if !isCertain {
		m.addConflict(edit.Path, "changed on one side, and deleted or ambiguously renamed on the other")
		return err
	}
	if m.renames.targets == nil {
		m.renames.targets, m.renames.isAboveTarget = map[string][3]diff.Node{}, map[string]bool{}
	}
	nodes := [3]diff.Node{edit.Old, edit.New, edit.New}
	nodes[side] = target.New
	m.renames.targets[target.Path] = nodes
	for end := strings.LastIndexByte(target.Path, '/'); end > 0; end = strings.LastIndexByte(target.Path[:end], '/') {
		m.renames.isAboveTarget[target.Path[:end]] = true
	}
	return m.chargeRenameCheck(changeBytes*(1+strings.Count(target.Path, "/")), 0)
}

// checkRenames follows the renames of m.renames.editedSources, and adds a conflict for each other file
// of m.renames that Git may consider renamed.
func (m *treeMerge) checkRenames(roots [3]object.ID) error {
	// targets has the new path of each of deletedByBoth on one side, or "".
	var targets [3][]string
	for _, side := range [...]int{ours, theirs} {
		if len(m.renames.deletedByBoth)+len(m.renames.inExtendedDirectories[side])+len(m.renames.editedSources[side]) == 0 {
			continue
		}
		var deleted, added []diff.Change
		if err := m.collectChanges(&deleted, &added).CompareTrees("", roots[base], roots[side]); err != nil {
			return err
		}
		for _, edit := range m.renames.editedSources[side] {
			if err := m.followRename(side, edit, deleted, added); err != nil || m.hasEnoughConflicts() {
				return err
			}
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
			target, isUnique, err := m.findRenameTarget(source, deleted, added)
			if err != nil {
				return err
			}
			targets[side] = append(targets[side], target.Path)
			if !isUnique || target.Path != targets[ours][index] {
				m.addConflict(source.Path, "renamed on one side, and deleted or renamed on the other")
			}
		}
	}
	return nil
}

// findRenameTarget returns the only file to which source may have been renamed, or the zero value. isUnique is
// false if there are several, or if another deleted file competes for it.
func (m *treeMerge) findRenameTarget(source diff.Change, deleted, added []diff.Change) (target diff.Change, isUnique bool, err error) {
	targets, err := m.findSimilarFiles(source, added)
	if len(targets) != 1 {
		return target, len(targets) == 0, err
	}
	sources, err := m.findSimilarFiles(targets[0], deleted)
	return targets[0], len(sources) == 1, err
}

// findSimilarFiles returns up to two of candidates that Git may pair with file. It compares old versions, or else new ones.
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

// isCertainlySimilar reports whether every version of Git pairs two files. It pairs no empty ones in a merge.
func (m *treeMerge) isCertainlySimilar(first, second diff.Node) (bool, error) {
	if !first.IsRegular() || !second.IsRegular() {
		return false, nil
	}
	if first.ID == second.ID {
		size, err := m.getSize(first.ID)
		return size > 0, err
	}
	// mayBeSimilar has computed the signatures, unless a file is too large.
	return m.renames.signatures[first.ID].MeasureMinSimilarity(m.renames.signatures[second.ID]) >= diff.RenamePercent+renameMarginPercent, nil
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
