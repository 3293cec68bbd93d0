package repodb

import (
	"cmp"
	"math"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple versionFields
//msgp:ignore version

// maxSeq is larger than every sequence number, and the retired_seq of a visible row.
const maxSeq = math.MaxInt64

// version is the record of a sequence number that the database can serve.
type version struct {
	versionFields
	// packSeqs is empty or the result of visiblePacks.encodeSeqs. It follows the fields, where
	// release 0b2bdf3 ignores it.
	packSeqs []byte
}

type versionFields struct {
	Summary layer.Summary
	// RowCount is the number of refs and packs rows that are visible at Summary.Seq.
	RowCount int64
}

// MarshalMsg implements msgp.Marshaler.
func (v *version) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer, err := v.versionFields.MarshalMsg(buffer)
	return append(buffer, v.packSeqs...), err
}

// UnmarshalMsg implements msgp.Unmarshaler. It consumes all of data.
func (v *version) UnmarshalMsg(data []byte) ([]byte, error) {
	rest, err := v.versionFields.UnmarshalMsg(data)
	v.packSeqs = append([]byte(nil), rest...)
	return nil, err
}

// chooseVersion returns the version of the tables from which the layer at seq is built.
func (r *reader) chooseVersion(seq uint64) (chosen version, err error) {
	if seq >= r.getTableSeq() {
		return r.tableVersion, nil
	}
	err = r.pages.ScanTableFrom(versionsRootPage, int64(seq), func(row *sqlitefile.Row) error {
		return cmp.Or(r.decodeRecord(row.ReadBlob(seqRecordColumn), &chosen), sqlitefile.ErrStop)
	})
	if err != nil || chosen.Summary.Seq == seq {
		return chosen, err
	}
	bounds, err := r.readRetentionBounds()
	switch {
	case err != nil:
		return chosen, err
	case seq+housekeeping.RecentVersionCount > r.getTableSeq() && seq >= bounds.firstRecentSeq:
		return chosen, status.Errorf(status.Corrupt, "the recent seq %d is missing", seq)
	default:
		return chosen, status.Errorf(status.Unavailable, "seq %d is neither recent nor pinned", seq)
	}
}
