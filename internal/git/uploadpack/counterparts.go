package uploadpack

import (
	"encoding/binary"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/spill"
)

const counterpartPairBytes = 16

// counterpartLog lists what revwalk.Selection.RecordCounterpart receives.
type counterpartLog struct {
	store *odb.Store
	pairs *spill.Buffer
}

func (l *counterpartLog) addPair(selected, counterpart odb.Location) {
	if l.pairs == nil {
		l.pairs = l.store.NewSpace(tableMemoryBytes).NewBuffer(0)
	}
	var pair [counterpartPairBytes]byte
	binary.LittleEndian.PutUint64(pair[:], encodeLocation(selected))
	binary.LittleEndian.PutUint64(pair[8:], encodeLocation(counterpart))
	l.pairs.Append(pair[:])
}

// isEmpty is true for a clone of one commit or of a whole history, and for a sequence of stored pushes.
func (l *counterpartLog) isEmpty() bool { return l.pairs == nil }

func (l *counterpartLog) release() { l.pairs.Release() }

// pairWantedObjects finds counterparts for the trees and blobs that are wanted by id, whose paths are
// unknown. Objects whose stored deltas lead to the same whole object are usually versions of one path.
func (e *exchange) pairWantedObjects() error {
	const maxPairedObjects = 1 << 16
	count := e.wantedObjects.Len()
	if count < 2 || count > maxPairedObjects {
		return nil
	}
	previousByChainEnd := make(map[odb.Location]odb.Location)
	for wanted := range e.wantedObjects.All() {
		chainEnd := wanted
		for e.Store.GetEntry(chainEnd).Kind.IsDelta() {
			base, err := e.Store.FindBase(chainEnd)
			if err == nil {
				err = e.walker.Spend(lookupCost)
			}
			if err != nil {
				return err
			}
			chainEnd = base
		}
		if previous, found := previousByChainEnd[chainEnd]; found {
			e.selection.RecordCounterpart(wanted, previous)
		}
		previousByChainEnd[chainEnd] = wanted
	}
	return nil
}

// counterpartTable links each object of an entryTable to other versions of its path. Following
// counterparts leads to the object's origin: the client's version, or the first selected one.
// The zero value has no links.
type counterpartTable struct {
	// links has, for each ordinal, the counterpart and the origin as 1 + encodeLocation, or 0.
	links  []uint64
	buffer *spill.Buffer
}

// buildTable returns the links among the objects of entries.
func (l *counterpartLog) buildTable(entries *entryTable) (table counterpartTable, err error) {
	if l == nil || l.pairs == nil {
		return table, nil
	}
	pairs, err := l.pairs.Map()
	if err != nil {
		return table, err
	}
	table.links, table.buffer, err = spill.NewCheckedArray[uint64](l.store.NewSpace(tableMemoryBytes), 2*entries.countEntries())
	for ; len(table.links) > 0 && len(pairs) > 0; pairs = pairs[counterpartPairBytes:] {
		ordinal := entries.findOrdinal(decodeLocation(binary.LittleEndian.Uint64(pairs)), 0)
		if ordinal < 0 {
			continue
		}
		counterpart := binary.LittleEndian.Uint64(pairs[8:])
		spill.Store(table.buffer, &table.links[2*ordinal], counterpart+1)
		spill.Store(table.buffer, &table.links[2*ordinal+1], counterpart+1)
		if previous := entries.findOrdinal(decodeLocation(counterpart), ordinal); previous >= 0 && table.links[2*previous] != 0 {
			spill.Store(table.buffer, &table.links[2*ordinal+1], table.links[2*previous+1])
		}
	}
	return table, err
}

func (t *counterpartTable) release() { t.buffer.Release() }

// getLinks returns noBase twice for an object without a counterpart, and for the ordinal -1.
func (t *counterpartTable) getLinks(ordinal int) (counterpart, origin odb.Location) {
	if t.links == nil || ordinal < 0 || t.links[2*ordinal] == 0 {
		return noBase, noBase
	}
	return decodeLocation(t.links[2*ordinal] - 1), decodeLocation(t.links[2*ordinal+1] - 1)
}
