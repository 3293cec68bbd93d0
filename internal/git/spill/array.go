package spill

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/tempfile"
)

// Element is the type of an array's elements.
type Element interface {
	uint8 | uint16 | uint32 | uint64
}

var errWrongSum = fmt.Errorf("%w: a writable mapping lacks the sum of the stored values", tempfile.ErrDamaged)

// NewCheckedArray returns count zeroed elements for random access, and the buffer that holds them. They are changed
// only by Store, or swapped. The buffer keeps their sum in memory, and Release reports a different one to VerifyReads.
// Overwriting a damaged element does not hide the damage, because Store subtracts the value that it finds.
func NewCheckedArray[T Element](space *Space, count int) ([]T, *Buffer, error) {
	if count == 0 {
		return nil, nil, nil
	}
	size := int64(count) * int64(unsafe.Sizeof(T(0)))
	b := space.NewBuffer(size)
	if b.err == nil {
		b.err = b.fillWithZeros(size)
	}
	data, err := b.mapContent(true)
	if err != nil {
		b.Release()
		return nil, nil, err
	}
	elements := unsafe.Slice((*T)(unsafe.Pointer(&data[0])), count)
	if b.file != nil {
		b.computeSum = func() (sum uint64) {
			for _, element := range elements {
				sum += uint64(element)
			}
			return sum
		}
	}
	return elements, b, nil
}

// Store sets an element of the checked array that b holds. It is not safe for concurrent use.
func Store[T Element](b *Buffer, element *T, value T) {
	b.sum += uint64(value) - uint64(*element)
	*element = value
}

// MapWritable is Map for content that is changed in place, and only by Overwrite. A sum replaces the checksums,
// as in NewCheckedArray. A buffer uses only one of the two methods.
func (b *Buffer) MapWritable() ([]byte, error) {
	data, err := b.mapContent(true)
	if err != nil || b.mapping == nil || b.computeSum != nil {
		return data, err
	}
	b.sum, b.computeSum = sumWords(data), func() uint64 { return sumWords(data) }
	if b.err = recordDamage(b.file.Verify()); b.err != nil {
		return nil, b.err
	}
	return data, nil
}

// Overwrite copies source to the start of target, which is a part of the result of MapWritable. Calls with disjoint
// targets may be concurrent. b is nil for memory that belongs to no buffer.
func (b *Buffer) Overwrite(target, source []byte) {
	if b != nil && b.computeSum != nil {
		// A mapping starts at a page boundary, so an address gives the position in a word.
		address, difference := uintptr(unsafe.Pointer(unsafe.SliceData(target))), uint64(0)
		for index, value := range source {
			difference += (uint64(value) - uint64(target[index])) << ((address + uintptr(index)) % 8 * 8)
		}
		atomic.AddUint64(&b.sum, difference)
	}
	copy(target, source)
}

// sumWords adds up data as little-endian 64-bit words.
func sumWords(data []byte) (sum uint64) {
	for ; len(data) >= 8; data = data[8:] {
		sum += binary.LittleEndian.Uint64(data)
	}
	var tail [8]byte
	copy(tail[:], data)
	return sum + binary.LittleEndian.Uint64(tail[:])
}

func (b *Buffer) fillWithZeros(size int64) error {
	if b.file == nil {
		b.data = b.data[:size]
		clear(b.data)
		return nil
	}
	if err := b.space.reserveDisk(size); err != nil {
		return err
	}
	b.fileBytes = size
	// Without allocated blocks, a full disk would raise SIGBUS at a later store.
	if err := unix.Fallocate(b.file.GetDescriptor(), 0, 0, size); err != nil {
		return fmt.Errorf("allocate %d bytes in a temporary file: %w", size, err)
	}
	return nil
}
