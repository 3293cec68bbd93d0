package merge

import (
	"cmp"
	"errors"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
)

// ErrPackTooLarge reports that the result of BuildPack would exceed maxBytes.
var ErrPackTooLarge = errors.New("the pack of the merged objects is too large")

// minDeflatedBytes is above the usual commit and tree delta, which are mostly ids. Compressing them saves little.
const minDeflatedBytes = 450

type packBuilder struct {
	*Workspace
	stored   *odb.Store
	maxBytes int
	data     []byte
	packed   map[object.ID]bool
	// selected, unless it is nil, receives the entries of the other packs, and data stays empty.
	selected *revwalk.Set
	// superseded, unless it is nil, receives the trees of which the pack has a later version.
	superseded map[object.ID]bool
}

// BuildPack returns a thin pack of the commits that the workspace has created and of the objects
// behind them that stored lacks, or nil if there is no such commit. The packs of stored are a prefix of those
// of the workspace, and contain the first parents of the commits.
func (w *Workspace) BuildPack(stored *odb.Store, maxBytes int) ([]byte, error) {
	if !w.HasCommits() {
		return nil, nil
	}
	b := w.newPackBuilder(stored, maxBytes)
	if err := b.addCreatedCommits(); err != nil {
		return nil, err
	}
	return b.encodePack(len(b.data), len(b.packed)), nil
}

func (w *Workspace) newPackBuilder(stored *odb.Store, maxBytes int) packBuilder {
	const usualBytes = 2 << 10
	return packBuilder{Workspace: w, stored: stored, maxBytes: maxBytes, data: make([]byte, pack.HeaderSize, usualBytes), packed: map[object.ID]bool{}}
}

// encodePack returns the pack of the first objectCount entries, which end at endOffset.
func (b *packBuilder) encodePack(endOffset, objectCount int) []byte {
	pack.AppendHeader(b.data[:0], uint32(objectCount))
	return slices.Clone(pack.AppendChecksum(b.data[:endOffset], b.format))
}

func (b *packBuilder) addCreatedCommits() error {
	if err := b.addMergedCommits(); err != nil {
		return err
	}
	for _, commit := range b.commits {
		if err := b.addEntry(object.TypeCommit, commit.id, b.created[commit.id], object.ID{}, nil); err != nil {
			return err
		}
		if err := b.addNode(diff.Node{Mode: object.ModeTree, ID: commit.tree}, commit.parentTree); err != nil {
			return err
		}
	}
	return nil
}

// addMergedCommits adds what b.stored lacks of the history of b.mergedSources. An agent that does not pull sends
// its landed commits again with each landing, and they are not stored again.
func (b *packBuilder) addMergedCommits() error {
	commits, _, err := b.splitHistory(b.mergedSources, func(commit odb.Location) (bool, error) {
		id := b.store.GetID(commit)
		_, hasSource := b.findUnstoredCopy(id)
		return !hasSource || b.stored.HasUnrestrictedCopy(id.Bytes()), nil
	})
	if err != nil {
		return err
	}
	for _, commit := range slices.Backward(commits) {
		parents, err := b.walker.AppendParents(make([]odb.Location, 0, 2), commit)
		if err != nil {
			return err
		}
		var parentTree object.ID
		if len(parents) > 0 {
			parentTree = b.getTreeID(parents[0])
		}
		if err := b.addObjectEntry(object.TypeCommit, b.store.GetID(commit), object.ID{}); err != nil {
			return err
		}
		if err := b.addNode(diff.Node{Mode: object.ModeTree, ID: b.getTreeID(commit)}, parentTree); err != nil {
			return err
		}
	}
	return nil
}

// SelectNeededObjects returns the trees and blobs that BuildPack would take from the packs that stored
// lacks. Each link of one leads to another, or into stored.
func (w *Workspace) SelectNeededObjects(stored *odb.Store) (selected revwalk.Set, err error) {
	b := packBuilder{Workspace: w, stored: stored, packed: map[object.ID]bool{}, selected: &selected}
	for _, commit := range w.commits {
		if err := b.addNode(diff.Node{Mode: object.ModeTree, ID: commit.tree}, commit.parentTree); err != nil {
			return selected, err
		}
	}
	return selected, nil
}

