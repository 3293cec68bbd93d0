package pack

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

const (
	// A match is found if it covers an indexed block of the base.
	blockBytes = 16
	// maxIndexedBlocks bounds the index to 2 MiB. The blocks of a larger base are further apart.
	maxIndexedBlocks = 1 << 18
	// maxProbeCount bounds the blocks with one hash that are compared with a position of the target.
	maxProbeCount = 16
	// goodMatchBytes ends the search for a longer match.
	goodMatchBytes = 2048
	// After n bytes without a match, n >> skipShift positions are skipped, so unrelated content is
	// rejected quickly. A match is extended backwards over the skipped bytes.
	skipShift = 9

	maxInsertBytes = 0x7f
	// maxCopyBytes is the longest copy that git writes.
	maxCopyBytes = 0x10000
)

// deltaEncoder holds a hash table of the blocks of a base. heads and next hold 1 + a block number, or 0.
type deltaEncoder struct {
	heads, next []uint32
	// Block number n starts at firstOffset + n * stride.
	firstOffset, stride int
	hashShift           int
}

var deltaEncoders = sync.Pool{New: func() any { return new(deltaEncoder) }}

// AppendDelta appends a delta that turns base, of less than 4 GiB, into target. It gives up
// if the delta has more than maxBytes. Its time is linear in the sizes of base and target.
func AppendDelta(buffer, base, target []byte, maxBytes int) (_ []byte, isEncoded bool) {
	e := deltaEncoders.Get().(*deltaEncoder)
	defer deltaEncoders.Put(e)
	maxLength := len(buffer) + maxBytes
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(base))), uint64(len(target)))

	// Most changes are in one part of a file, and only that part is indexed.
	prefix := measurePrefix(base, target)
	suffix := measureSuffix(base[prefix:], target[prefix:])
	e.indexBlocks(base, prefix, len(base)-suffix)
	buffer, target = appendCopy(buffer, 0, prefix), target[prefix:len(target)-suffix]

	for position := 0; position+blockBytes <= len(target) && len(buffer) <= maxLength; {
		offset, length := e.findMatch(base, target[position:])
		if length == 0 {
			position += 1 + position>>skipShift
			continue
		}
		extension := measureSuffix(base[:offset], target[:position])
		buffer = appendCopy(appendInsert(buffer, target[:position-extension]), offset-extension, length+extension)
		target, position = target[position+length:], 0
	}
	if len(buffer)+len(target) > maxLength {
		return buffer, false
	}
	buffer = appendCopy(appendInsert(buffer, target), len(base)-suffix, suffix)
	return buffer, len(buffer) <= maxLength
}

func (e *deltaEncoder) hashBlock(data []byte) uint64 {
	low, high := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
	return (bits.RotateLeft64(low*0x9e3779b185ebca87, 31) ^ high) * 0xc2b2ae3d27d4eb4f >> e.hashShift
}

// indexBlocks indexes the blocks of base from start up to end. Earlier blocks are probed first.
func (e *deltaEncoder) indexBlocks(base []byte, start, end int) {
	e.firstOffset, e.stride = start, max(blockBytes, (end-start)/maxIndexedBlocks+1)
	blockCount := (end - start) / e.stride
	hashBits := bits.Len(uint(max(blockCount-1, 1)))
	e.hashShift = 64 - hashBits
	e.heads = slices.Grow(e.heads[:0], 1<<hashBits)[:1<<hashBits]
	e.next = slices.Grow(e.next[:0], blockCount)[:blockCount]
	clear(e.heads)
	for block := blockCount - 1; block >= 0; block-- {
		head := &e.heads[e.hashBlock(base[start+block*e.stride:])]
		e.next[block], *head = *head, uint32(block+1)
	}
}

// findMatch returns the longest found prefix of target in base. length is 0 if there is none.
func (e *deltaEncoder) findMatch(base, target []byte) (offset, length int) {
	link := e.heads[e.hashBlock(target)]
	for probe := 0; link != 0 && probe < maxProbeCount && length < goodMatchBytes; probe++ {
		candidate := e.firstOffset + int(link-1)*e.stride
		if matched := measurePrefix(base[candidate:], target); matched >= blockBytes && matched > length {
			offset, length = candidate, matched
		}
		link = e.next[link-1]
	}
	return offset, length
}

// measurePrefix returns the length of the common prefix of left and right.
func measurePrefix(left, right []byte) (length int) {
	limit := min(len(left), len(right))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(left[length:]) ^ binary.LittleEndian.Uint64(right[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

// measureSuffix returns the length of the common suffix of left and right.
func measureSuffix(left, right []byte) (length int) {
	limit := min(len(left), len(right))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(left[len(left)-length-8:]) ^ binary.LittleEndian.Uint64(right[len(right)-length-8:]); difference != 0 {
			return length + bits.LeadingZeros64(difference)/8
		}
	}
	for length < limit && left[len(left)-length-1] == right[len(right)-length-1] {
		length++
	}
	return length
}

func appendInsert(buffer, data []byte) []byte {
	for part := range slices.Chunk(data, maxInsertBytes) {
		buffer = append(append(buffer, byte(len(part))), part...)
	}
	return buffer
}

func appendCopy(buffer []byte, offset, length int) []byte {
	for ; length > 0; offset, length = offset+maxCopyBytes, length-maxCopyBytes {
		opcodeIndex := len(buffer)
		buffer = append(buffer, 0x80)
		// A size of 0 means maxCopyBytes. Zero bytes of the operands are omitted.
		operands := uint64(offset) | uint64(min(length, maxCopyBytes)%maxCopyBytes)<<32
		for bit := byte(1); operands != 0; bit, operands = bit<<1, operands>>8 {
			if byte(operands) != 0 {
				buffer[opcodeIndex] |= bit
				buffer = append(buffer, byte(operands))
			}
		}
	}
	return buffer
}
