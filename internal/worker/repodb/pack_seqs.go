package repodb

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// The rows of packs are in the order of added_seq. In a database with many pinned versions, few of
// them are visible in any one, so each version lists the ranges of added_seq that hold its packs.
const (
	minPinsForPackSeqs = 64
	// Ranges that are less than minSeqGap apart are joined, and further ones until maxRangeCount remain.
	minSeqGap     = 32
	maxRangeCount = 32
)

// packKey identifies a row of packs.
type packKey struct{ ordinal, addedSeq int64 }

// visiblePacks lists the rows of the newest version, in the order of added_seq. A nil list is not maintained.
type visiblePacks struct{ keys []packKey }

// retirePacks returns the number of packs in retired, or -1 if that is unknown.
func (v *visiblePacks) retirePacks(retired layer.OrdinalRange) int64 {
	if v == nil {
		return -1
	}
	previousCount := len(v.keys)
	v.keys = slices.DeleteFunc(v.keys, func(key packKey) bool { return retired.Contains(key.ordinal) })
	return int64(previousCount - len(v.keys))
}

func (v *visiblePacks) addPack(key packKey) {
	if v != nil {
		v.keys = append(v.keys, key)
	}
}

// encodeSeqs returns the first and the last added_seq of each range, as varints.
func (v *visiblePacks) encodeSeqs() (encoded []byte) {
	if v == nil {
		return nil
	}
	for gap := int64(minSeqGap); ; gap *= 2 {
		rangeCount := 0
		for index, key := range v.keys {
			if index == 0 || key.addedSeq-v.keys[index-1].addedSeq >= gap {
				encoded = binary.AppendVarint(encoded, key.addedSeq)
				rangeCount++
			}
			if index == len(v.keys)-1 || v.keys[index+1].addedSeq-key.addedSeq >= gap {
				encoded = binary.AppendVarint(encoded, key.addedSeq)
			}
		}
		if rangeCount <= maxRangeCount {
			return encoded
		}
		encoded = encoded[:0]
	}
}

func (r *reader) listVisiblePacks(chosen version) (*visiblePacks, error) {
	visible := new(visiblePacks)
	return visible, r.scanVisiblePacks(chosen, func(row *sqlitefile.Row) error {
		visible.addPack(packKey{row.ReadInteger(keyColumn), row.ReadInteger(addedSeqColumn)})
		return nil
	})
}

// scanVisiblePacks calls visit with each row of packs that is visible in chosen.
func (r *reader) scanVisiblePacks(chosen version, visit func(*sqlitefile.Row) error) error {
	seq := int64(chosen.Summary.Seq)
	scanRange := func(firstID, lastSeq int64) error {
		return r.pages.ScanTableFrom(packsRootPage, firstID, func(row *sqlitefile.Row) error {
			switch {
			case row.ReadInteger(addedSeqColumn) > lastSeq:
				return sqlitefile.ErrStop
			case isRowVisible(row, seq):
				return visit(row)
			}
			return nil
		})
	}
	if len(chosen.packSeqs) == 0 {
		return scanRange(0, seq)
	}
	var lastID int64
	err := r.pages.ReadLastRow(packsRootPage, func(row *sqlitefile.Row) error {
		lastID = row.ID
		return nil
	})
	for encoded := chosen.packSeqs; len(encoded) > 0 && err == nil; {
		firstSeq, firstSize := binary.Varint(encoded) // The record's checksum has been verified.
		lastSeq, lastSize := binary.Varint(encoded[firstSize:])
		encoded = encoded[firstSize+lastSize:]
		firstID := sort.Search(int(lastID), func(id int) (isInRange bool) {
			err = cmp.Or(err, r.pages.ScanTableFrom(packsRootPage, int64(id), func(row *sqlitefile.Row) error {
				isInRange = row.ReadInteger(addedSeqColumn) >= firstSeq
				return sqlitefile.ErrStop
			}))
			return isInRange
		})
		err = cmp.Or(err, scanRange(int64(firstID), lastSeq))
	}
	return err
}
