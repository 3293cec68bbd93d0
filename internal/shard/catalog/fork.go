package catalog

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A fork takes three entries: Create (pending) in its own shard, Pin in its parent's, and
// FinishFork in its own. The pending record exists before the pin, and ids are never reused,
// so a pin whose fork is released or absent is garbage for good.

// addPins returns the existing pin of a fork that has one. The others share a new pin.
// If there are others and the parent is not live, it changes nothing and fails for all.
func (c *Catalog) addPins(command *AddPins) Outcome {
	if command.IsUpdate {
		return c.addUpdatePins(command)
	}
	current, err := c.GetLiveRepository(command.Parent)
	var shared *Pin
	if err == nil {
		shared = newPin(current)
		if c.version >= model.ClusterVersion5 {
			shared.RootID = current.GetRootID()
		}
	}
	pins, addedCount := make([]*Pin, len(command.Forks)), 0
	for index, fork := range command.Forks {
		key := makePinKey(PinKey{Parent: command.Parent, Fork: fork})
		if pins[index] = getRow[Pin](&c.overlay, key); pins[index] != nil {
			continue
		}
		if err != nil {
			return Outcome{Err: err}
		}
		c.insertRow(key, shared)
		pins[index] = shared
		addedCount++
	}
	if addedCount > 0 {
		c.addPinCount(new(*current), shared.Seq, addedCount)
	}
	return Outcome{Pins: pins}
}

func newPin(parent *model.Repository) *Pin {
	state := &parent.State
	pin := &Pin{
		Seq: state.Seq, Lineage: state.Lineage, Format: state.Format, DefaultBranch: state.DefaultBranch, Landing: state.Landing,
		InheritedBytes: parent.InheritedBytes + parent.SizeBytes, Adoptions: state.Adoptions,
	}
	if state.Seq > 0 {
		pin.Lineage.Ancestors = append(slices.Clip(state.Lineage.Ancestors), state.GetLayerID())
	}
	return pin
}

func (c *Catalog) removePin(key PinKey) {
	pin := getRow[Pin](&c.overlay, makePinKey(key))
	if pin == nil {
		return
	}
	for _, seq := range pin.UpdateSeqs {
		c.removeRow(makeUpdatePinKey(key, seq))
		c.unpinVersion(key.Parent, seq)
	}
	c.removeRow(makePinKey(key))
	c.unpinVersion(key.Parent, pin.Seq)
	c.reviewAfterUnpin(c.GetRepository(key.Parent), pin)
}

func (c *Catalog) unpinVersion(id model.RepoID, seq uint64) {
	parent := *c.GetRepository(id)
	if remaining := c.addPinCount(&parent, seq, -1); remaining == 0 {
		c.releaseVersion(&parent, seq)
		c.releaseIfUnused(&parent)
		c.observer.OnRepositoryChange(&parent)
	}
}

// releaseVersion follows the removal of the last pin at seq.
func (c *Catalog) releaseVersion(repository *model.Repository, seq uint64) {
	c.collectUnpinned(repository.State.ID, seq)
	if seq < repository.State.Seq {
		c.unpinned[repository.State.ID] = c.applied
	}
}

// addPinCount stores parent with delta more pins at seq and returns the number of pins at seq.
func (c *Catalog) addPinCount(parent *model.Repository, seq uint64, delta int) int {
	parent.PinCount += delta
	c.putRepository(parent)
	key, count := appendNumber(makeRepoKey(pinnedSeqTable, parent.State.ID), seq), delta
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

func (c *Catalog) finishFork(command *Command) Outcome {
	finish := command.FinishFork
	pending := c.GetRepository(finish.Repo)
	if pending == nil || pending.Phase != model.PendingFork {
		return Outcome{Err: status.Errorf(status.Unavailable, "the creation of fork %s was aborted", finish.Repo)}
	}
	fork := *pending
	fork.Phase = model.Live
	fork.InheritedBytes = finish.Pin.InheritedBytes
	fork.RootID = finish.Pin.RootID
	fork.State.Lineage = finish.Pin.Lineage
	fork.State.Format = finish.Pin.Format
	fork.State.DefaultBranch = finish.Pin.DefaultBranch
	fork.State.Adoptions = finish.Pin.Adoptions
	fork.State.Landing = cmp.Or(fork.State.Landing, finish.Pin.Landing)
	if finish.Effect != nil {
		c.appendEffect(&fork, finish.Effect)
	}
	c.putRepository(&fork)
	c.removeRow(makeRepoKey(unfinalizedTable, finish.Repo))
	return c.recordResult(command, appendValue(nil, &fork))
}

func (c *Catalog) abortFork(id model.RepoID) {
	if fork := c.GetRepository(id); fork != nil && fork.Phase == model.PendingFork {
		c.markDeleted(*fork)
	}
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

// ListPins returns, in key order, up to limit pins that sort after the given one.
func (c *Catalog) ListPins(after PinKey, limit int) []PinKey {
	var keys []PinKey
	for suffix := range scanRows[Pin](&c.overlay, pinTable, makePinKey(after)[len(pinTable):]+"\x00") {
		if len(suffix) > 2*len(after.Fork) {
			continue // An update pin.
		}
		keys = append(keys, PinKey{Parent: parseRepoID(suffix), Fork: parseRepoID(suffix[len(after.Parent):])})
		if len(keys) == limit {
			break
		}
	}
	return keys
}
