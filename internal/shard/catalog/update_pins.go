package catalog

import "slices"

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
