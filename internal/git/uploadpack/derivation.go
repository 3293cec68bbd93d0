package uploadpack

import (
	"errors"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace protocol.FilterKind with:uint8

// DerivedPackKey names the pack entries of a history that lies in the first PackCount packs
// of a store. Its result is valid in every store that starts with the same packs.
type DerivedPackKey struct {
	PackCount int
	// Tips, Excludes and Grafts are the parts of a revwalk.Range as encoded revwalk.Sets.
	Tips, Excludes, Grafts         []byte
	FilterKind                     protocol.FilterKind
	BlobLimit                      int64
	AllowsOffsetDeltas, AllowsThin bool
}

// DerivedPack is the result of a DerivedPackKey: an entry for each object.
type DerivedPack struct {
	// Objects and Repeated are the encoded results of revwalk.Walker.SelectHistory.
	Objects, Repeated []byte
	// ThinBases is the encoded set of the client's objects on which entries depend.
	ThinBases []byte
	// The ExtentIndex of a segment is the index of a pack in the store, -1 for Spool, or -2-i for SharedSpools[i].
	Segments []model.Segment
	Size     int64
	// Spool has Size 0 if no segment needs it.
	Spool model.Extent
	// SharedSpools are the spools of other results.
	SharedSpools []model.Extent
	// RowBytes is the size of a row of the table that Spool has at TableOffset. It is 0 if
	// every entry is a stored one, unchanged.
	RowBytes    int
	TableOffset int64
	// PackKeys identifies the packs of a depth-1 clone of one commit.
	PackKeys [][16]byte
	// Commit is the encoded location of that commit plus 1, if the clone has no filter. Otherwise it is 0.
	Commit uint64
}

// maxSharedSizeFactor limits the spools that a result shares to a multiple of a neighbor's size.
// A node that sends the result copies them whole, and they expire no earlier than the result.
const maxSharedSizeFactor = 4

// derivedLimits bounds a plan that is copied for every clone.
var derivedLimits = planLimits{inlineBytes: 4 << 10, segmentCount: 16}

// FindSingleCommit returns the commit of a derivation that is a depth-1 clone of one commit.
func (d *DerivedPackKey) FindSingleCommit() (commit odb.Location, found bool) {
	if commits, err := d.decodeRange(); err == nil && commits.IsSingleCommit() {
		return commits.Include[0], true
	}
	return commit, false
}

// IsWholeHistory reports whether the derivation is of a clone that is not shallow.
func (d *DerivedPackKey) IsWholeHistory() bool { return len(d.Excludes)+len(d.Grafts) == 0 }

func (d *DerivedPackKey) decodeRange() (commits revwalk.Range, err error) {
	var tips, excludes revwalk.Set
	err = errors.Join(tips.UnmarshalBinary(d.Tips), excludes.UnmarshalBinary(d.Excludes), commits.Grafts.UnmarshalBinary(d.Grafts))
	commits.Include, commits.Exclude = slices.Collect(tips.All()), slices.Collect(excludes.All())
	return commits, err
}

// Build computes the derivation. It does not call environment.Derive. neighborPacks are results of
// other derivations. They and rebuiltEntries, which may be nil, save time and do not change the entries. It calls
// openChangeTable, which may be nil, only if IsWholeHistory is true.
func (d *DerivedPackKey) Build(store *odb.Store, environment Environment, neighborPacks []*DerivedPack, rebuiltEntries *odb.Cache,
	openChangeTable revwalk.ChangeTableOpener,
) (*DerivedPack, error) {
	commits, err := d.decodeRange()
	if err != nil {
		return nil, err
	}
	counterparts := &counterpartLog{store: store}
	defer counterparts.release()
	selection := revwalk.Selection{RecordCounterpart: counterparts.addPair}
	walker, objects := revwalk.NewWalker(store, environment.CheckCost), &selection.Objects
	encoder := objectEncoder{store: store, walker: walker, cache: rebuiltEntries, cachesOnlyDeltas: true}
	if len(commits.Exclude) == 0 { // The whole rest of a history has the bases of nearly all its stored deltas.
		selection.MeasureDelta = encoder.measureDelta
	}
	shared := &sharedSpools{environment: environment}
	defer shared.release()
	neighbors, err := openNeighbors(neighborPacks, store, shared)
	defer neighbors.release()
	if err != nil {
		return nil, err
	}
	derived := &DerivedPack{}
	var nearest *neighbor
	if commits.IsSingleCommit() && d.FilterKind == protocol.NoFilter {
		derived.Commit, nearest = encodeLocation(commits.Include[0])+1, neighbors.findNearest(store, commits.Include[0])
	}
	var repeated revwalk.Set
	if nearest != nil {
		*objects, repeated, err = nearest.selectObjects(walker, commits.Include[0])
	} else {
		repeated, err = walker.SelectHistory(&selection, &commits, protocol.Filter{Kind: d.FilterKind, BlobLimit: d.BlobLimit}, openChangeTable)
	}
	if err != nil {
		return nil, err
	}
	if derived.Objects, derived.Repeated, err = encodeSets(objects, &repeated); err != nil {
		return nil, err
	}
	rowBytes := offsetRowBytes
	if commits.IsSingleCommit() { // A fork that has pushed, and a nearby commit, use a subset of the entries.
		rowBytes = entryRowBytes
		for _, stored := range store.ListPacks()[:d.PackCount] {
			derived.PackKeys = append(derived.PackKeys, stored.Index.GetKey())
		}
		if err := walker.Spend(estimateRebuildCost(&encoder, neighbors, objects)); err != nil {
			return nil, err
		}
	}
	limits := derivedLimits
	if neighbors.useOnlyPacks(d.PackCount) {
		limits.sharedBytes = maxSharedSizeFactor * neighbors.getMaxSize()
	}
	writer := &entryWriter{
		segmentWriter:      segmentWriter{walker: walker, packs: store.ListPacks(), shared: shared, limits: limits, createSpool: environment.CreateExtent},
		store:              store,
		encoder:            encoder,
		neighbors:          neighbors,
		allowsOffsetDeltas: d.AllowsOffsetDeltas,
		isThinBase:         newThinBaseTest(&selection, d.AllowsThin),
		similar:            similarBases{objects: objects, clientObjects: &selection.Bases, usesOnlyChains: counterparts.isEmpty()},
	}
	return derived, derived.writeEntries(writer, objects, counterparts, rowBytes)
}

// estimateRebuildCost lets a derivation that exceeds its budget fail before it has done the work.
func estimateRebuildCost(encoder *objectEncoder, neighbors neighborList, objects *revwalk.Set) (cost revwalk.Cost) {
	for location := range objects.All() {
		stored := encoder.store.GetEntry(location)
		if !stored.Kind.IsDelta() {
			continue
		}
		if _, found := neighbors.findEntry(location, pack.EntryHeader{Kind: pack.Kind(stored.Type), DataSize: stored.Size}, noBase); found {
			cost += copyCost
			continue
		}
		if base, err := encoder.store.FindBase(location); err == nil && !objects.Contains(base) {
			cost += encoder.estimateWholeCost(location)
		}
	}
	return cost
}

func (p *DerivedPack) writeEntries(writer *entryWriter, objects *revwalk.Set, counterparts *counterpartLog, rowBytes int) error {
	defer writer.discardSpool()
	rows, rowsBuffer, err := spill.NewCheckedArray[uint8](writer.store.NewSpace(tableMemoryBytes), objects.Len()*rowBytes)
	if err != nil {
		return err
	}
	defer rowsBuffer.Release()
	var row [entryRowBytes]byte
	var thinBases revwalk.Set
	writer.recordEntry = func(ordinal int, written encodedEntry) {
		for index, value := range appendEntryRow(row[:0], writer.table.getLocation(ordinal), &written)[:rowBytes] {
			spill.Store(rowsBuffer, &rows[ordinal*rowBytes+index], value)
		}
		if written.kind == pack.RefDelta && !objects.Contains(written.base) {
			thinBases.Add(written.base)
		}
	}
	if err := writer.addObjects(objects, counterparts); err != nil {
		return err
	}
	if err := writer.flushRange(); err != nil {
		return err
	}
	if writer.spool != nil || writer.inlineBytes > 0 || writer.sharedBytes > 0 {
		p.RowBytes, p.TableOffset = rowBytes, writer.spoolSize
		if err := writer.appendToSpool(rows); err != nil {
			return err
		}
	}
	if p.ThinBases, err = thinBases.MarshalBinary(); err != nil {
		return err
	}
	p.Segments, p.Size, p.SharedSpools = writer.segments, writer.size, writer.shared.listReferenced(writer.segments)
	p.Spool, err = writer.finishSegments()
	return err
}

func encodeSets(first, second *revwalk.Set) (encodedFirst, encodedSecond []byte, err error) {
	if encodedFirst, err = first.MarshalBinary(); err == nil {
		encodedSecond, err = second.MarshalBinary()
	}
	return encodedFirst, encodedSecond, err
}
