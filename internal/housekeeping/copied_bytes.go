package housekeeping

import (
	"gitfleet/internal/git/odb"
)

// MeasureCopiedBytes returns the size of the copies of inherited objects in the own packs after the plan, whose
// new pack has rewrittenBytes. The own packs of source start at firstOwnPack, and have copiedBytes of such copies.
//
// Those are the first copiedBytes of the own packs: a pack of inherited objects precedes all
// others, and every rewrite keeps the order of its input.
func (p *Plan) MeasureCopiedBytes(source *odb.Store, firstOwnPack int, copiedBytes, rewrittenBytes int64) int64 {
	packs := source.ListPacks()
	// copiedEnds has the offset in each pack at which its inherited objects end.
	copiedEnds, keptBytes := make([]int64, len(packs)), int64(0)
	for packIndex, stored := range packs {
		copiedEnds[packIndex] = stored.Index.GetPackSize()
		if packIndex < firstOwnPack {
			continue
		}
		copiedEnds[packIndex] = min(copiedEnds[packIndex], copiedBytes)
		copiedBytes -= copiedEnds[packIndex]
		if packIndex < p.FirstPack {
			keptBytes += copiedEnds[packIndex]
		}
	}
	var inheritedEntryBytes, ownEntryBytes int64
	for location := range p.Copies.All() {
		if entry := source.GetEntry(location); entry.Offset+entry.Length/2 < copiedEnds[location.Pack] {
			inheritedEntryBytes += entry.Length
		} else {
			ownEntryBytes += entry.Length
		}
	}
	if inheritedEntryBytes == 0 {
		return keptBytes
	}
	return keptBytes + max(rewrittenBytes-ownEntryBytes, 0)
}
