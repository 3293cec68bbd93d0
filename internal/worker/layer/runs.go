package layer

import (
	"slices"
	"sort"
	"strings"
	"unsafe"
)

// run is a list of entries with distinct names in byte order. A layer's refs are a list
// of runs, oldest first, whose lengths decrease geometrically. So an update copies
// O(log n) entries on average and leaves every earlier version intact. The oldest run
// holds only stored entries.
type run struct {
	entries   []RefEntry
	nameBytes int64
}

const runGrowthFactor = 4

// EntryBytes is the memory of a RefEntry without its name.
const EntryBytes = int64(unsafe.Sizeof(RefEntry{}))

func newRun(entries []RefEntry) run {
	created := run{entries: entries}
	for index := range entries {
		created.nameBytes += int64(len(entries[index].Ref.Name))
	}
	return created
}

// appendRun returns runs overridden by entries, of which later ones win. It reorders entries.
func appendRun(runs []run, entries []RefEntry) []run {
	if len(entries) == 0 {
		return runs
	}
	slices.Reverse(entries)
	slices.SortStableFunc(entries, func(a, b RefEntry) int { return strings.Compare(a.Ref.Name, b.Ref.Name) })
	entries = slices.CompactFunc(entries, func(a, b RefEntry) bool { return a.Ref.Name == b.Ref.Name })
	if len(runs) == 0 {
		entries = mergeEntries(nil, entries, true)
	}
	for len(runs) > 0 && len(runs[len(runs)-1].entries) <= runGrowthFactor*len(entries) {
		entries = mergeEntries(runs[len(runs)-1].entries, entries, len(runs) == 1)
		runs = runs[:len(runs)-1]
	}
	return append(slices.Clip(runs), newRun(entries))
}

// mergeEntries merges two sorted lists and may return one of them. With storedOnly,
// it drops the entries of newer that are not stored.
func mergeEntries(older, newer []RefEntry, storedOnly bool) []RefEntry {
	if len(newer) == 0 {
		return older
	}
	if len(older) == 0 && !storedOnly {
		return newer
	}
	merged := make([]RefEntry, 0, len(older)+len(newer))
	for index := range newer {
		entry := &newer[index]
		count, found := searchEntries(older, entry.Ref.Name)
		merged, older = append(merged, older[:count]...), older[count:]
		if found {
			older = older[1:]
		}
		if !storedOnly || entry.IsStored() {
			merged = append(merged, *entry)
		}
	}
	return append(merged, older...)
}

func searchEntries(entries []RefEntry, name string) (index int, found bool) {
	return sort.Find(len(entries), func(index int) int { return strings.Compare(name, entries[index].Ref.Name) })
}

// findEntry returns the newest entry of name, or nil.
func findEntry(runs []run, name string) *RefEntry {
	for _, run := range slices.Backward(runs) {
		if index, found := searchEntries(run.entries, name); found {
			return &run.entries[index]
		}
	}
	return nil
}
