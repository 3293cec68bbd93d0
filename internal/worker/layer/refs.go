package layer

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// Refs is the immutable set of a repository's refs. It searches the layers from the
// newest to the oldest instead of copying them, so a fork pays nothing for the refs it
// inherits. The zero value is empty.
type Refs struct {
	inherited []*run
	own       []*run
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

// WithMergedAncestor appends ancestor to the zero Refs or to an earlier result. The refs equal those of
// InheritRefs, but they share no memory with the layers and omit all superseded entries and deletions.
func (r Refs) WithMergedAncestor(ancestor *Layer) Refs {
	combined := Refs{inherited: slices.Concat(r.inherited, ancestor.runs)}
	var refCount, entryBytes int
	for ref := range combined.Iterate("") {
		refCount++
		entryBytes += measureEntries([]RefEntry{{Ref: ref}})
	}
	builder := newRunBuilder(refCount, entryBytes)
	for ref := range combined.Iterate("") {
		builder.addEntry(&RefEntry{Ref: ref})
	}
	return Refs{inherited: appendUnlessEmpty(nil, builder.finish()), totals: ancestor.Totals}
}

// GetInheritedBytes returns the memory of the inherited entries.
func (r Refs) GetInheritedBytes() int64 { return (&Layer{runs: r.inherited}).GetRefBytes() }

// IterateDifferences yields the entries of a layer that turns base into r.
func (r Refs) IterateDifferences(base Refs) iter.Seq[RefEntry] {
	return func(yield func(RefEntry) bool) {
		for ref := range r.Iterate("") {
			if baseRef, _ := base.Find(ref.Name); baseRef != ref && !yield(RefEntry{Ref: ref}) {
				return
			}
		}
		for baseRef := range base.Iterate("") {
			if _, exists := r.Find(baseRef.Name); !exists && !yield(RefEntry{Ref: model.Ref{Name: baseRef.Name}, HidesInherited: true}) {
				return
			}
		}
	}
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
		entry, _ := findEntry(r.inherited, value.Name)
		change.Entry.HidesInherited = !entry.Ref.ID.IsZero()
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

// EstimateChangeBytes returns the memory that WithChanges allocates for changeCount changes whose names have nameBytes.
func (r Refs) EstimateChangeBytes(changeCount, nameBytes int) int64 {
	mergedBytes := int64(changeCount)*EntryBytes + int64(nameBytes)
	size := mergedBytes
	for _, older := range slices.Backward(r.own) {
		if older.getLength() > runGrowthFactor*changeCount {
			break
		}
		changeCount += older.getLength()
		mergedBytes += int64(len(older.data))
		size += mergedBytes
	}
	return size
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
	entry, found := findEntry(r.own, name)
	if !found {
		entry, _ = findEntry(r.inherited, name)
	}
	if entry.Ref.ID.IsZero() {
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

// cursor is a position in a run, and the name there.
type cursor struct {
	run   *run
	index int
	name  string
}

// advance reports whether there is a further entry.
func (c *cursor) advance() bool {
	c.index++
	if c.index == c.run.getLength() {
		return false
	}
	c.name = c.run.getName(c.index)
	return true
}

func (r Refs) scanRefs(start, prefix string, yield func(model.Ref) bool) {
	cursors := make([]cursor, 0, 8)
	for _, runs := range [...][]*run{r.inherited, r.own} {
		for _, run := range runs {
			if index, _ := run.searchName(start); index < run.getLength() {
				cursors = append(cursors, cursor{run, index, run.getName(index)})
			}
		}
	}
	var entry RefEntry
	previousName := ""
	for len(cursors) > 0 {
		firstIndex, nextName := findFirstCursor(cursors)
		first := &cursors[firstIndex]
		// The entries before nextName need no comparison with the other runs.
		for isFirst := true; isFirst; isFirst = nextName == "" || first.name < nextName {
			if !strings.HasPrefix(first.name, prefix) {
				return
			}
			if encoded := first.run.getEncoded(first.index); first.name != previousName && encoded.exists() {
				encoded.decode(&entry)
				if !yield(entry.Ref) {
					return
				}
			}
			previousName = first.name
			if !first.advance() {
				cursors = slices.Delete(cursors, firstIndex, firstIndex+1)
				break
			}
		}
	}
}

// findFirstCursor returns the newest cursor with the smallest name, and the smallest name of the others or "".
func findFirstCursor(cursors []cursor) (firstIndex int, nextName string) {
	for index := 1; index < len(cursors); index++ {
		name := cursors[index].name
		if name <= cursors[firstIndex].name {
			firstIndex, nextName = index, cursors[firstIndex].name
		} else if nextName == "" || name < nextName {
			nextName = name
		}
	}
	return firstIndex, nextName
}

// FindDirectoryRef returns a ref whose name is a directory of name, or "".
func (r Refs) FindDirectoryRef(name string) string {
	for _, runs := range [...][]*run{r.inherited, r.own} {
		for _, run := range runs {
			for directory := range IterateDirectories(name, run.getLength(), run.getName) {
				if _, exists := r.Find(directory); exists {
					return directory
				}
			}
		}
	}
	return ""
}

// IterateDirectories yields the directories of name that are among count sorted names. Such a
// directory is also a prefix of the predecessor of name, so most need no search of their own.
func IterateDirectories(name string, count int, getName func(index int) string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := strings.LastIndexByte(name, '/'); end > 0; {
			directory := name[:end]
			index, found := sort.Find(count, func(index int) int { return strings.Compare(directory, getName(index)) })
			if found && !yield(directory) || index == 0 {
				return
			}
			sharedLength := countSharedBytes(getName(index-1), directory)
			end = strings.LastIndexByte(directory[:sharedLength+1], '/')
		}
	}
}

// FindOverridden returns the inherited id of the ref name if the repository has changed or deleted it, and else the zero id.
func (r Refs) FindOverridden(name string) object.ID {
	if _, isOwn := findEntry(r.own, name); !isOwn {
		return object.ID{}
	}
	entry, _ := findEntry(r.inherited, name)
	return entry.Ref.ID
}

// IterateOverridden yields inherited refs that the repository has changed or deleted.
// It examines at most limit entries of each run.
func (r Refs) IterateOverridden(limit int) iter.Seq[model.Ref] {
	return func(yield func(model.Ref) bool) {
		for _, run := range r.own {
			for index := range min(limit, run.getLength()) {
				entry, _ := findEntry(r.inherited, run.getName(index))
				if !entry.Ref.ID.IsZero() && !yield(entry.Ref) {
					return
				}
			}
		}
	}
}
