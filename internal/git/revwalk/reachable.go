package revwalk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

// The change table of a pack lists, for each of its commits, the trees and blobs in which the commit
// differs from its parents. The objects that any commit reaches are the union of the lists of its
// ancestors, so one traversal of a pack's trees serves every root.
//
// It is a sequence of uvarints. For each commit: its position, the number of objects, and the pack
// index and position of each object. It is valid in every store that starts with the same packs.
const (
	// A table is cheaper than the trees of at least minChangeTableCommits commits, unless their pack has
	// more than maxObjectsPerCommit objects for each of them.
	minChangeTableCommits = 256
	maxObjectsPerCommit   = 64
	// A table has at most maxChangesPerObject entries for each object of its pack and the older ones.
	// Only many unrelated commits of one large tree exceed that.
	maxChangesPerObject      = 8
	changeCost          Cost = 30
)

// ErrTooManyChanges reports a pack that has no change table.
var ErrTooManyChanges = errors.New("the commits of the pack repeat too many objects")

// WriteChangeTable writes the change table of a pack. It may fail with ErrTooManyChanges.
func (w *Walker) WriteChangeTable(output io.Writer, packIndex int) (err error) {
	remainingCount := 0
	for _, stored := range w.store.ListPacks()[:packIndex+1] {
		remainingCount += maxChangesPerObject * int(stored.Index.Len())
	}
	var changes Set
	var parents []odb.Location
	var encoded []byte
	collector := treeCollector{walker: w, objects: &changes}
	// Pack order is newest first, in which Git's delta chains are cheapest to read.
	for position := range w.store.ListPacks()[packIndex].Index.Len() {
		commit := odb.Location{Pack: packIndex, Position: position}
		if w.store.GetType(commit) != object.TypeCommit {
			continue
		}
		changes.Clear()
		if parents, err = w.AppendParents(parents[:0], commit); err != nil {
			return err
		}
		if err := collector.addCommitTree(commit, parents); err != nil {
			return err
		}
		if remainingCount -= changes.Len(); remainingCount < 0 {
			return ErrTooManyChanges
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], uint64(position)), uint64(changes.Len()))
		for changed := range changes.All() {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(changed.Pack)), uint64(changed.Position))
		}
		if _, err := output.Write(encoded); err != nil {
			return err
		}
	}
	return nil
}

// ChangeTableOpener returns the output of WriteChangeTable for a pack, or nil if the caller has to do without.
type ChangeTableOpener func(packIndex int) (io.ReadCloser, error)

// SelectReachable returns every object that is reachable from root, which may have any type. If root is
// a commit, it includes what furtherCommits reach.
func (w *Walker) SelectReachable(root odb.Location, openChangeTable ChangeTableOpener, furtherCommits ...odb.Location) (reachable Set, err error) {
	var tags Set
	if root, err = w.Peel(root, &tags); err != nil {
		return reachable, err
	}
	if w.store.GetType(root) != object.TypeCommit {
		selection := Selection{Objects: tags}
		err = w.SelectObject(&selection, root, protocol.Filter{})
		return selection.Objects, err
	}
	reachable, err = w.selectWholeHistory(append([]odb.Location{root}, furtherCommits...), protocol.Filter{}, openChangeTable)
	reachable.AddAll(&tags)
	return reachable, err
}

// selectWholeHistory returns what filter leaves of the objects that the commits tips reach.
func (w *Walker) selectWholeHistory(tips []odb.Location, filter protocol.Filter, openChangeTable ChangeTableOpener) (objects Set, err error) {
	ancestors, err := w.visitAncestors(tips, 0, func(odb.Location) bool { return true })
	commits := ancestors.convertToSet()
	if err != nil || filter.Kind == protocol.OmitTrees {
		return commits, err
	}
	collector := treeCollector{walker: w, filter: filter, objects: &objects}
	packIndex, err := collector.addLeadingPacks(&commits)
	// Links never lead to a newer pack, so in this order every tree in objects is complete.
	for ; packIndex < len(commits.packs) && err == nil; packIndex++ {
		err = collector.addChanges(&commits, packIndex, openChangeTable)
	}
	objects.AddAll(&commits)
	return objects, err
}

// addChanges collects the objects in which those of commits that are in one pack differ from their parents.
func (c *treeCollector) addChanges(commits *Set, packIndex int, openChangeTable ChangeTableOpener) (err error) {
	selected := slices.Collect(commits.IteratePack(packIndex))
	store := c.walker.store
	if openChangeTable != nil && len(selected) >= max(minChangeTableCommits, int(store.ListPacks()[packIndex].Index.Len())/maxObjectsPerCommit) {
		if isAdded, err := c.addChangeTable(commits, packIndex, openChangeTable); isAdded || err != nil {
			return err
		}
	}
	slices.SortFunc(selected, func(first, second odb.Location) int {
		return cmp.Compare(store.GetCommit(first).Generation, store.GetCommit(second).Generation)
	})
	var parents []odb.Location
	for _, commit := range selected {
		if parents, err = c.walker.AppendParents(parents[:0], commit); err != nil {
			return err
		}
		if err := c.addCommitTree(commit, parents); err != nil {
			return err
		}
	}
	return nil
}

// addChangeTable adds nothing and returns false unless it can read the whole table.
func (c *treeCollector) addChangeTable(commits *Set, packIndex int, openChangeTable ChangeTableOpener) (isAdded bool, err error) {
	if err := c.walker.Spend(changeCost * Cost(c.walker.store.ListPacks()[packIndex].Index.Len())); err != nil {
		return false, err
	}
	table, err := openChangeTable(packIndex)
	if table == nil || err != nil {
		return false, err
	}
	defer table.Close()
	changes, err := c.readChangeTable(bufio.NewReaderSize(table, 128<<10), commits, packIndex)
	if err != nil {
		slog.Warn("walking a pack without its change table", "error", err)
		return false, nil
	}
	c.objects.AddAll(new(changes.convertToSet()))
	return true, nil
}

func (c *treeCollector) readChangeTable(table *bufio.Reader, commits *Set, packIndex int) (changes denseSet, err error) {
	// A table is a sequence of pairs. Decoding them in the buffer avoids a call for each byte.
	readPair := func() (first, second uint64) {
		encoded, peekErr := table.Peek(2 * binary.MaxVarintLen32)
		first, firstLength := binary.Uvarint(encoded)
		second, secondLength := binary.Uvarint(encoded[max(firstLength, 0):])
		if min(firstLength, secondLength) <= 0 {
			err = cmp.Or(err, peekErr, errors.New("a number in the change table exceeds 32 bits"))
			return 0, 0
		}
		_, _ = table.Discard(firstLength + secondLength) // The bytes are buffered.
		return first, second
	}
	for err == nil {
		if _, err = table.Peek(1); errors.Is(err, io.EOF) {
			return changes, nil
		}
		commitPosition, count := readPair()
		isSelected := commits.Contains(odb.Location{Pack: packIndex, Position: uint32(commitPosition)})
		for ; count > 0 && err == nil; count-- {
			changedPack, changedPosition := readPair()
			changed := odb.Location{Pack: int(changedPack), Position: uint32(changedPosition)}
			if isSelected && (c.filter.Kind == protocol.NoFilter || !c.isOmitted(changed, c.walker.store.GetType(changed))) {
				changes.add(changed)
			}
		}
	}
	return changes, err
}
