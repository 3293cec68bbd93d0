package layer

import (
	"bytes"
	"slices"
	"unsafe"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Delta

// Delta turns one version of a layer, its base, into any other version, older or newer.
type Delta struct {
	// BaseEffectID is 0 if the base is the empty layer, so that the delta holds a whole layer.
	BaseEffectID uint64
	Summary      Summary
	// An entry of Refs that is not stored removes the base's entry.
	Refs *run
	// RemovedOrdinals is sorted. Those packs are removed before AddedPacks are inserted.
	RemovedOrdinals []int64
	AddedPacks      []*Pack
}

// GetSnapshot returns the name of this version of repo's layer.
func (s Summary) GetSnapshot(repo model.RepoID) model.LayerID {
	return model.LayerID{Repo: repo, Seq: s.Seq, EffectID: s.EffectID}
}

// ComputeDelta returns the delta from base to l. It skips the refs whose memory both share.
func (l *Layer) ComputeDelta(base *Layer) *Delta {
	delta := &Delta{BaseEffectID: base.EffectID, Summary: l.Summary, Refs: l.listChangedRefs(base)}
	for _, pack := range base.Packs {
		if !pack.equals(l.findPack(pack.Ordinal)) {
			delta.RemovedOrdinals = append(delta.RemovedOrdinals, pack.Ordinal)
		}
	}
	for _, pack := range l.Packs {
		if !pack.equals(base.findPack(pack.Ordinal)) {
			delta.AddedPacks = append(delta.AddedPacks, pack)
		}
	}
	return delta
}

func (l *Layer) listChangedRefs(base *Layer) *run {
	if len(base.runs) == 0 {
		return flattenRuns(l.runs)
	}
	sharedCount := l.countSharedRuns(base)
	candidates := emptyRun
	for _, unshared := range slices.Concat(base.runs[sharedCount:], l.runs[sharedCount:]) {
		candidates = mergeRuns(candidates, unshared, false)
	}
	var changed []RefEntry
	for index := range candidates.getLength() {
		name := candidates.getName(index)
		entry, _ := findEntry(l.runs, name)
		if baseEntry, _ := findEntry(base.runs, name); entry != baseEntry {
			changed = append(changed, entry)
		}
	}
	return newRun(changed)
}

// countSharedRuns returns the number of leading runs that l and other have in the same memory.
func (l *Layer) countSharedRuns(other *Layer) (count int) {
	for count < min(len(l.runs), len(other.runs)) && l.runs[count] == other.runs[count] {
		count++
	}
	return count
}

// findPack returns the pack with ordinal, or nil.
func (l *Layer) findPack(ordinal int64) *Pack {
	if index := l.SearchPack(ordinal); index < len(l.Packs) && l.Packs[index].Ordinal == ordinal {
		return l.Packs[index]
	}
	return nil
}

// equals compares contents, because compaction reuses ordinals. other may be nil.
func (p *Pack) equals(other *Pack) bool {
	return p == other || other != nil && bytes.Equal(p.Data, other.Data) && bytes.Equal(p.Index, other.Index) &&
		p.IsInline() == other.IsInline() && (p.IsInline() || *p.DataExtent == *other.DataExtent)
}

// ApplyDelta takes over delta and returns its result, which shares the unchanged packs and refs
// with l. It fails with status.Corrupt unless the base of delta is l or the empty layer.
func (l *Layer) ApplyDelta(delta *Delta) (*Layer, error) {
	refs := delta.Refs
	if refs == nil {
		return nil, status.Errorf(status.Corrupt, "the delta to seq %d has nil instead of a list of refs", delta.Summary.Seq)
	}
	if delta.BaseEffectID == 0 {
		whole := New(&Contents{Summary: delta.Summary, Packs: delta.AddedPacks})
		whole.runs = appendUnlessEmpty(nil, refs)
		return whole, nil
	}
	if delta.BaseEffectID != l.EffectID {
		return nil, status.Errorf(status.Corrupt, "the delta to seq %d has base effect id %x, expected %x",
			delta.Summary.Seq, delta.BaseEffectID, l.EffectID)
	}
	kept := slices.DeleteFunc(slices.Clone(l.Packs), func(pack *Pack) bool {
		_, isRemoved := slices.BinarySearch(delta.RemovedOrdinals, pack.Ordinal)
		return isRemoved
	})
	next := New(&Contents{Summary: delta.Summary, Packs: kept})
	next.applyPacks(&Effect{AddedPacks: delta.AddedPacks})
	if refs.hasUnstoredEntry() {
		// In a newer run, the entry of a removed override would hide the inherited ref.
		next.runs = appendUnlessEmpty(nil, mergeRuns(flattenRuns(l.runs), refs, true))
	} else {
		next.runs = appendSortedRun(l.runs, refs)
	}
	return next, nil
}

// ApplyEncodedDelta is Decode followed by ApplyDelta.
func (l *Layer) ApplyEncodedDelta(encoded []byte) (*Layer, error) {
	var delta Delta
	if err := Decode(encoded, &delta); err != nil {
		return nil, err
	}
	CopyPacks(delta.AddedPacks)
	return l.ApplyDelta(&delta)
}

// EstimateUnsharedBytes returns the memory that l occupies in addition to other.
func (l *Layer) EstimateUnsharedBytes(other *Layer) int64 {
	size := int64(unsafe.Sizeof(*l)) + int64(l.Msgsize()) + l.GetUnsharedRefBytes(other)
	for _, pack := range l.Packs {
		if size += int64(unsafe.Sizeof(pack)); pack != other.findPack(pack.Ordinal) {
			size += int64(unsafe.Sizeof(*pack)) + pack.GetInlineBytes()
		}
	}
	return size
}
