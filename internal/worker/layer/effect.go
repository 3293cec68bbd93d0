// Package layer defines what one repository stores itself (a Layer), how that changes
// (an Effect), and how the refs of a chain of layers combine (Refs). It does no I/O.
//
// All values are immutable once built, and successive versions share their memory.
package layer

import (
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple RefEntry RefChange Pack OrdinalRange Totals Effect Summary Contents

// RefEntry is one layer's value of a ref. A zero ID means that the ref does not exist.
type RefEntry struct {
	Ref model.Ref
	// HidesInherited is set on a deletion of a ref that an older layer has.
	HidesInherited bool
}

// IsStored reports whether a layer must keep the entry. Other deletions leave no trace.
func (e *RefEntry) IsStored() bool { return e.HidesInherited || !e.Ref.ID.IsZero() }

// RefChange is a ref update that a client made.
type RefChange struct {
	Entry RefEntry
	Old   object.ID
}

// Pack is a pack and its index. Each is inline unless its extent is set. Only a file has IndexExtent.
type Pack struct {
	// Ordinal orders the packs of a layer, oldest first.
	Ordinal     int64
	Data        []byte `msg:",zerocopy"`
	Index       []byte `msg:",zerocopy"`
	DataExtent  *model.Extent
	IndexExtent *model.Extent
}

// IsInline reports whether Data is set rather than DataExtent.
func (p *Pack) IsInline() bool { return p.DataExtent == nil }

// IsRows reports whether DataExtent is a row extent.
func (p *Pack) IsRows() bool { return p.DataExtent != nil && p.DataExtent.IsRows() }

// GetRowBytes returns the size of the pack if it is a row extent, and otherwise 0.
func (p *Pack) GetRowBytes() int64 {
	if p.IsRows() {
		return p.DataExtent.Size
	}
	return 0
}

// GetSize returns the size of the pack without its index.
func (p *Pack) GetSize() int64 {
	if p.IsInline() {
		return int64(len(p.Data))
	}
	return p.DataExtent.Size
}

// GetInlineBytes returns the memory that Data and Index occupy.
func (p *Pack) GetInlineBytes() int64 { return int64(len(p.Data) + len(p.Index)) }

// ListFiles returns the extents of the pack that are files.
func (p *Pack) ListFiles() (files []model.Extent) {
	for _, extent := range [...]*model.Extent{p.DataExtent, p.IndexExtent} {
		if extent != nil && !extent.IsRows() {
			files = append(files, *extent)
		}
	}
	return files
}

// OrdinalRange selects the packs with Start <= Ordinal < End.
type OrdinalRange struct{ Start, End int64 }

// Contains reports whether ordinal is in the range.
func (r OrdinalRange) Contains(ordinal int64) bool { return r.Start <= ordinal && ordinal < r.End }

// Totals describes all refs of a repository, inherited ones included.
type Totals struct {
	RefCount     int
	RefNameBytes int
}

// FinalTotals marks the version without packs that a deleted repository gets last. No refs have these totals.
var FinalTotals = Totals{RefNameBytes: 1}

// Effect is the difference between two consecutive versions of a layer.
type Effect struct {
	// ID is random. ParentID is the ID of the preceding effect, or 0.
	ID       uint64
	ParentID uint64
	// Time is in Unix milliseconds.
	Time int64
	// Totals holds after the effect.
	Totals Totals
	// CopiedRefs are taken over from flattened ancestors or from a backup, before Changes apply in order.
	// One that is not stored removes the layer's entry, so that the inherited ref applies again.
	CopiedRefs []RefEntry
	Changes    []RefChange
	// RetiredPacks are removed before AddedPacks are inserted.
	RetiredPacks OrdinalRange
	AddedPacks   []*Pack
	// Attributions is that of model.RefEvent. Encode appends it to the tuple, from cluster version 3.
	Attributions model.Attributions `msg:"-"`
	// TimeError is that of model.RefEvent. Unless it is 0, Encode appends it to Attributions.
	TimeError int64 `msg:"-"`
}

// AppendRefEntries appends the entries that the effect writes, in order of application.
func (e *Effect) AppendRefEntries(entries []RefEntry) []RefEntry {
	entries = append(slices.Grow(entries, len(e.CopiedRefs)+len(e.Changes)), e.CopiedRefs...)
	for index := range e.Changes {
		entries = append(entries, e.Changes[index].Entry)
	}
	return entries
}

// GetEvent returns the ref updates of the effect, which produced sequence number seq.
func (e *Effect) GetEvent(seq uint64) model.RefEvent {
	event := model.RefEvent{Seq: seq, Time: e.Time, TimeError: e.TimeError, Updates: make([]model.RefUpdate, len(e.Changes)), Attributions: e.Attributions}
	for index, change := range e.Changes {
		event.Updates[index] = model.RefUpdate{Name: change.Entry.Ref.Name, Old: change.Old, New: change.Entry.Ref.ID}
	}
	return event
}

// Summary is the constant-size part of a layer.
type Summary struct {
	Seq      uint64
	EffectID uint64
	Totals   Totals
	// FormerTips holds earlier branch tips of exponentially increasing age. Some are zero.
	FormerTips []object.ID
}

// Contents is a layer in its stored and exported form.
type Contents struct {
	Summary Summary
	// Refs is sorted by name and Packs by ordinal.
	Refs  []RefEntry
	Packs []*Pack
}
