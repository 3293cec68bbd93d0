package layer

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/support/status"
)

const maxFormerTips = 8

// Advance returns the summary after effect. It fails with status.Corrupt if effect
// belongs to another history.
func (s Summary) Advance(effect *Effect) (Summary, error) {
	if effect.ParentID != s.EffectID {
		return s, status.Errorf(status.Corrupt, "effect %d follows effect id %x, but the state at seq %d has effect id %x",
			s.Seq+1, effect.ParentID, s.Seq, s.EffectID)
	}
	s.Seq, s.EffectID, s.Totals = s.Seq+1, effect.ID, effect.Totals
	for index := range effect.Changes {
		change := &effect.Changes[index]
		if !change.Old.IsZero() && strings.HasPrefix(change.Entry.Ref.Name, protocol.BranchPrefix) {
			// Slot n is overwritten about every 4^n effects.
			slot := min(bits.TrailingZeros64(s.Seq)/2, maxFormerTips-1)
			tips := make([]object.ID, max(len(s.FormerTips), slot+1))
			copy(tips, s.FormerTips)
			tips[slot], s.FormerTips = change.Old, tips
			break
		}
	}
	return s, nil
}

// Layer is what one repository has stored itself at one sequence number.
// The zero value is the empty layer at sequence number 0.
type Layer struct {
	Summary
	// Packs is sorted by ordinal.
	Packs []*Pack
	// InlineBytes and RowBytes are the sums of GetInlineBytes and GetRowBytes over Packs.
	InlineBytes, RowBytes int64
	// OmittedRefBytes is the GetRefBytes of the layer that this one is the WithoutRefs of.
	OmittedRefBytes int64
	runs            []*run
}

// New returns the layer with the given contents, which it takes over.
func New(contents *Contents) *Layer {
	layer := &Layer{Summary: contents.Summary, Packs: contents.Packs}
	if len(contents.Refs) > 0 {
		layer.runs = []*run{newRun(contents.Refs)}
	}
	for _, pack := range layer.Packs {
		layer.addPackSizes(pack, 1)
	}
	return layer
}

// GetContents reverses New.
func (l *Layer) GetContents() *Contents {
	return &Contents{Summary: l.Summary, Refs: MergeRefEntries(l), Packs: l.Packs}
}

// WithoutRefs returns a copy that keeps no ref entry in memory.
func (l *Layer) WithoutRefs() *Layer {
	reduced := *l
	reduced.runs, reduced.OmittedRefBytes = nil, l.OmittedRefBytes+l.GetRefBytes()
	return &reduced
}

// MergeRefEntries returns, sorted by name, the newest stored entry of each ref in
// layers, which are ordered oldest first. The names alias the layers.
func MergeRefEntries(layers ...*Layer) []RefEntry {
	merged := emptyRun
	for _, layer := range layers {
		merged = mergeRuns(merged, flattenRuns(layer.runs), false)
	}
	return merged.listEntries()
}

// IterateRefEntries yields the result of MergeRefEntries in no particular order, and copies no layer.
func IterateRefEntries(layers ...*Layer) iter.Seq[RefEntry] {
	return func(yield func(RefEntry) bool) {
		var entry RefEntry
		isOverriding := func(newer *Layer) bool { return newer.HasRefEntry(entry.Ref.Name) }
		for layerIndex, layer := range layers {
			for runIndex, run := range layer.runs {
				for index := range run.getLength() {
					run.getEncoded(index).decode(&entry)
					_, isReplaced := findEntry(layer.runs[runIndex+1:], entry.Ref.Name)
					if entry.IsStored() && !isReplaced && !slices.ContainsFunc(layers[layerIndex+1:], isOverriding) && !yield(entry) {
						return
					}
				}
			}
		}
	}
}

// HasRefEntry reports whether the layer overrides what older layers say about name.
func (l *Layer) HasRefEntry(name string) bool {
	entry, _ := findEntry(l.runs, name)
	return entry.IsStored()
}

// GetRefBytes returns the memory that the layer's ref entries occupy.
func (l *Layer) GetRefBytes() (size int64) {
	for _, run := range l.runs {
		size += int64(unsafe.Sizeof(*run)) + int64(len(run.data))
	}
	return size
}

// GetDecodedRefBytes approximates the memory of the layer's entries as a list of RefEntry.
func (l *Layer) GetDecodedRefBytes() (size int64) {
	for _, run := range l.runs {
		size += int64(len(run.data)) + int64(run.getLength())*(EntryBytes-int64(entryHeaderBytes+offsetBytes+object.SHA1.Size()))
	}
	return size
}

// GetUnsharedRefBytes returns the part of GetRefBytes that l does not share with other.
func (l *Layer) GetUnsharedRefBytes(other *Layer) int64 {
	return (&Layer{runs: l.runs[l.countSharedRuns(other):]}).GetRefBytes()
}

// Apply returns the layer after effects. It fails like Summary.Advance.
func (l *Layer) Apply(effects []Effect) (*Layer, error) {
	next := *l
	next.Packs = append(make([]*Pack, 0, len(l.Packs)+len(effects)), l.Packs...)
	var entries []RefEntry
	removesOverride := false
	for index := range effects {
		effect := &effects[index]
		var err error
		if next.Summary, err = next.Advance(effect); err != nil {
			return nil, err
		}
		next.applyPacks(effect)
		entries = effect.AppendRefEntries(entries)
		removesOverride = removesOverride || slices.ContainsFunc(effect.CopiedRefs, func(entry RefEntry) bool { return !entry.IsStored() })
	}
	next.runs = appendRun(l.runs, entries)
	if removesOverride { // In a newer run, that entry would hide the inherited ref.
		next.runs = appendUnlessEmpty(nil, flattenRuns(next.runs))
	}
	return &next, nil
}

// applyPacks modifies l.Packs in place.
func (l *Layer) applyPacks(effect *Effect) {
	if retired := effect.RetiredPacks; retired.Start < retired.End {
		start, end := l.SearchPack(retired.Start), l.SearchPack(retired.End)
		for _, pack := range l.Packs[start:end] {
			l.addPackSizes(pack, -1)
		}
		l.Packs = slices.Delete(l.Packs, start, end)
	}
	for _, pack := range effect.AddedPacks {
		l.Packs = slices.Insert(l.Packs, l.SearchPack(pack.Ordinal), pack)
		l.addPackSizes(pack, 1)
	}
}

func (l *Layer) addPackSizes(pack *Pack, sign int64) {
	l.InlineBytes += sign * pack.GetInlineBytes()
	l.RowBytes += sign * pack.GetRowBytes()
}

// SearchPack returns the index of the first pack whose ordinal is at least ordinal.
func (l *Layer) SearchPack(ordinal int64) int {
	index, _ := slices.BinarySearchFunc(l.Packs, ordinal, func(pack *Pack, ordinal int64) int {
		return cmp.Compare(pack.Ordinal, ordinal)
	})
	return index
}
