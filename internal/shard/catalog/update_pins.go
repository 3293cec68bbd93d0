package catalog

import (
	"slices"

	"gitfleet/internal/model"
)

// MaxUpdatePins bounds the later versions of its parent that one fork pins.
const MaxUpdatePins = 64

// An update pin holds a later version of a parent for a fork that has merged from it. Its row follows
// that of the fork's first pin, which lists it in UpdateSeqs and removes it. It cannot end sooner, because
// forks of the fork may read that version.

func makeUpdatePinKey(key PinKey, seq uint64) string { return appendNumber(makePinKey(key), seq) }

// addUpdatePins returns a pin with Seq 0 for each fork that gets none.
func (c *Catalog) addUpdatePins(command *AddPins) Outcome {
	pins := slices.Repeat([]*Pin{new(Pin)}, len(command.Forks))
	parent, err := c.GetLiveRepository(command.Parent)
	if err != nil {
		return Outcome{Pins: pins}
	}
	current := newPin(parent)
	for index, fork := range command.Forks {
		key := PinKey{Parent: command.Parent, Fork: fork}
		first := getRow[Pin](&c.overlay, makePinKey(key))
		if first != nil && (first.holdsSeq(current.Seq) || len(first.UpdateSeqs) < MaxUpdatePins) {
			c.addUpdatePin(key, *first, current)
			c.recordPinLineage(key, current)
			pins[index] = current
		}
	}
	return Outcome{Pins: pins}
}

func (p *Pin) holdsSeq(seq uint64) bool { return p.Seq == seq || slices.Contains(p.UpdateSeqs, seq) }

// addUpdatePin makes first, the pin at key, also hold the version of update.
func (c *Catalog) addUpdatePin(key PinKey, first Pin, update *Pin) {
	if first.holdsSeq(update.Seq) {
		return
	}
	first.UpdateSeqs = append(slices.Clip(first.UpdateSeqs), update.Seq)
	c.putRow(makePinKey(key), &first)
	c.insertRow(makeUpdatePinKey(key, update.Seq), update)
	c.addPinCount(new(*c.GetRepository(key.Parent)), update.Seq, 1)
}

// findPinRow returns the row with which key.Fork pins seq, or nil, and its key.
func (c *Catalog) findPinRow(key PinKey, seq uint64) (string, *Pin) {
	if first := getRow[Pin](&c.overlay, makePinKey(key)); first != nil && first.Seq == seq {
		return makePinKey(key), first
	}
	return makeUpdatePinKey(key, seq), getRow[Pin](&c.overlay, makeUpdatePinKey(key, seq))
}

// HasPinLineage reports whether the pin at seq also retains the layers that key.Parent inherited in that version.
// A pin that a PinClaim has made does not.
func (c *Catalog) HasPinLineage(key PinKey, seq uint64) bool {
	_, pin := c.findPinRow(key, seq)
	return pin != nil && len(pin.Lineage.Ancestors) > 0
}

// recordPinLineage completes the existing pin at update.Seq with the lineage that the fork is about to inherit.
func (c *Catalog) recordPinLineage(key PinKey, update *Pin) {
	if c.version < model.ClusterVersion4 || update.Seq == 0 || c.HasPinLineage(key, update.Seq) {
		return
	}
	rowKey, pin := c.findPinRow(key, update.Seq)
	completed := *pin
	completed.Lineage = update.Lineage
	c.putRow(rowKey, &completed)
}
