// Package pagedelta encodes a database file as its difference from a base, which is another replica's file
// of the same repository. A delta is a sequence of records. Integers are big-endian.
//
//	literal: 0x00 length[4] bytes
//	copy:    0x01 basePageIndex[4] nextPagePointer[4]
//	end:     0x02 checksumOfTheFile[4]
package pagedelta

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"math"

	"gitfleet/internal/worker/repodb"
)

const (
	literalRecord = iota
	copyRecord
	endRecord
)

const (
	recordHeaderSize = 5
	// An overflow page starts with the number of the next one, which differs between replicas.
	pointerSize = 4
	bufferSize  = 64 << 10
)

// Encode writes the delta from base to target.
func Encode(delta io.Writer, base io.ReaderAt, target io.Reader) error {
	seed := maphash.MakeSeed()
	pageIndexes := indexPages(base, seed)
	writer, checksum := bufio.NewWriterSize(delta, bufferSize), crc32.NewIEEE()
	writeRecord := func(kind byte, value uint32, data []byte) error {
		_, err := writer.Write(append(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), kind), value), data...))
		return err
	}
	err := visitPages(io.TeeReader(target, checksum), func(page []byte) error {
		if len(page) == repodb.PageSize {
			if index, found := pageIndexes[maphash.Bytes(seed, page[pointerSize:])]; found {
				return writeRecord(copyRecord, index, page[:pointerSize])
			}
		}
		return writeRecord(literalRecord, uint32(len(page)), page)
	})
	if err != nil {
		return err
	}
	return errors.Join(writeRecord(endRecord, checksum.Sum32(), nil), writer.Flush())
}

// indexPages maps the hash of each page of base to its index. It omits page 0, whose header a checkpoint overwrites.
func indexPages(base io.ReaderAt, seed maphash.Seed) map[uint64]uint32 {
	pageIndexes, index := map[uint64]uint32{}, uint32(0)
	// After a read error the remaining pages become literals.
	_ = visitPages(io.NewSectionReader(base, repodb.PageSize, math.MaxUint32*repodb.PageSize), func(page []byte) error {
		index++
		if len(page) == repodb.PageSize {
			pageIndexes[maphash.Bytes(seed, page[pointerSize:])] = index
		}
		return nil
	})
	return pageIndexes
}

// visitPages calls visit for each page of file. The last page is shorter than repodb.PageSize, and may be empty.
func visitPages(file io.Reader, visit func(page []byte) error) error {
	reader := bufio.NewReaderSize(file, bufferSize)
	for {
		page, err := reader.Peek(repodb.PageSize)
		if err != nil && err != io.EOF { //nolint:errorlint // The error of a broken stream can wrap io.EOF.
			return err
		}
		if err := visit(page); err != nil || len(page) < repodb.PageSize {
			return err
		}
		_, _ = reader.Discard(len(page)) // The page is buffered.
	}
}

// Decode writes the target of delta. It fails if delta or a copied page of base has changed.
func Decode(target io.Writer, base io.ReaderAt, delta io.Reader) error {
	reader, writer, checksum := bufio.NewReaderSize(delta, bufferSize), bufio.NewWriterSize(target, bufferSize), crc32.NewIEEE()
	output, buffer := io.MultiWriter(writer, checksum), make([]byte, repodb.PageSize)
	for {
		_, err := io.ReadFull(reader, buffer[:recordHeaderSize])
		kind, value, page := buffer[0], binary.BigEndian.Uint32(buffer[1:]), buffer
		switch {
		case err != nil:
		case kind == literalRecord && value <= repodb.PageSize:
			page = page[:value]
			_, err = io.ReadFull(reader, page)
		case kind == copyRecord:
			if _, err = base.ReadAt(page, int64(value)*repodb.PageSize); err == nil {
				_, err = io.ReadFull(reader, page[:pointerSize])
			}
		case kind == endRecord && value == checksum.Sum32():
			return writer.Flush()
		default:
			err = fmt.Errorf("a record of kind %d has the invalid value %#x", kind, value)
		}
		if err == nil {
			_, err = output.Write(page)
		}
		if err != nil {
			return fmt.Errorf("decode a page delta: %w", err)
		}
	}
}
