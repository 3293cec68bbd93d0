package layer

import (
	"slices"
	"unsafe"

	"gitfleet/internal/model"
)

// A layer's refs are a list of runs, oldest first, whose lengths decrease geometrically. So an
// update copies O(log n) entries on average and leaves every earlier version intact. No run is
// empty, and the oldest holds only stored entries.

const runGrowthFactor = 4

// EntryBytes is the memory of a RefEntry without its name.
const EntryBytes = int64(unsafe.Sizeof(RefEntry{}))

var emptyRun = newRun(nil)

// appendRun returns runs overridden by entries, of which later ones win.
func appendRun(runs []*run, entries []RefEntry) []*run {
	if len(entries) == 0 {
		return runs
	}
	return appendSortedRun(runs, sortEntries(entries, len(runs) == 0))
}

// appendSortedRun returns runs overridden by newest, which has only stored entries if runs is empty.
func appendSortedRun(runs []*run, newest *run) []*run {
	for len(runs) > 0 && runs[len(runs)-1].getLength() <= runGrowthFactor*newest.getLength() {
		newest = mergeRuns(runs[len(runs)-1], newest, len(runs) == 1)
		runs = runs[:len(runs)-1]
	}
	return appendUnlessEmpty(runs, newest)
}

// appendUnlessEmpty returns a new list, which keeps no merged run reachable.
func appendUnlessEmpty(runs []*run, newest *run) []*run {
	if newest.getLength() == 0 {
		return slices.Concat(runs)
	}
	return append(slices.Clip(runs), newest)
}

// sortEntries returns the last entry of each name. With storedOnly, it drops those that are not stored.
func sortEntries(entries []RefEntry, storedOnly bool) *run {
	order := sortByName(entries)
	builder := newRunBuilder(len(entries), measureEntries(entries))
	for position, key := range order {
		entry := &entries[key.getIndex()]
		isOverridden := position+1 < len(order) && entries[order[position+1].getIndex()].Ref.Name == entry.Ref.Name
		if !isOverridden && (!storedOnly || entry.IsStored()) {
			builder.addEntry(entry)
		}
	}
	return builder.finish()
}

// mergeRuns may return one of its arguments. With storedOnly, it drops the entries of newer that are not stored.
func mergeRuns(older, newer *run, storedOnly bool) *run {
	olderCount, newerCount := older.getLength(), newer.getLength()
	if newerCount == 0 {
		return older
	}
	if olderCount == 0 && !storedOnly {
		return newer
	}
	builder := newRunBuilder(olderCount+newerCount, older.getOffset(olderCount)+newer.getOffset(newerCount))
	start := 0
	for index := range newerCount {
		entry := newer.getEncoded(index)
		end, found := older.searchFrom(entry.getName(), start)
		builder.copyRange(older, start, end)
		start = end
		if found {
			start++
		}
		if !storedOnly || entry.isStored() {
			builder.copyRange(newer, index, index+1)
		}
	}
	builder.copyRange(older, start, olderCount)
	return builder.finish()
}

// flattenRuns returns the stored entries of a layer.
func flattenRuns(runs []*run) *run {
	merged := emptyRun
	for index, older := range slices.Backward(runs) {
		merged = mergeRuns(older, merged, index == 0)
	}
	return merged
}

// findEntry returns the newest entry of name. Without one, the result is not stored.
func findEntry(runs []*run, name string) (entry RefEntry, found bool) {
	for _, run := range slices.Backward(runs) {
		if index, found := run.searchName(name); found {
			run.getEncoded(index).decode(&entry)
			return entry, true
		}
	}
	return RefEntry{Ref: model.Ref{Name: name}}, false
}
