package chunkfile

import (
	"bytes"
	"hash/crc32"
	"io"

	"gitfleet/internal/model"
)

// A file of format version 2 is one of version 1, followed by its extent id and idMagic.
// The checksums alone would accept an intact file under the name of another extent.
const (
	idMagic       = signature + "\x00\x02"
	idSuffixBytes = int64(len(model.ExtentID{}) + len(idMagic))
)

func encodeIDSuffix(id model.ExtentID) []byte { return append(id[:], idMagic...) }

// readIDSuffix returns nil unless file ends with idMagic. readTrailer then reports a failed read.
func readIDSuffix(file io.ReaderAt, fileSize int64) []byte {
	suffix := make([]byte, idSuffixBytes)
	if _, err := file.ReadAt(suffix, fileSize-idSuffixBytes); err != nil || !bytes.HasSuffix(suffix, []byte(idMagic)) {
		return nil
	}
	return suffix
}

// WriteID converts the finished file at path to format version 2. It is idempotent, and does not sync the file.
func WriteID(path string, id model.ExtentID) error {
	f, err := Open(path, nil)
	if err != nil {
		return err
	}
	defer f.Release()
	_, err = f.file.WriteAt(encodeIDSuffix(id), f.getTrailerEnd())
	return err
}

// MatchesFileSize reports whether a file with size bytes of content has fileSize bytes in one of the format versions.
func MatchesFileSize(size, fileSize int64) bool {
	suffixBytes := fileSize - GetTableEnd(size) - int64(CountChunks(size))*crc32.Size - footerBytes
	return suffixBytes == 0 || suffixBytes == idSuffixBytes
}

// HasOtherID reports whether the file names an extent other than id. A file of format version 1 names none.
func (f *File) HasOtherID(id model.ExtentID) bool {
	return f.idSuffix != nil && !bytes.Equal(f.idSuffix, encodeIDSuffix(id))
}

func (f *File) getTrailerEnd() int64 { return f.fileSize - int64(len(f.idSuffix)) }
