package layer

import (
	"iter"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// Refs is the immutable set of a repository's refs. It searches the layers from the
// newest to the oldest instead of copying them, so a fork pays nothing for the refs it
// inherits. The zero value is empty.
type Refs struct {
	inherited []run
	own       []run
	totals    Totals
}

// InheritRefs returns the refs of an untouched fork of ancestors, which are ordered oldest first.
func InheritRefs(ancestors []*Layer) Refs {
	var refs Refs
	for _, ancestor := range ancestors {
		refs.inherited = append(refs.inherited, ancestor.runs...)
		refs.totals = ancestor.Totals
	}
	return refs
}

// WithLayer returns the result of InheritRefs overridden by the repository's own layer.
func (r Refs) WithLayer(own *Layer) Refs {
	if own.Seq > 0 {
		r.own, r.totals = own.runs, own.Totals
	}
	return r
}

// NewChange describes setting a ref, whose current id is old, to value.
func (r Refs) NewChange(value model.Ref, old object.ID) RefChange {
	change := RefChange{Entry: RefEntry{Ref: value}, Old: old}
	if value.ID.IsZero() {
		entry := findEntry(r.inherited, value.Name)
		change.Entry.HidesInherited = entry != nil && !entry.Ref.ID.IsZero()
	}
	return change
}

// WithChanges returns the refs after changes.
func (r Refs) WithChanges(changes []RefChange) Refs {
	entries := make([]RefEntry, len(changes))
	for index := range changes {
		entries[index] = changes[index].Entry
		r.totals = r.totals.Add(&changes[index])
	}
	r.own = appendRun(r.own, entries)
	return r
}

// EstimateChangeBytes returns the memory that WithChanges allocates for changeCount changes.
func (r Refs) EstimateChangeBytes(changeCount int) int64 {
	copiedCount := changeCount
	for _, older := range slices.Backward(r.own) {
		if len(older.entries) > runGrowthFactor*changeCount {
			break
		}
		changeCount += len(older.entries)
		copiedCount += changeCount
	}
	return int64(copiedCount) * EntryBytes
}

// Add returns the totals after change.
func (t Totals) Add(change *RefChange) Totals {
	difference := 0
	if !change.Entry.Ref.ID.IsZero() {
		difference++
	}
	if !change.Old.IsZero() {
		difference--
	}
	return Totals{t.RefCount + difference, t.RefNameBytes + difference*len(change.Entry.Ref.Name)}
}

// GetTotals returns the number of refs and the total length of their names.
func (r Refs) GetTotals() Totals { return r.totals }

// Len returns the number of refs.
func (r Refs) Len() int { return r.totals.RefCount }

// Find returns the ref with the given full name.
func (r Refs) Find(name string) (model.Ref, bool) {
	entry := findEntry(r.own, name)
	if entry == nil {
		entry = findEntry(r.inherited, name)
	}
	if entry == nil || entry.Ref.ID.IsZero() {
		return model.Ref{}, false
	}
	return entry.Ref, true
}

// Iterate yields, in byte order, the refs whose name starts with prefix.
func (r Refs) Iterate(prefix string) iter.Seq[model.Ref] {
	return func(yield func(model.Ref) bool) { r.scanRefs(prefix, prefix, yield) }
}

// IterateFrom yields, in byte order, the refs whose name is at least start.
func (r Refs) IterateFrom(start string) iter.Seq[model.Ref] {
	return func(yield func(model.Ref) bool) { r.scanRefs(start, "", yield) }
}

func (r Refs) scanRefs(start, prefix string, yield func(model.Ref) bool) {
	cursors := make([][]RefEntry, 0, 8)
	for _, runs := range [...][]run{r.inherited, r.own} {
		for _, run := range runs {
			if index, _ := searchEntries(run.entries, start); index < len(run.entries) {
				cursors = append(cursors, run.entries[index:])
			}
		}
	}
	for {
		entry := popFirstEntry(cursors)
		if entry == nil || !strings.HasPrefix(entry.Ref.Name, prefix) {
			return
		}
		if !entry.Ref.ID.IsZero() && !yield(entry.Ref) {
			return
		}
	}
}

// popFirstEntry advances cursors past the smallest name and returns its newest entry, or nil.
func popFirstEntry(cursors [][]RefEntry) *RefEntry {
	var first *RefEntry
	firstIndex := 0
	for index, cursor := range cursors {
		if len(cursor) == 0 {
			continue
		}
		if first != nil {
			order := strings.Compare(cursor[0].Ref.Name, first.Ref.Name)
			if order > 0 {
				continue
			}
			if order == 0 {
				cursors[firstIndex] = cursors[firstIndex][1:] // The newer run overrides this entry.
			}
		}
		first, firstIndex = &cursor[0], index
	}
	if first != nil {
		cursors[firstIndex] = cursors[firstIndex][1:]
	}
	return first
}

// IterateOverridden yields inherited refs that the repository has changed or deleted.
// It examines at most limit entries of each run.
func (r Refs) IterateOverridden(limit int) iter.Seq[model.Ref] {
	return func(yield func(model.Ref) bool) {
		for _, run := range r.own {
			for index := range min(limit, len(run.entries)) {
				entry := findEntry(r.inherited, run.entries[index].Ref.Name)
				if entry != nil && !entry.Ref.ID.IsZero() && !yield(entry.Ref) {
					return
				}
			}
		}
	}
}
