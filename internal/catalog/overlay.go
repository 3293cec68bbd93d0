package catalog

import (
	"fmt"
	"iter"
	"strings"

	"github.com/google/btree"
	"github.com/tinylib/msgp/msgp"
)

// Store reads the rows of a shard's last checkpoint. It does not return from a failed read,
// because a replica that skipped a row would diverge.
type Store interface {
	// Get returns the value of key, or nil.
	Get(key string) []byte
	// Scan yields, in order, the rows whose key has prefix and is at least start.
	// A value is valid until the next one is yielded.
	Scan(prefix, start string) iter.Seq2[string, []byte]
}

// overlay holds the rows written since the last checkpoint, decoded, above a Store.
// Values are immutable once written.
type overlay struct {
	store Store
	rows  *btree.BTreeG[dirtyRow]
	// applied is the index of the entry being applied, captured that of the last checkpoint begun.
	applied, captured uint64
}

type dirtyRow struct {
	key string
	// value is nil for a deleted row.
	value     msgp.Marshaler
	writtenAt uint64
	// insertedAt is the log index before which the key was in no checkpoint, or 0.
	insertedAt uint64
}

type rowPointer[T any] interface {
	*T
	msgp.Unmarshaler
}

func newDirtyRows() *btree.BTreeG[dirtyRow] {
	return btree.NewG(16, func(a, b dirtyRow) bool { return a.key < b.key })
}

// insertRow writes a row whose key is known to be absent.
func (o *overlay) insertRow(key string, value msgp.Marshaler) { o.writeRow(key, value, o.applied) }

// putRow writes a row whose key may exist.
func (o *overlay) putRow(key string, value msgp.Marshaler) { o.writeRow(key, value, 0) }

func (o *overlay) removeRow(key string) { o.writeRow(key, nil, 0) }

func (o *overlay) writeRow(key string, value msgp.Marshaler, insertedAt uint64) {
	row := dirtyRow{key: key, value: value, writtenAt: o.applied, insertedAt: insertedAt}
	if previous, found := o.rows.Get(row); found {
		row.insertedAt = previous.insertedAt
	}
	if value == nil && row.insertedAt > o.captured {
		o.rows.Delete(row) // No checkpoint has the key, so it needs no tombstone.
		return
	}
	o.rows.ReplaceOrInsert(row)
}

// getRow returns the row under key, or nil.
func getRow[T any, P rowPointer[T]](o *overlay, key string) P {
	if row, found := o.rows.Get(dirtyRow{key: key}); found {
		value, _ := row.value.(P)
		return value
	}
	if data := o.store.Get(key); data != nil {
		return decodeRow[T, P](key, data)
	}
	return nil
}

// scanRows yields the key suffixes and values of the rows under prefix from the suffix start.
// The caller does not write during the scan.
func scanRows[T any, P rowPointer[T]](o *overlay, prefix, start string) iter.Seq2[string, P] {
	return func(yield func(string, P) bool) {
		cursor, proceed := prefix+start, true
		// yieldDirty yields the overlay's rows from cursor through last, or through the end of
		// the prefix if last is empty, and reports whether one of them replaces last.
		yieldDirty := func(last string) (replaced bool) {
			o.rows.AscendGreaterOrEqual(dirtyRow{key: cursor}, func(row dirtyRow) bool {
				if !strings.HasPrefix(row.key, prefix) || last != "" && row.key > last {
					return false
				}
				replaced = row.key == last
				proceed = row.value == nil || yield(row.key[len(prefix):], row.value.(P))
				return proceed
			})
			cursor = last + "\x00"
			return replaced
		}
		for key, data := range o.store.Scan(prefix, cursor) {
			if replaced := yieldDirty(key); proceed && !replaced {
				proceed = yield(key[len(prefix):], decodeRow[T, P](key, data))
			}
			if !proceed {
				return
			}
		}
		yieldDirty("")
	}
}

func decodeRow[T any, P rowPointer[T]](key string, data []byte) P {
	value := P(new(T))
	if _, err := value.UnmarshalMsg(data); err != nil {
		panic(fmt.Sprintf("catalog row %q is not a %T: %v", key, value, err))
	}
	return value
}

func appendValue(buffer []byte, value msgp.Marshaler) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer
}
