package catalog

import (
	"fmt"
	"iter"
	"strings"

	"github.com/google/btree"
	lru "github.com/hashicorp/golang-lru/v2"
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

// cachedRowCount bounds the decoded rows of the Store that one shard keeps. Each repository in
// use has up to four, of about 1 KB together.
const cachedRowCount = 4096

// overlay holds the rows written since the last checkpoint, decoded, above a Store.
// Values are immutable once written.
type overlay struct {
	store Store
	rows  map[string]*dirtyRow
	// sortedRows has the elements of rows that are not deleted, in key order.
	sortedRows *btree.BTreeG[*dirtyRow]
	shadowed   *shadowedRanges
	usage      usageTracker
	nameGaps   *nameGaps
	// storedRows caches rows of the Store. It has no key of rows, so a checkpoint changes none of them.
	// Reads do not reorder it, which would cost more cache misses than the lookup.
	storedRows *lru.Cache[string, any]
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

func newOverlay(store Store, applied uint64) overlay {
	storedRows, _ := lru.New[string, any](cachedRowCount) // Fails only for a size below 1.
	return overlay{
		store: store, rows: map[string]*dirtyRow{}, storedRows: storedRows, shadowed: newShadowedRanges(), nameGaps: new(nameGaps),
		applied: applied, captured: applied,
		sortedRows: btree.NewG(16, func(a, b *dirtyRow) bool { return a.key < b.key }),
	}
}

// LimitCachedRows bounds the cached rows of the Store to rowCount, or to cachedRowCount if that is less.
func (c *Catalog) LimitCachedRows(rowCount int) { c.storedRows.Resize(min(rowCount, cachedRowCount)) }

// insertRow writes a row whose key is known to be absent.
func (o *overlay) insertRow(key string, value msgp.Marshaler) { o.writeRow(key, value, o.applied) }

// putRow writes a row whose key may exist.
func (o *overlay) putRow(key string, value msgp.Marshaler) { o.writeRow(key, value, 0) }

func (o *overlay) removeRow(key string) { o.writeRow(key, nil, 0) }

func (o *overlay) writeRow(key string, value msgp.Marshaler, insertedAt uint64) {
	o.trackUsage(key, value, insertedAt != 0)
	o.nameGaps.invalidateKey(key, value != nil)
	row := o.rows[key]
	if row == nil {
		row = &dirtyRow{key: key, insertedAt: insertedAt}
		o.rows[key] = row
		o.storedRows.Remove(key)
	}
	if value == nil {
		o.sortedRows.Delete(row)
	} else if row.value == nil {
		o.sortedRows.ReplaceOrInsert(row)
	}
	row.value, row.writtenAt = value, o.applied
	if value == nil && row.insertedAt > o.captured {
		delete(o.rows, key) // No checkpoint has the key, so it needs no tombstone.
	}
}

// captureRows returns a copy of the dirty rows for a checkpoint.
func (o *overlay) captureRows() []dirtyRow {
	o.captured = o.applied
	captured := make([]dirtyRow, 0, len(o.rows))
	for _, row := range o.rows {
		captured = append(captured, *row)
	}
	return captured
}

// dropCapturedRows keeps only the rows that were written after captureRows.
func (o *overlay) dropCapturedRows() {
	previous := o.rows
	o.rows, o.shadowed = map[string]*dirtyRow{}, newShadowedRanges()
	o.sortedRows.Clear(false)
	for key, row := range previous {
		if row.writtenAt <= o.captured {
			continue
		}
		if o.rows[key] = row; row.value != nil {
			o.sortedRows.ReplaceOrInsert(row)
		}
	}
}

// getRow returns the row under key, or nil.
func getRow[T any, P rowPointer[T]](o *overlay, key string) P {
	if row := o.rows[key]; row != nil {
		value, _ := row.value.(P)
		return value
	}
	if cached, found := o.storedRows.Peek(key); found {
		return cached.(P)
	}
	return loadRow[T, P](o, strings.Clone(key)) // With the copy, callers can build key on their stacks.
}

func loadRow[T any, P rowPointer[T]](o *overlay, key string) P {
	data := o.store.Get(key)
	if data == nil {
		// Every request, or every push, asks for these rows of its token, and a query of the usage asks every shard.
		if strings.HasPrefix(key, usageTable) || strings.HasPrefix(key, revocationTable) || strings.HasPrefix(key, pushRecordUsageTable) {
			o.storedRows.Add(key, P(nil))
		}
		return nil
	}
	value := decodeRow[T, P](key, data)
	o.storedRows.Add(key, value)
	return value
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