// addNode adds a tree or blob and what it contains, unless it is stored or packed. baseID is zero, or an
// object of the same type that is stored or packed.
func (b *packBuilder) addNode(node diff.Node, baseID object.ID) error {
	if node.ID == baseID || node.Mode == object.ModeSubmodule || b.packed[node.ID] {
		return nil
	}
	_, isCreated := b.created[node.ID]
	source, hasSource := b.findUnstoredCopy(node.ID)
	if !isCreated && !hasSource || b.stored.HasUnrestrictedCopy(node.ID.Bytes()) {
		return nil
	}
	if node.IsTree() {
		if err := b.addChildren(node.ID, baseID); err != nil {
			return err
		}
	}
	if b.selected != nil {
		b.packed[node.ID] = true
		if hasSource {
			b.selected.Add(source)
		}
		return nil
	}
	return b.addObjectEntry(node.Mode.GetType(), node.ID, baseID)
}

// addObjectEntry copies the entry of id if it can, and otherwise encodes its content.
func (b *packBuilder) addObjectEntry(objectType object.Type, id, baseID object.ID) error {
	source, hasSource := b.findUnstoredCopy(id)
	if hasSource && b.copied != nil {
		b.copied[id] = storedObject{b.store, source}
	}
	if hasSource && !b.hasInternalBase(source) {
		return b.copyEntry(id, source)
	}
	if b.superseded != nil {
		b.superseded[baseID] = true
	}
	content, isRead, err := b.readSmallObject(id)
	if !isRead {
		return cmp.Or(err, ErrPackTooLarge)
	}
	baseContent, _, err := b.readSmallObject(baseID)
	if err != nil {
		return err
	}
	return b.addEntry(objectType, id, content, baseID, baseContent)
}

// findUnstoredCopy looks id up in the packs that b.stored does not have.
func (b *packBuilder) findUnstoredCopy(id object.ID) (odb.Location, bool) {
	packs := b.store.ListPacks()
	for index := len(b.stored.ListPacks()); index < len(packs); index++ {
		if position, found := packs[index].Index.Find(id); found {
			return odb.Location{Pack: index, Position: position}, true
		}
	}
	return odb.Location{}, false
}

// hasInternalBase reports whether the entry at location is a delta against an object of its own pack.
func (b *packBuilder) hasInternalBase(location odb.Location) bool {
	entry := b.store.GetEntry(location)
	return entry.Kind.IsDelta() && !b.store.ListPacks()[location.Pack].Index.IsExternal(entry.Base)
}

func (b *packBuilder) addChildren(id, baseID object.ID) error {
	entries, err := b.openTree(id)
	if err != nil {
		return err
	}
	var baseCursor treeCursor
	baseCursor.TreeIterator, err = b.openTree(baseID)
	baseCursor.advance()
	for err == nil && entries.Next() {
		entry := &entries.Entry
		if !baseCursor.isDone && string(baseCursor.Entry.Raw) == string(entry.Raw) {
			b.format.SkipCommonEntries(&entries, &baseCursor.TreeIterator)
			baseCursor.advance()
			continue
		}
		for !baseCursor.isDone && baseCursor.Entry.Compare(entry) < 0 {
			baseCursor.advance()
		}
		var childBaseID object.ID
		if !baseCursor.isDone && baseCursor.Entry.Compare(entry) == 0 && baseCursor.Entry.Mode.GetType() == entry.Mode.GetType() {
			childBaseID = baseCursor.Entry.GetID()
			baseCursor.advance()
		}
		err = b.addNode(diff.NewNode(entry), childBaseID)
	}
	return err
}

func (b *packBuilder) copyEntry(id object.ID, source odb.Location) error {
	entry := b.store.GetEntry(source)
	if entry.Length > int64(b.maxBytes-len(b.data)) {
		return ErrPackTooLarge
	}
	start := len(b.data)
	b.data, b.packed[id] = append(b.data, make([]byte, entry.Length)...), true
	_, err := b.store.ListPacks()[source.Pack].Data.ReadAt(b.data[start:], entry.Offset)
	return err
}

func (b *packBuilder) addEntry(objectType object.Type, id object.ID, content []byte, baseID object.ID, baseContent []byte) error {
	header := pack.EntryHeader{Kind: pack.Kind(objectType)}
	if len(baseContent) > 0 {
		if delta, isEncoded := pack.AppendDelta(nil, baseContent, content, len(content)/2); isEncoded {
			header, content = pack.EntryHeader{Kind: pack.RefDelta, BaseID: baseID}, delta
		}
	}
	appendEntry := pack.AppendUncompressedEntry
	if len(content) >= minDeflatedBytes {
		appendEntry = pack.AppendEntry
	}
	if err := b.store.GetAccount().SpendOnDeflate(int64(len(content))); err != nil {
		return err
	}
	b.data, b.packed[id] = appendEntry(b.data, header, content), true
	if len(b.data) > b.maxBytes {
		return ErrPackTooLarge
	}
	return nil
}
