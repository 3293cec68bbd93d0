package repodb

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// checksumSeed derives from the repository id, so a record of another repository is invalid.
type checksumSeed uint32

func computeChecksumSeed(repo model.RepoID) checksumSeed {
	return checksumSeed(crc32.Checksum(repo[:], checksumTable))
}

// appendChecksum appends the checksum of the last size bytes of buffer.
func (s checksumSeed) appendChecksum(buffer []byte, size int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(uint32(s), checksumTable, buffer[len(buffer)-size:]))
}

// stripChecksum reverses appendChecksum.
func (s checksumSeed) stripChecksum(record []byte) (data []byte, isIntact bool) {
	size := len(record) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(record[size:]) != crc32.Update(uint32(s), checksumTable, record[:size]) {
		return nil, false
	}
	return record[:size], true
}

func (s checksumSeed) encodeRecord(value msgp.MarshalSizer) []byte {
	data := layer.Encode(value)
	return s.appendChecksum(data, len(data))
}

func (s checksumSeed) decodeRecord(record []byte, value msgp.Unmarshaler) error {
	data, isIntact := s.stripChecksum(record)
	if !isIntact {
		return status.Errorf(status.Corrupt, "a %T record of %d bytes fails its checksum", value, len(record))
	}
	return layer.Decode(data, value)
}

// decodePack also checks the key of the row, because a checkpoint would have failed to
// retire a row with a damaged key.
func (r *reader) decodePack(row *sqlitefile.Row, pack *layer.Pack) error {
	err := r.decodeRecord(r.copyRecord(row.ReadBlob(recordColumn)), pack)
	if ordinal := row.ReadInteger(keyColumn); err == nil && ordinal != pack.Ordinal {
		err = status.Errorf(status.Corrupt, "pack %d is stored under ordinal %d", pack.Ordinal, ordinal)
	}
	return err
}

// decodeRef is like decodePack.
func (r *reader) decodeRef(row *sqlitefile.Row, entry *layer.RefEntry) error {
	err := r.decodeRecord(row.ReadBlob(recordColumn), entry)
	if name := row.ReadBlob(keyColumn); err == nil && string(name) != entry.Ref.Name {
		err = status.Errorf(status.Corrupt, "ref %q is stored under name %.200q", entry.Ref.Name, name)
	}
	return err
}
