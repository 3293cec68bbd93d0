package catalog

import (
	"encoding/binary"
	"slices"

	"gitfleet/internal/model"
)

// A reference, or pin, is a holder's claim to keep one version of a repository. pinTable has one row for each, whose
// key has the repository, the holder and, except in the holder's first row, the version. pinnedSeqTable and
// model.Repository.PinCount are sums of these rows, and nothing else keeps an old version or a deleted repository.
// Only this file writes the three. See journal/design/reference-table.md.

// ReferenceKind is the type of a reference's holder.
type ReferenceKind byte

// The values below ForkReference are stored in the id of a holder. A new kind precedes ForkReference.
const (
	// RecoveryReference keeps the version that a repository had at a forced recovery, until the forks have claimed theirs.
	RecoveryReference ReferenceKind = iota
	// GarbageReference keeps the version of a model.GarbageMark.
	GarbageReference
	// ImportReference keeps a version that the forks of a running restore are going to inherit.
	ImportReference
	// ForkReference keeps a version that a descendant has forked, merged from or claimed. Its holder is that repository.
	ForkReference
)

// newHolder returns an id in the system shard, which has no repositories.
func newHolder(kind ReferenceKind, number uint64) (holder model.RepoID) {
	holder[4] = byte(kind)
	binary.BigEndian.PutUint64(holder[8:], number)
	return holder
}

// GetKind returns the kind of the references of k.Fork.
func (k PinKey) GetKind() ReferenceKind {
	if k.Fork.Shard() != model.SystemShard {
		return ForkReference
	}
	return ReferenceKind(k.Fork[4])
}

func (c *Catalog) getFirstPin(key PinKey) *Pin { return getRow[Pin](&c.overlay, makePinKey(key)) }

func (p *Pin) holdsSeq(seq uint64) bool { return p.Seq == seq || slices.Contains(p.UpdateSeqs, seq) }

// IsEmpty reports whether p keeps no layer. Such a pin only lets prunes count its fork.
func (p *Pin) IsEmpty() bool { return p.IsDirect && p.Seq == 0 }

// findPinRow returns the row with which key.Fork pins seq, or nil, and the key that such a row has.
func (c *Catalog) findPinRow(key PinKey, seq uint64) (string, *Pin) {
	if first := c.getFirstPin(key); first == nil || first.Seq == seq {
		return makePinKey(key), first
	}
	rowKey := appendNumber(makePinKey(key), seq)
	return rowKey, getRow[Pin](&c.overlay, rowKey)
}

// addReference makes holder keep the version pin.Seq of repository, which it stores, unless holder does so already.
func (c *Catalog) addReference(repository *model.Repository, holder model.RepoID, pin *Pin) {
	key := PinKey{Parent: repository.State.ID, Fork: holder}
	rowKey, existing := c.findPinRow(key, pin.Seq)
	if existing != nil {
		return
	}
	if rowKey != makePinKey(key) {
		first := *c.getFirstPin(key)
		first.UpdateSeqs = append(slices.Clip(first.UpdateSeqs), pin.Seq)
		c.putRow(makePinKey(key), &first)
	}
	if c.storesReferenceRow(key) {
		c.insertRow(rowKey, pin)
	}
	c.addPinCount(repository, pin.Seq, 1)
}

// removeReference reverses addReference. A holder removes its first reference last.
func (c *Catalog) removeReference(repository *model.Repository, holder model.RepoID, seq uint64) {
	id := repository.State.ID
	if rowKey, pin := c.findPinRow(PinKey{Parent: id, Fork: holder}, seq); pin != nil { // See storesReferenceRow.
		c.removeRow(rowKey)
	}
	if c.addPinCount(repository, seq, -1) > 0 {
		return
	}
	c.collectUnpinned(id, seq)
	if seq < repository.State.Seq {
		c.unpinned[id] = c.applied
	}
	c.releaseIfUnused(repository)
	c.requestFinalCommit(repository)
	c.observer.OnRepositoryChange(repository)
}

// unpinVersions moves one of the remaining references of the fork to its first row.
func (c *Catalog) unpinVersions(command *UnpinVersions) {
	key, seqs := command.Key, c.ListSeqsOfPin(command.Key)
	isReleased := func(seq uint64) bool { return seq > 0 && slices.Contains(command.Seqs, seq) }
	keptSeqs := slices.DeleteFunc(slices.Clone(seqs), isReleased)
	if key.GetKind() != ForkReference || len(keptSeqs) == len(seqs) {
		return
	}
	parent, previous := new(*c.GetRepository(key.Parent)), c.getFirstPin(key)
	first := Pin{IsDirect: true}
	if len(keptSeqs) == 0 { // The prunes of the parent and of its ancestors find the descendants of the fork through this pin.
		c.addPinCount(parent, 0, 1)
	} else {
		keptKey, pin := c.findPinRow(key, keptSeqs[0])
		if first = *pin; keptKey != makePinKey(key) {
			c.removeRow(keptKey)
		}
		first.UpdateSeqs = keptSeqs[1:]
	}
	c.putRow(makePinKey(key), &first)
	for _, seq := range seqs {
		if isReleased(seq) {
			c.removeReference(parent, key.Fork, seq)
		}
	}
	c.reviewIfDeleted(parent)
	c.reviewAfterUnpin(parent, previous)
}

