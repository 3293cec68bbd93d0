package chunkfile

import (
	"bytes"
	"hash/crc32"
	"io"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
)

// A file of format version 2 or 3 is one of version 1, followed by its extent id and a magic string.
// The checksums alone would accept an intact file under the name of another extent.
//
// Version 2 only records the name under which the file was stored, and its content may have been
// copied from a misplaced file. Version 3 states that the content is verified to be that extent's.
const (
	idMagic       = signature + "\x00\x02"
	verifiedMagic = signature + "\x00\x03"
	idSuffixBytes = int64(len(model.ExtentID{}) + len(idMagic))
)

// readIDSuffix returns nil unless file ends with one of those magic strings. readTrailer then reports a failed read.
func readIDSuffix(file io.ReaderAt, fileSize int64) []byte {
	suffix := make([]byte, idSuffixBytes)
	_, err := file.ReadAt(suffix, fileSize-idSuffixBytes)
	if err != nil || !bytes.HasSuffix(suffix, []byte(idMagic)) && !bytes.HasSuffix(suffix, []byte(verifiedMagic)) {
		return nil
	}
	return suffix
}

// WriteID converts a file from Open to format version 2, or with isVerified to version 3. It is
// idempotent, and does not sync the file.
func (f *File) WriteID(id model.ExtentID, isVerified bool) error {
	magic := idMagic
	if isVerified {
		magic = verifiedMagic
	}
	_, err := durable.WriteAt(f.file, append(id[:], magic...), f.getTrailerEnd())
	return err
}

// MarkVerified durably converts a file with HasID(id) to format version 3. That changes one byte, so
// a crash leaves one of the two versions. IsVerified reflects it when the file is opened again.
func (f *File) MarkVerified(id model.ExtentID) error {
	if err := f.WriteID(id, true); err != nil {
		return err
	}
	return durable.Sync(f.file)
}

// MatchesFileSize reports whether a file with size bytes of content has fileSize bytes in one of the format versions.
func MatchesFileSize(size, fileSize int64) bool {
	suffixBytes := fileSize - GetTableEnd(size) - int64(CountChunks(size))*crc32.Size - footerBytes
	return suffixBytes == 0 || suffixBytes == idSuffixBytes
}

// HasID reports whether the file names the extent id. A file of format version 1 names none.
func (f *File) HasID(id model.ExtentID) bool { return bytes.HasPrefix(f.idSuffix, id[:]) }

// HasOtherID reports whether the file names an extent other than id.
func (f *File) HasOtherID(id model.ExtentID) bool { return f.idSuffix != nil && !f.HasID(id) }

// IsVerified reports whether the file had format version 3 when it was opened.
func (f *File) IsVerified() bool { return bytes.HasSuffix(f.idSuffix, []byte(verifiedMagic)) }

// GetDigest returns a hash of the size and the chunk checksums of a file from Open. Files with equal content have equal digests.
func (f *File) GetDigest() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return xxhash.Sum64(encodeTrailer(f.size, f.checksums))
}

func (f *File) getTrailerEnd() int64 { return f.fileSize - int64(len(f.idSuffix)) }
