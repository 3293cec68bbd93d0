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

// MaxUpdatePins bounds the later versions of its parent that one fork pins.
const MaxUpdatePins = 64

// addPins returns the existing pin of a fork that has one. The others share a new pin.
// If there are others and the parent is not live, it changes nothing and fails for all.
func (c *Catalog) addPins(command *AddPins) Outcome {
	if command.IsUpdate {
		return c.addUpdatePins(command)
	}
	parent, err := c.GetLiveRepository(command.Parent)
	var shared *Pin
	if err == nil {
		if parent, shared = new(*parent), newPin(parent); c.inheritsRootID() {
			shared.RootID = parent.GetRootID()
		}
	}
	pins := make([]*Pin, len(command.Forks))
	for index, fork := range command.Forks {
		if pins[index] = c.getFirstPin(PinKey{Parent: command.Parent, Fork: fork}); pins[index] != nil {
			continue
		}
		if err != nil {
			return Outcome{Err: err}
		}
		c.addReference(parent, fork, shared)
		pins[index] = shared
	}
	return Outcome{Pins: pins}
}

// addUpdatePins pins the current version for forks that merge from it, and returns a pin with Seq 0 for each fork that
// gets none. Such a pin lasts until the fork or its parent is deleted, because its release would race with a merge.
func (c *Catalog) addUpdatePins(command *AddPins) Outcome {
	pins := slices.Repeat([]*Pin{new(Pin)}, len(command.Forks))
	parent, err := c.GetLiveRepository(command.Parent)
	if err != nil {
		return Outcome{Pins: pins}
	}
	parent, current := new(*parent), newPin(parent)
	for index, fork := range command.Forks {
		key := PinKey{Parent: command.Parent, Fork: fork}
		if first := c.getFirstPin(key); first != nil && (first.holdsSeq(current.Seq) || len(first.UpdateSeqs) < MaxUpdatePins) {
			c.addReference(parent, fork, current)
			c.recordPinLineage(key, current)
			pins[index] = current
		}
	}
	return Outcome{Pins: pins}
}

// recordPinLineage completes a claimed pin at update.Seq with the lineage that the fork is about to inherit.
func (c *Catalog) recordPinLineage(key PinKey, update *Pin) {
	if rowKey, pin := c.findPinRow(key, update.Seq); c.completesPinLineages() && update.Seq > 0 && len(pin.Lineage.Ancestors) == 0 {
		completed := *pin
		completed.Lineage = update.Lineage
		c.putRow(rowKey, &completed)
	}
}

func newPin(parent *model.Repository) *Pin {
	state := &parent.State
	pin := &Pin{
		Seq: state.Seq, Lineage: state.Lineage, Format: state.Format, DefaultBranch: state.DefaultBranch, Landing: state.Landing, LFSMode: state.LFSMode,
		InheritedBytes: parent.InheritedBytes + parent.SizeBytes, Adoptions: state.Adoptions,
	}
	if state.Seq > 0 {
		pin.Lineage.Ancestors = append(slices.Clip(state.Lineage.Ancestors), state.GetLayerID())
	}
	return pin
}

// removePin removes every reference of a fork or of a recovery. The other holders remove theirs themselves.
func (c *Catalog) removePin(key PinKey) {
	first := c.getFirstPin(key)
	if kind := key.GetKind(); first == nil || kind != ForkReference && kind != RecoveryReference {
		return
	}
	parent := new(*c.GetRepository(key.Parent))
	for _, seq := range append(slices.Clip(first.UpdateSeqs), first.Seq) {
		c.removeReference(parent, key.Fork, seq)
	}
	c.reviewAfterUnpin(parent, first)
}

func (c *Catalog) finishFork(command *Command) Outcome {
	finish := command.FinishFork
	pending := c.GetRepository(finish.Repo)
	if pending == nil || pending.Phase != model.PendingFork || pending.ForkCharge != nil && pending.ForkCharge.IsCancelled {
		return Outcome{Err: status.Errorf(status.Unavailable, "the creation of fork %s was aborted", finish.Repo)}
	}
	fork := *pending
	fork.Phase, fork.ForkCharge = model.Live, nil
	if command.Version >= model.ClusterVersion6 {
		fork.CountedCharge = pending.ForkCharge
	}
	fork.InheritedBytes = finish.Pin.InheritedBytes
	fork.RootID = finish.Pin.RootID
	fork.State.Lineage = finish.Pin.Lineage
	fork.State.Format = finish.Pin.Format
	fork.State.DefaultBranch = finish.Pin.DefaultBranch
	fork.State.Adoptions = finish.Pin.Adoptions
	fork.State.Landing = cmp.Or(fork.State.Landing, finish.Pin.Landing)
	fork.State.LFSMode = cmp.Or(fork.State.LFSMode, finish.Pin.LFSMode)
	if finish.Effect != nil {
		c.appendEffect(&fork, finish.Effect)
	}
	c.putRepository(&fork)
	c.addLifecycleEvent(model.RepoCreatedEvent, &fork, command.Time)
	c.removeRow(makeRepoKey(unfinalizedTable, finish.Repo))
	return c.recordResult(command, appendValue(nil, &fork))
}

func (c *Catalog) abortFork(id model.RepoID) {
	if fork := c.GetRepository(id); fork != nil && fork.Phase == model.PendingFork {
		c.markDeleted(*fork)
	}
}
