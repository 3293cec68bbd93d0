package catalog

import (
	"cmp"
	"iter"
	"strings"
	"sync"

	"github.com/google/btree"
)

// keyRange holds the keys from start up to, but without, end.
type keyRange struct{ start, end string }

// shadowedRanges holds disjoint ranges in which a dirty row replaces or deletes every stored row.
// Without it, each scan of a queue would step over all rows that were removed since the last
// checkpoint. It has its own mutex, because scans may run together.
type shadowedRanges struct {
	mutex  sync.Mutex
	ranges *btree.BTreeG[keyRange]
}

func newShadowedRanges() *shadowedRanges {
	return &shadowedRanges{ranges: btree.NewG(16, func(a, b keyRange) bool { return a.end < b.end })}
}

// findRange returns the first range whose end is at least key, or the zero value.
func (s *shadowedRanges) findRange(key string) (found keyRange) {
	s.ranges.AscendGreaterOrEqual(keyRange{end: key}, func(candidate keyRange) bool {
		found = candidate
		return false
	})
	return found
}

// findEnd returns the end of the range that contains key, or "".
func (s *shadowedRanges) findEnd(key string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.findRange(key + "\x00"); found.start <= key {
		return found.end
	}
	return ""
}

// addRange merges added with the ranges that it overlaps or touches.
func (s *shadowedRanges) addRange(added keyRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for other := s.findRange(added.start); other.end != "" && other.start <= added.end; other = s.findRange(added.start) {
		s.ranges.Delete(other)
		added = keyRange{min(added.start, other.start), max(added.end, other.end)}
	}
	s.ranges.ReplaceOrInsert(added)
}

// scanStoredRows is Store.Scan without the keys that have a dirty row.
func (o *overlay) scanStoredRows(prefix, start string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var run keyRange // The shadowed keys since the last result.
	seek:
		for key, data := range o.store.Scan(prefix, start) {
			if o.rows[key] != nil {
				run = keyRange{cmp.Or(run.start, key), key + "\x00"}
				end := o.shadowed.findEnd(key)
				if end == "" {
					continue
				}
				if run.end, start = end, end; strings.HasPrefix(end, prefix) {
					goto seek
				}
				break
			}
			if run.start != "" {
				o.shadowed.addRange(keyRange{run.start, key})
			}
			if run = (keyRange{}); !yield(key, data) {
				return
			}
		}
		if run.start != "" {
			o.shadowed.addRange(run)
		}
	}
}

// scanRows yields the key suffixes and values of the rows under prefix from the suffix start.
// The caller does not write during the scan.
func scanRows[T any, P rowPointer[T]](o *overlay, prefix, start string) iter.Seq2[string, P] {
	return func(yield func(string, P) bool) {
		cursor, proceed := prefix+start, true
		// yieldDirty yields the overlay's rows from cursor up to end, or to the end of the prefix if end is empty.
		yieldDirty := func(end string) {
			o.sortedRows.AscendGreaterOrEqual(&dirtyRow{key: cursor}, func(row *dirtyRow) bool {
				if !strings.HasPrefix(row.key, prefix) || end != "" && row.key > end {
					return false
				}
				proceed = yield(row.key[len(prefix):], row.value.(P))
				return proceed
			})
			cursor = end
		}
		for key, data := range o.scanStoredRows(prefix, cursor) {
			if yieldDirty(key); !proceed || !yield(key[len(prefix):], decodeRow[T, P](key, data)) {
				return
			}
		}
		yieldDirty("")
	}
}

// findFirstRow returns the first result of scanRows, or a nil row.
func findFirstRow[T any, P rowPointer[T]](o *overlay, prefix, start string) (suffix string, row P) {
	for suffix, row := range scanRows[T, P](o, prefix, start) {
		return suffix, row
	}
	return "", nil
}
