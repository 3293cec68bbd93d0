package housekeeping

import (
	"gitfleet/internal/git/odb"
)

// MarkInherited sets p.IsInherited. The own packs of source start at firstOwnPack, and have copiedBytes of copies of
// inherited objects. It returns the size of those copies in the own packs that the plan does not replace.
//
// They are the first copiedBytes of the own packs: a pack of inherited objects precedes all
// others, and every rewrite keeps the order of its input.
func (p *Plan) MarkInherited(source *odb.Store, firstOwnPack int, copiedBytes int64) (keptBytes int64) {
	packs := source.ListPacks()
	// copiedEnds has the offset in each pack at which its inherited objects end.
	copiedEnds := make([]int64, len(packs))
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
	p.IsInherited = func(location odb.Location) bool {
		entry := source.GetEntry(location)
		return entry.Offset+entry.Length/2 < copiedEnds[location.Pack]
	}
	return keptBytes
}

// MeasureCopiedBytes returns the size of the inherited objects in the plan's new pack, which is the newest
// of result. It follows MarkInherited.
func (p *Plan) MeasureCopiedBytes(source, result *odb.Store) int64 {
	var ownEntryBytes int64
	hasInherited := false
	for location := range p.Copies.All() {
		if p.IsInherited(location) {
			hasInherited = true
		} else if position, found := result.GetNewestIndex().FindHash(source.GetHash(location)); found {
			ownEntryBytes += result.GetEntry(odb.Location{Pack: len(result.ListPacks()) - 1, Position: position}).Length
		}
	}
	if !hasInherited {
		return 0
	}
	return result.GetNewestIndex().GetPackSize() - ownEntryBytes
}
