package spill

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/tempfile"
)

// Element is the type of an array's elements.
type Element interface {
	uint8 | uint16 | uint32 | uint64
}

var errWrongSum = fmt.Errorf("%w: the elements of an array lack the sum of the stored values", tempfile.ErrDamaged)

// NewArray returns count zeroed elements for random access and the buffer that holds them.
// VerifyReads detects only a loss that the kernel reports, so prefer NewCheckedArray.
func NewArray[T Element](space *Space, count int) ([]T, *Buffer, error) {
	if count == 0 {
		return nil, nil, nil
	}
	size := int64(count) * int64(unsafe.Sizeof(T(0)))
	b := space.NewBuffer(size)
	if b.err == nil {
		b.err = b.fillWithZeros(size)
	}
	data, err := b.MapWritable()
	if err != nil {
		b.Release()
		return nil, nil, err
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), count), b, nil
}

// NewCheckedArray is NewArray for elements that are changed only by Store, or swapped. The buffer keeps their sum
// in memory, and Release reports a different one to VerifyReads. Overwriting a damaged element does not hide
// the damage, because Store subtracts the value that it finds.
func NewCheckedArray[T Element](space *Space, count int) ([]T, *Buffer, error) {
	elements, b, err := NewArray[T](space, count)
	if b != nil && b.file != nil {
		b.computeSum = func() (sum uint64) {
			for _, element := range elements {
				sum += uint64(element)
			}
			return sum
		}
	}
	return elements, b, err
}

// Store sets an element of the checked array that b holds. It is not safe for concurrent use.
func Store[T Element](b *Buffer, element *T, value T) {
	b.sum += uint64(value) - uint64(*element)
	*element = value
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
