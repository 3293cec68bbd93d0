// Package tempfile provides unlinked temporary files whose reads are verified.
//
// After a failed writeback, Linux marks a page clean. Once it has evicted the page, a read succeeds and returns
// what the device has, usually zeros. So a File keeps a checksum of each block in memory.
package tempfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"gitfleet/internal/support/status"
)

// BlockBytes is the unit of verification. A read of whole blocks needs no copy.
const BlockBytes = 32 << 10

// ErrDamaged reports that a temporary file has lost content. A repetition of the request uses a new file.
var ErrDamaged = status.Errorf(status.Unavailable, "the node's disk has lost part of a temporary file")

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	blockPool     = sync.Pool{New: func() any { return new([BlockBytes]byte) }}
)

// File is written from its start to its end. It is not safe for concurrent use.
type File struct {
	file *os.File
	size int64
	// checksums covers the written bytes of each block.
	checksums []uint32
}

// Create returns an empty file in directory, or in os.TempDir if that is empty. Its name starts with prefix.
func Create(directory, prefix string) (*File, error) {
	file, err := os.CreateTemp(directory, prefix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file}, nil
}

// GetDescriptor returns a descriptor that is valid until Close. What is read through it is not verified.
func (f *File) GetDescriptor() int { return int(f.file.Fd()) }

// Size returns the number of appended bytes.
func (f *File) Size() int64 { return f.size }

// Append adds all of data, or nothing if it fails.
func (f *File) Append(data []byte) error {
	if _, err := f.file.WriteAt(data, f.size); err != nil {
		return err
	}
	for len(data) > 0 {
		if f.size%BlockBytes == 0 {
			f.checksums = append(f.checksums, 0)
		}
		part, checksum := data[:min(int64(len(data)), BlockBytes-f.size%BlockBytes)], &f.checksums[len(f.checksums)-1]
		*checksum = crc32.Update(*checksum, checksumTable, part)
		data, f.size = data[len(part):], f.size+int64(len(part))
	}
	return nil
}

// ReadAt implements io.ReaderAt. It returns only verified bytes, and each error but io.EOF wraps ErrDamaged.
func (f *File) ReadAt(output []byte, offset int64) (count int, err error) {
	for count < len(output) {
		if offset >= f.size {
			return count, io.EOF
		}
		copiedCount, err := f.readFromBlock(output[count:], offset)
		if err != nil {
			return count, err
		}
		count, offset = count+copiedCount, offset+int64(copiedCount)
	}
	return count, nil
}

// readFromBlock fills output with the bytes from offset, at most to the end of that block.
func (f *File) readFromBlock(output []byte, offset int64) (count int, err error) {
	index, skippedCount := offset/BlockBytes, offset%BlockBytes
	length := int(min(BlockBytes, f.size-index*BlockBytes))
	if skippedCount == 0 && len(output) >= length {
		return length, f.readBlock(output[:length], index)
	}
	block := blockPool.Get().(*[BlockBytes]byte)
	defer blockPool.Put(block)
	if err := f.readBlock(block[:length], index); err != nil {
		return 0, err
	}
	return copy(output, block[skippedCount:length]), nil
}

func (f *File) readBlock(block []byte, index int64) error {
	if _, err := f.file.ReadAt(block, index*BlockBytes); err != nil {
		// Not wrapped: the io.EOF of a truncated file must not look like the end of the content.
		return fmt.Errorf("%w: read at offset %d: %s", ErrDamaged, index*BlockBytes, err.Error())
	}
	if crc32.Checksum(block, checksumTable) != f.checksums[index] {
		return fmt.Errorf("%w: the block at offset %d fails its checksum", ErrDamaged, index*BlockBytes)
	}
	return nil
}

// Verify fails with ErrDamaged unless the file still has all that was appended.
func (f *File) Verify() error {
	block := blockPool.Get().(*[BlockBytes]byte)
	defer blockPool.Put(block)
	for offset := int64(0); offset < f.size; offset += BlockBytes {
		if _, err := f.readFromBlock(block[:], offset); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the file.
func (f *File) Close() {
	_ = f.file.Close() // The content is no longer needed.
}
