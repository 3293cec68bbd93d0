package uploadpack

import (
	"encoding/binary"
	"errors"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace protocol.FilterKind with:uint8

// Derivation names the pack entries of a history that lies in the first PackCount packs
// of a store. Its result is valid in every store that starts with the same visible objects
// in the same packs.
type Derivation struct {
	PackCount int
	// Tips and Grafts are encoded revwalk.Sets.
	Tips, Grafts       []byte
	FilterKind         protocol.FilterKind
	BlobLimit          int64
	AllowsOffsetDeltas bool
}

// DerivedPack is the result of a Derivation: an entry for each object, in storage order.
type DerivedPack struct {
	// Objects and Repeated are the encoded results of revwalk.Walker.SelectHistory.
	Objects, Repeated []byte
	// The BlobIndex of a segment is the index of a pack in the store, or -1 for Spool.
	Segments []model.Segment
	Size     int64
	// Spool has Size 0 if no segment needs it.
	Spool model.Blob
	// With HasEntryLengths there are no offset deltas, so entries can be left out, and
	// Spool lists the length of each entry as a varint from EntryLengthsOffset.
	HasEntryLengths    bool
	EntryLengthsOffset int64
}

// derivedLimits bounds a plan that is copied for every clone.
var derivedLimits = planLimits{inlineBytes: 4 << 10, segmentCount: 16}

const entryLengthsMemoryBytes = 1 << 20

var errNeedsSpool = errors.New("plan needs a spool")

// Build computes the derivation. It does not call environment.Derive.
func (d *Derivation) Build(store *odb.Store, environment Environment) (*DerivedPack, error) {
	var commits revwalk.Range
	var tips revwalk.Set
	if err := errors.Join(tips.UnmarshalBinary(d.Tips), commits.Grafts.UnmarshalBinary(d.Grafts)); err != nil {
		return nil, err
	}
	commits.Include = slices.Collect(tips.All())
	walker := revwalk.NewWalker(store, environment.CheckCost)
	objects, repeated, err := walker.SelectHistory(&commits, protocol.Filter{Kind: d.FilterKind, BlobLimit: d.BlobLimit})
	if err != nil {
		return nil, err
	}
	derived := &DerivedPack{}
	if derived.Objects, derived.Repeated, err = encodeSets(&objects, &repeated); err != nil {
		return nil, err
	}
	writer := entryWriter{
		segmentWriter:      segmentWriter{walker: walker, packs: store.ListPacks(), limits: derivedLimits, createSpool: environment.CreateBlob},
		store:              store,
		selection:          &revwalk.Selection{Objects: objects},
		allowsOffsetDeltas: d.AllowsOffsetDeltas,
	}
	if commits.IsSingleCommit() {
		// A fork that has pushed sends a subset. If the entries are a few stored ranges, it
		// reads them from the stored packs; otherwise it needs their lengths in the spool.
		trial := writer
		trial.createSpool = func() (BlobWriter, error) { return nil, errNeedsSpool }
		if err := derived.writeEntries(&trial); !errors.Is(err, errNeedsSpool) {
			return derived, err
		}
		derived.HasEntryLengths, writer.allowsOffsetDeltas = true, false
	}
	return derived, derived.writeEntries(&writer)
}

func (p *DerivedPack) writeEntries(writer *entryWriter) (err error) {
	defer writer.discardSpool()
	lengths := writer.store.GetCache().NewSpace(entryLengthsMemoryBytes).NewBuffer(0)
	defer lengths.Release()
	var varint [binary.MaxVarintLen64]byte
	for location := range writer.selection.Objects.All() {
		offset := writer.size
		if err := writer.addEntry(location); err != nil {
			return err
		}
		if p.HasEntryLengths {
			lengths.Append(binary.AppendUvarint(varint[:0], uint64(writer.size-offset)))
		}
	}
	if err := writer.flushRange(); err != nil {
		return err
	}
	if p.HasEntryLengths {
		p.EntryLengthsOffset = writer.spoolSize
		encoded, err := lengths.Map()
		if err != nil {
			return err
		}
		if err := writer.appendToSpool(encoded); err != nil {
			return err
		}
	}
	p.Segments, p.Size = writer.segments, writer.size
	p.Spool, err = writer.finishSegments()
	return err
}

func encodeSets(first, second *revwalk.Set) (encodedFirst, encodedSecond []byte, err error) {
	if encodedFirst, err = first.MarshalBinary(); err == nil {
		encodedSecond, err = second.MarshalBinary()
	}
	return encodedFirst, encodedSecond, err
}
