package pack

import (
	"encoding/binary"
	"io"
	"math/bits"
)

// maxDeltaHeaderSize is the size of the longest accepted pair of delta sizes.
const maxDeltaHeaderSize = 2 * maxVarintSize

// parseDeltaHeader returns the declared sizes of a delta and its instructions.
func parseDeltaHeader(delta []byte) (baseSize, resultSize int64, instructions []byte, err error) {
	var sizes [2]uint64
	for index := range sizes {
		length := measureVarint(delta)
		if length == 0 {
			return 0, 0, nil, newInvalidError("delta header is truncated or too long")
		}
		sizes[index], _ = binary.Uvarint(delta)
		delta = delta[length:]
	}
	return int64(sizes[0]), int64(sizes[1]), delta, nil
}

// ApplyDelta writes the result of applying delta to base. It never writes more than
// the result size that delta declares.
func ApplyDelta(output io.Writer, base, delta []byte) error {
	baseSize, remaining, instructions, err := parseDeltaHeader(delta)
	if err != nil {
		return err
	}
	if baseSize != int64(len(base)) {
		return newInvalidError("delta expects a base of %d bytes, but the base has %d", baseSize, len(base))
	}
	for len(instructions) > 0 {
		var data []byte
		if data, instructions, err = decodeInstruction(base, instructions); err != nil {
			return err
		}
		if remaining -= int64(len(data)); remaining < 0 {
			return newInvalidError("delta result exceeds its declared size")
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
	}
	if remaining > 0 {
		return newInvalidError("delta result is %d bytes shorter than declared", remaining)
	}
	return nil
}

// decodeInstruction returns the bytes that the first instruction produces.
func decodeInstruction(base, instructions []byte) (data, rest []byte, err error) {
	opcode, rest := instructions[0], instructions[1:]
	if opcode < 0x80 {
		if opcode == 0 || int(opcode) > len(rest) {
			return nil, nil, newInvalidError("delta inserts %d bytes with %d remaining", opcode, len(rest))
		}
		return rest[:opcode], rest[opcode:], nil
	}
	if bits.OnesCount8(opcode&0x7f) > len(rest) {
		return nil, nil, newInvalidError("delta copy instruction is truncated")
	}
	// Each opcode bit selects one byte of the 4-byte offset and the 3-byte size.
	var operands int64
	for mask := opcode & 0x7f; mask != 0; mask &= mask - 1 {
		operands |= int64(rest[0]) << (8 * bits.TrailingZeros8(mask))
		rest = rest[1:]
	}
	offset, size := operands&0xffffffff, operands>>32
	if size == 0 {
		size = 0x10000
	}
	if offset+size > int64(len(base)) {
		return nil, nil, newInvalidError("delta copies %d bytes at offset %d from a base of %d bytes", size, offset, len(base))
	}
	return base[offset : offset+size], rest, nil
}
