package layer

import "slices"

// A sortKey is keyBytes of an entry's name, followed by the entry's index. Sorting these
// integers is several times faster than comparing names, and it is stable.
type sortKey uint64

const (
	keyBytes  = 5
	indexBits = 64 - 8*keyBytes
)

func newSortKey(nameSuffix string, index int) (key sortKey) {
	for position := range keyBytes {
		key <<= 8
		if position < len(nameSuffix) {
			key |= sortKey(nameSuffix[position])
		}
	}
	return key<<indexBits | sortKey(index)
}

func (k sortKey) getIndex() int { return int(k & (1<<indexBits - 1)) }

// sortByName returns the indexes of entries in byte order of their names, which contain no NUL.
func sortByName(entries []RefEntry) []sortKey {
	keys := make([]sortKey, len(entries))
	for index := range keys {
		keys[index] = sortKey(index)
	}
	sortSuffixes(entries, keys, 0)
	return keys
}

// sortSuffixes sorts the keys of names whose first offset bytes are equal.
func sortSuffixes(entries []RefEntry, keys []sortKey, offset int) {
	if len(keys) < 2 {
		return
	}
	getSuffix := func(key sortKey) string {
		name := entries[key.getIndex()].Ref.Name
		return name[min(offset, len(name)):]
	}
	shared, maxLength := getSuffix(keys[0]), 0
	for _, key := range keys {
		suffix := getSuffix(key)
		shared, maxLength = shared[:countSharedBytes(shared, suffix)], max(maxLength, len(suffix))
	}
	if maxLength == len(shared) {
		return
	}
	offset += len(shared)
	for position, key := range keys {
		keys[position] = newSortKey(getSuffix(key), key.getIndex())
	}
	slices.Sort(keys)
	for len(keys) > 0 {
		count := 1
		for count < len(keys) && keys[count]>>indexBits == keys[0]>>indexBits {
			count++
		}
		sortSuffixes(entries, keys[:count], offset+keyBytes)
		keys = keys[count:]
	}
}

// countSharedBytes returns the length of the longest common prefix.
func countSharedBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
