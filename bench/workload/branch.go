package workload

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/git/object"
)

// Branch is a sequence of commits on top of a baseline, numbered from 1. Each changes one to
// five files. A Branch takes about 600 bytes plus 20 a commit, and regenerates content on
// demand. It is not safe for concurrent use.
type Branch struct {
	baseline *Baseline
	seed     uint64
	tree     workingTree
	commits  []hash
}

// NewBranch returns a branch at the tip of b.
func (b *Baseline) NewBranch(seed uint64) *Branch { return &Branch{baseline: b, seed: seed} }

// GetBaseline returns the baseline on which b starts.
func (b *Branch) GetBaseline() *Baseline { return b.baseline }

// CountCommits returns the number of commits after the baseline.
func (b *Branch) CountCommits() int { return len(b.commits) }

// GetTip returns the newest commit.
func (b *Branch) GetTip() object.ID { return b.getCommit(len(b.commits)).toID() }

// getCommit also accepts numbers from 0 downwards, which name the baseline's history.
func (b *Branch) getCommit(number int) hash {
	if number > 0 {
		return b.commits[number-1]
	}
	return b.baseline.commits[len(b.baseline.commits)-1+number]
}

// ListHistory returns up to limit commits of a clone that has commitCount commits of b, newest
// first. The history of a shallow clone ends at the baseline's tip.
func (b *Branch) ListHistory(commitCount, limit int, isShallow bool) []object.ID {
	inheritedCount := len(b.baseline.commits)
	if isShallow {
		inheritedCount = 1
	}
	ids := make([]object.ID, min(limit, commitCount+inheritedCount))
	for index := range ids {
		ids[index] = b.getCommit(commitCount - index).toID()
	}
	return ids
}

// Change is the content of one push.
type Change struct {
	Old, New object.ID
	// Pack is thin: files and trees are deltas on their previous versions.
	Pack []byte
	// Entries are the encoded entries of Pack, and IDs those of their objects.
	Entries [][]byte
	IDs     []object.ID

	tree    workingTree
	commits []hash
}

// PrepareChange generates the next commitCount commits without adding them to b.
func (b *Branch) PrepareChange(commitCount int) *Change {
	return b.prepareCommits(&Change{New: b.GetTip(), tree: b.tree}, len(b.commits)+1, commitCount)
}

// PrepareChangeOnto generates one commit on top of parent, or of the baseline if that is nil.
// Each number gives another commit. It is safe for concurrent use, and its result is not for AcceptChange.
func (b *Branch) PrepareChangeOnto(parent *Change, number int) *Change {
	return b.prepareCommits(cmp.Or(parent, &Change{New: b.baseline.GetTip()}), number, 1)
}

func (b *Branch) prepareCommits(parent *Change, firstNumber, commitCount int) *Change {
	const typicalEntryBytes, typicalEntryCount = 2048, 13
	change := &Change{Old: parent.New, tree: parent.tree, Entries: make([][]byte, 0, typicalEntryCount), IDs: make([]object.ID, 0, typicalEntryCount)}
	buffer := make([]byte, 0, typicalEntryBytes)
	addEntry := func(added *revision) {
		start := len(buffer)
		buffer = added.appendEntry(buffer)
		change.Entries, change.IDs = append(change.Entries, buffer[start:]), append(change.IDs, added.id.toID())
	}
	var tip hash
	copy(tip[:], parent.New.Bytes())
	for index := range commitCount {
		tip = b.applyCommit(&change.tree, firstNumber+index, tip, addEntry)
		change.commits = append(change.commits, tip)
	}
	// Git writes the commit first and each tree before its children.
	slices.Reverse(change.Entries)
	slices.Reverse(change.IDs)
	change.New, change.Pack = tip.toID(), encodePack(len(change.Entries), change.Entries...)
	return change
}

// AcceptChange adds a change that was prepared since the last call.
func (b *Branch) AcceptChange(change *Change) {
	b.tree, b.commits = change.tree, append(b.commits, change.commits...)
}

// ListObjects regenerates the objects that the commits in (first, last] added. It also returns the
// likely delta bases: the objects of commits first and first-1 that are not the baseline's.
func (b *Branch) ListObjects(first, last int) (added, previous ObjectSet) {
	added, previous = ObjectSet{}, ObjectSet{}
	tree := b.rebuildTree(max(first-1, 0), previous.addRevision)
	for number := max(first, 1); number <= last; number++ {
		set := added
		if number == first {
			set = previous
		}
		b.applyCommit(tree, number, b.getCommit(number-1), set.addRevision)
	}
	return added, previous
}

func (s ObjectSet) addRevision(added *revision) {
	s[added.id.toID()] = Object{added.Type, bytes.Clone(added.Content)}
}