// addPinCount stores repository with delta more references at seq and returns the number of references at seq.
func (c *Catalog) addPinCount(repository *model.Repository, seq uint64, delta int) int {
	repository.PinCount += delta
	c.putRepository(repository)
	key, count := appendNumber(makeRepoKey(pinnedSeqTable, repository.State.ID), seq), delta
	if row := getRow[numberRow](&c.overlay, key); row != nil {
		count += int(*row)
	}
	if count == 0 {
		c.removeRow(key)
	} else {
		c.putRow(key, new(numberRow(count)))
	}
	return count
}

// RetainsVersion reports whether the version of a repository at seq is current or pinned.
func (c *Catalog) RetainsVersion(id model.RepoID, seq uint64) bool {
	repository := c.GetRepository(id)
	return !IsReleased(repository) && ((repository.Phase == model.Live || repository.Phase == model.Restorable) && repository.State.Seq == seq ||
		getRow[numberRow](&c.overlay, appendNumber(makeRepoKey(pinnedSeqTable, id), seq)) != nil)
}

// ListPinnedSeqs returns, in ascending order, up to limit pinned sequence numbers of a repository from firstSeq.
func (c *Catalog) ListPinnedSeqs(id model.RepoID, firstSeq uint64, limit int) (seqs []uint64) {
	if repository := c.GetRepository(id); repository == nil || repository.PinCount == 0 {
		return nil
	}
	for seq := range scanRows[numberRow](&c.overlay, makeRepoKey(pinnedSeqTable, id), appendNumber("", firstSeq)) {
		if seqs = append(seqs, parseNumber(seq)); len(seqs) == limit {
			break
		}
	}
	return seqs
}

// GetPinnedLineages returns the versions of a repository that other holders than its garbage mark pin, each with the
// lineage that the repository had then, or with nil if no pin records it. It returns nil beyond maxRowCount pins.
func (c *Catalog) GetPinnedLineages(id model.RepoID, maxRowCount int) map[uint64]*model.Lineage {
	lineages := map[uint64]*model.Lineage{}
	for suffix, pin := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, id), "") {
		if maxRowCount--; maxRowCount < 0 {
			return nil
		}
		if (PinKey{Fork: parseRepoID(suffix)}).GetKind() == GarbageReference || pin.IsEmpty() || lineages[pin.Seq] != nil {
			continue
		}
		// A direct or rebuilt pin has no lineage. That of any other ends with the pinned layer, unless that is empty.
		lineage := pin.Lineage
		switch last := len(lineage.Ancestors) - 1; {
		case last >= 0 && pin.Seq == 0:
			lineages[pin.Seq] = &lineage
		case last >= 0 && lineage.Ancestors[last].Repo == id && lineage.Ancestors[last].Seq == pin.Seq:
			lineage.Ancestors = lineage.Ancestors[:last]
			lineages[pin.Seq] = &lineage
		default:
			lineages[pin.Seq] = nil
		}
	}
	return lineages
}

// ListSeqsOfPin returns the versions that key.Fork pins of key.Parent.
func (c *Catalog) ListSeqsOfPin(key PinKey) []uint64 {
	if pin := c.getFirstPin(key); pin != nil {
		return append([]uint64{pin.Seq}, pin.UpdateSeqs...)
	}
	return nil
}

// ListPins returns, in order, up to limit keys of references of every kind that sort after the given one.
func (c *Catalog) ListPins(after PinKey, limit int) (keys []PinKey) {
	for suffix := range scanRows[Pin](&c.overlay, pinTable, makePinKey(after)[len(pinTable):]+"\x00") {
		if len(suffix) > 2*len(after.Fork) {
			continue
		}
		if keys = append(keys, PinKey{Parent: parseRepoID(suffix), Fork: parseRepoID(suffix[len(after.Parent):])}); len(keys) == limit {
			break
		}
	}
	return keys
}

// ListPinningForks returns up to limit of the forks that pin a repository, and the recoveries that stand for unknown ones.
func (c *Catalog) ListPinningForks(id model.RepoID, limit int) (forks []model.RepoID) {
	for suffix := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, id), "") {
		key := PinKey{Fork: parseRepoID(suffix)}
		if kind := key.GetKind(); len(suffix) > len(id) || kind != ForkReference && kind != RecoveryReference {
			continue
		}
		if forks = append(forks, key.Fork); len(forks) == limit {
			break
		}
	}
	return forks
}
