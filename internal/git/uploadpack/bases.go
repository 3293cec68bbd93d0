package uploadpack

import "gitfleet/internal/git/odb"

const (
	// maxNewDeltaDepth bounds the chain that ends in a new delta. Stored deltas may extend it.
	maxNewDeltaDepth = 50
	// maxCounterpartSteps bounds the versions of a path that are examined before its origin.
	maxCounterpartSteps = 16
)

// noBase is the base of an entry that is not a delta, or whose base is hidden.
var noBase = odb.Location{Pack: -1}

// baseState says whether a delta may depend on an object.
type baseState uint8

const (
	// An unusable base is neither sent nor the client's, or waits for the delta itself.
	unusableBase baseState = iota
	unwrittenBase
	writtenBase
	clientBase
)

// deltaBase is an object in its role as the base of a delta. The zero value is unusable.
type deltaBase struct {
	state    baseState
	location odb.Location
	// ordinal is -1 for an object outside the entryTable.
	ordinal int
	// offset and depth are those of the entry of a writtenBase.
	offset int64
	depth  int
}

// describeBase returns the state of the object at location, which has ordinal.
func (w *entryWriter) describeBase(location odb.Location, ordinal int) (base deltaBase, err error) {
	base = deltaBase{location: location, ordinal: ordinal}
	switch {
	case ordinal >= 0:
		if base.offset, base.depth = w.table.getOffset(ordinal), w.table.getDepth(ordinal); base.offset >= 0 {
			base.state = writtenBase
		} else if base.offset == unwrittenOffset {
			base.state = unwrittenBase
		}
	case location != noBase && w.derived != nil && w.derived.isCopiedWhole && w.derived.objects.Contains(location):
		base.state = writtenBase
		base.offset, err = w.derived.findOffset(w.store, location)
	case w.isThinBase != nil && w.isThinBase(location):
		base.state = clientBase
	}
	return base, err
}

// chooseNewBase returns the nearest version of an object's path that can be the base of a new
// delta. Git stores an old version as a delta on a newer one, so the counterpart often depends on the object.
func (w *entryWriter) chooseNewBase(ordinal int) (base deltaBase, err error) {
	candidate, origin := w.counterparts.getLinks(ordinal)
	for step := 0; candidate != noBase; step++ {
		if step == maxCounterpartSteps {
			candidate = origin
		}
		if base, err = w.describeBase(candidate, w.table.findOrdinal(candidate, ordinal)); err != nil {
			return base, err
		}
		if w.acceptsNewDelta(base) {
			return base, nil
		}
		if step == maxCounterpartSteps {
			break
		}
		candidate, _ = w.counterparts.getLinks(base.ordinal)
	}
	return deltaBase{}, nil
}

func (w *entryWriter) acceptsNewDelta(base deltaBase) bool {
	return base.state != unusableBase && base.depth < maxNewDeltaDepth && !w.dependsOnPendingEntry(base.ordinal)
}

// dependsOnPendingEntry reports whether the encoded deltas lead from ordinal, which may be -1,
// to an entry that waits for a base. It assumes so for a long chain.
func (w *entryWriter) dependsOnPendingEntry(ordinal int) bool {
	for range maxNewDeltaDepth {
		if ordinal < 0 || w.table.getOffset(ordinal) != unwrittenOffset {
			return ordinal >= 0 && w.table.getOffset(ordinal) == pendingOffset
		}
		_, ordinal = w.findEntry(ordinal)
	}
	return true
}
