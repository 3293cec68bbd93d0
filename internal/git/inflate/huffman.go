package inflate

import (
	"bytes"
	"math/bits"
	"slices"
)

const (
	maxCodeLength  = 15
	maxSymbolCount = 288
	endOfBlock     = 256

	literalTableBits    = 10
	distanceTableBits   = 8
	codeLengthTableBits = 7
)

// A table entry is value << 16 | flag | extra bit count << 8 | code length. An entry
// without a flag is a code that is longer than the table's index, or an invalid one.
const (
	literalFlag = 1 << 15
	matchFlag   = 1 << 14
	endFlag     = 1 << 13
)

// alphabet maps each symbol to its table entry without the code length.
type alphabet [maxSymbolCount]uint32

var literalAlphabet, distanceAlphabet = buildAlphabets()

func buildAlphabets() (literals, distances *alphabet) {
	literals, distances = new(alphabet), new(alphabet)
	for symbol := range uint32(endOfBlock) {
		literals[symbol] = symbol<<16 | literalFlag
	}
	literals[endOfBlock] = endFlag
	fillRanges := func(entries []uint32, value uint32, symbolsPerWidth int) {
		for symbol := range entries {
			extraBits := uint32(max(symbol/symbolsPerWidth-1, 0))
			entries[symbol] = value<<16 | matchFlag | extraBits<<8
			value += 1 << extraBits
		}
	}
	fillRanges(literals[257:285], 3, 4)
	fillRanges(literals[285:286], maxMatchLength, 1)
	fillRanges(distances[:30], 1, 2)
	return literals, distances
}

// huffmanCode decodes a canonical Huffman code.
type huffmanCode struct {
	table [1 << literalTableBits]uint32
	// counts has the number of codes of each length, and sorted their entries in code order.
	counts [maxCodeLength + 1]uint16
	sorted [maxSymbolCount]uint32
}

// build reports whether zlib accepts the code lengths: the code must be complete, unless
// it is empty or a single one-bit code.
func (c *huffmanCode) build(lengths []byte, symbols *alphabet, tableBits int) bool {
	clear(c.counts[:])
	var storage [maxSymbolCount]uint16
	usedSymbols := listUsedSymbols(storage[:], lengths)
	for _, symbol := range usedSymbols {
		c.counts[lengths[symbol]&maxCodeLength]++
	}
	var offsets [maxCodeLength + 2]uint16
	unusedCodes := 1
	for length := 1; length <= maxCodeLength; length++ {
		unusedCodes = 2*unusedCodes - int(c.counts[length])
		offsets[length+1] = offsets[length] + c.counts[length]
	}
	if unusedCodes < 0 || unusedCodes > 0 && offsets[maxCodeLength+1] != c.counts[1] {
		return false
	}
	for _, symbol := range usedSymbols {
		offset := &offsets[lengths[symbol]&maxCodeLength]
		c.sorted[*offset] = symbols[symbol] | uint32(lengths[symbol])
		*offset++
	}
	c.fillTable(tableBits)
	return true
}

// listUsedSymbols returns the symbols that have a code. A small object uses an unpredictable
// fifth of them, so the loop has no branch on a length.
func listUsedSymbols(storage []uint16, lengths []byte) []uint16 {
	count := uint(0)
	for symbol, length := range lengths {
		storage[count] = uint16(symbol)
		count += (uint(length) + 255) >> 8
	}
	return storage[:count]
}

// fillTable doubles the table for each code length, so that each code is stored once
// and replicated by block copies.
func (c *huffmanCode) fillTable(tableBits int) {
	c.table[0] = 0
	code, entries := uint16(0), c.sorted[:]
	for length := 1; length <= tableBits; length++ {
		copy(c.table[1<<(length-1):], c.table[:1<<(length-1)])
		for _, entry := range entries[:c.counts[length]] {
			c.table[bits.Reverse16(code)] = entry
			code += 1 << (16 - length)
		}
		entries = entries[c.counts[length]:]
	}
}

// decodeLongCode returns the entry of the code at the start of input, or 0.
func (c *huffmanCode) decodeLongCode(input uint64) uint32 {
	rank, start := 0, 0
	for _, count := range c.counts[1:] {
		rank, input = rank<<1|int(input&1), input>>1
		if rank < int(count) {
			return c.sorted[start+rank]
		}
		rank, start = rank-int(count), start+int(count)
	}
	return 0
}

// blockCodes are the two codes of a compressed block.
type blockCodes struct{ literals, distances huffmanCode }

func (c *blockCodes) build(literalLengths, distanceLengths []byte) bool {
	return literalLengths[endOfBlock] != 0 && c.literals.build(literalLengths, literalAlphabet, literalTableBits) &&
		c.distances.build(distanceLengths, distanceAlphabet, distanceTableBits)
}

var fixedCodes = buildFixedCodes()

func buildFixedCodes() *blockCodes {
	repeatLength := func(length byte, count int) []byte { return bytes.Repeat([]byte{length}, count) }
	codes := new(blockCodes)
	codes.build(slices.Concat(repeatLength(8, 144), repeatLength(9, 112), repeatLength(7, 24), repeatLength(8, 8)), repeatLength(5, 32))
	return codes
}

var codeLengthOrder = [...]byte{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// readDynamic decodes the codes of a dynamic block and reports whether they are valid.
func (c *blockCodes) readDynamic(in *Input) bool {
	literalCount, distanceCount, lengthCount := 257+in.readBits(5), 1+in.readBits(5), 4+in.readBits(4)
	var codeLengths [len(codeLengthOrder)]byte
	for _, symbol := range codeLengthOrder[:lengthCount] {
		codeLengths[symbol] = byte(in.readBits(3))
	}
	// The distance code's storage is free until the lengths are decoded.
	lengthCode := &c.distances
	if literalCount > 286 || distanceCount > 30 || !lengthCode.build(codeLengths[:], literalAlphabet, codeLengthTableBits) {
		return false
	}
	var storage [maxSymbolCount + 32]byte
	lengths := storage[:literalCount+distanceCount]
	return lengthCode.readLengths(in, lengths) && c.build(lengths[:literalCount], lengths[literalCount:])
}

// readLengths decodes run-length coded code lengths into the zeroed slice lengths.
func (c *huffmanCode) readLengths(in *Input, lengths []byte) bool {
	index := 0
	for index < len(lengths) {
		entry := c.table[in.loadBits(in.bitOffset)%(1<<codeLengthTableBits)]
		if entry == 0 {
			return false
		}
		in.bitOffset += uint(entry & maxCodeLength)
		switch symbol := byte(entry >> 16); symbol {
		case 16:
			end := index + 3 + in.readBits(2)
			if index == 0 || end > len(lengths) {
				return false
			}
			for ; index < end; index++ {
				lengths[index] = lengths[index-1]
			}
		case 17:
			index += 3 + in.readBits(3)
		case 18:
			index += 11 + in.readBits(7)
		default:
			lengths[index] = symbol
			index++
		}
	}
	return index == len(lengths)
}
