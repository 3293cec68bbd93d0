// Package inflate decodes zlib streams (RFC 1950 and RFC 1951).
//
// A pack does not record the compressed sizes of its entries, so a push is inflated
// serially, and with the available Go decoders that alone takes longer than git's whole
// index-pack (journal/design/inflate.md). This decoder loads 64 bits at a time, and it accepts
// only streams that zlib accepts, because clients inflate the stored bytes again.
package inflate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/adler32"
)

// ErrCorrupt is wrapped by every error that is not a failure of the Input's reader.
var ErrCorrupt = errors.New("zlib stream")

var (
	errTruncated = fmt.Errorf("%w is truncated", ErrCorrupt)
	errHeader    = fmt.Errorf("%w has an invalid header", ErrCorrupt)
	errBlock     = fmt.Errorf("%w has an invalid or truncated block header", ErrCorrupt)
	errSymbol    = fmt.Errorf("%w has an invalid or truncated symbol", ErrCorrupt)
	errChecksum  = fmt.Errorf("%w has a wrong checksum", ErrCorrupt)
)

const (
	historySize    = 32 << 10
	maxMatchLength = 258
	// Decoding pauses once the window holds windowLimit bytes. The padding takes the
	// last match, which is copied in 16-byte units.
	windowLimit   = 3 * historySize
	windowPadding = maxMatchLength + 32
)

// MinChunkSize is the content size up to which the first chunk of a stream is also its last.
const MinChunkSize = windowLimit - 1

type decoderState uint8

const (
	atStreamHeader decoderState = iota
	atBlockBoundary
	inStoredBlock
	inCompressedBlock
	atEnd
)

// Decoder decodes one stream at a time. It is large and meant to be reused.
type Decoder struct {
	input       *Input
	checksum    hash.Hash32
	codes       *blockCodes
	state       decoderState
	isLastBlock bool
	storedBytes int
	// length is the used part of window.
	length       int
	dynamicCodes blockCodes
	window       [windowLimit + windowPadding]byte
}

// Reset starts the stream at the current offset of input.
func (d *Decoder) Reset(input *Input) {
	if d.checksum == nil {
		d.checksum = adler32.New()
	}
	d.checksum.Reset()
	d.input, d.state, d.isLastBlock, d.length = input, atStreamHeader, false, 0
}

// DecodeChunk returns the next part of the content, which is valid until the next call.
// With the last part, the checksum is verified and the input is just past the stream.
// It must not be called after an error or the last part.
func (d *Decoder) DecodeChunk() (chunk []byte, isLast bool, err error) {
	if d.length >= windowLimit {
		d.length = copy(d.window[:], d.window[d.length-historySize:d.length])
	}
	start := d.length
	for err == nil && d.state != atEnd && d.length < windowLimit {
		if err = d.advanceState(); d.input.isOverrun() {
			err = errTruncated
		}
	}
	chunk = d.window[start:d.length]
	d.checksum.Write(chunk)
	if err == nil && d.state == atEnd {
		err = d.verifyChecksum()
	}
	if err != nil {
		return nil, false, cmp.Or(d.input.Err(), err)
	}
	return chunk, d.state == atEnd, nil
}

func (d *Decoder) advanceState() error {
	switch d.state {
	case atStreamHeader:
		return d.readStreamHeader()
	case inStoredBlock:
		return d.copyStoredBytes()
	case inCompressedBlock:
		return d.decodeSymbols()
	}
	if d.isLastBlock {
		d.state = atEnd
		return nil
	}
	return d.readBlockHeader()
}

func (d *Decoder) readStreamHeader() error {
	const deflateMethod, methodAndLargeWindowMask, dictionaryFlag = 8, 0x8f, 0x20
	header, err := d.input.readBytes(2)
	if err != nil {
		return err
	}
	if header[0]&methodAndLargeWindowMask != deflateMethod || header[1]&dictionaryFlag != 0 || binary.BigEndian.Uint16(header)%31 != 0 {
		return errHeader
	}
	d.state = atBlockBoundary
	return nil
}

func (d *Decoder) verifyChecksum() error {
	trailer, err := d.input.readBytes(4)
	if err == nil && binary.BigEndian.Uint32(trailer) != d.checksum.Sum32() {
		return errChecksum
	}
	return err
}

func (d *Decoder) readBlockHeader() error {
	const storedBlock, fixedBlock, dynamicBlock = 0, 1, 2
	d.input.Peek(maxLookahead)
	d.isLastBlock = d.input.readBits(1) == 1
	switch blockType := d.input.readBits(2); {
	case blockType == storedBlock:
		header, err := d.input.readBytes(4)
		if err != nil {
			return err
		}
		size := binary.LittleEndian.Uint16(header)
		if size != ^binary.LittleEndian.Uint16(header[2:]) {
			return errBlock
		}
		d.state, d.storedBytes = inStoredBlock, int(size)
	case blockType == fixedBlock:
		d.state, d.codes = inCompressedBlock, fixedCodes
	case blockType == dynamicBlock && d.dynamicCodes.readDynamic(d.input):
		d.state, d.codes = inCompressedBlock, &d.dynamicCodes
	default:
		return errBlock
	}
	return nil
}

func (d *Decoder) copyStoredBytes() error {
	data, err := d.input.readBytes(min(d.storedBytes, windowLimit-d.length, inputSize/8))
	d.length += copy(d.window[d.length:], data)
	if d.storedBytes -= len(data); d.storedBytes == 0 {
		d.state = atBlockBoundary
	}
	return err
}

// decodeSymbols decodes until the block ends, the window is full or the buffered input
// runs out. It is one function because it is the inner loop. One load of 57 bits covers
// either three literals or a whole match, which takes at most 48.
func (d *Decoder) decodeSymbols() error {
	const literalMask, distanceMask = 1<<literalTableBits - 1, 1<<distanceTableBits - 1
	in, codes, window := d.input, d.codes, &d.window
	in.Peek(maxLookahead)
	bitOffset, bitLimit, length := in.bitOffset, 8*uint(in.end), uint(d.length)
	if in.err == nil {
		bitLimit -= 64
	}
	for bitOffset <= bitLimit && length < windowLimit {
		input := in.loadBits(bitOffset)
		entry := codes.literals.table[input&literalMask]
		if entry == 0 {
			entry = codes.literals.decodeLongCode(input)
		}
		if entry&literalFlag != 0 {
			for count := 0; count < 3 && entry&literalFlag != 0; count++ {
				window[length] = byte(entry >> 16)
				length++
				bitOffset += uint(entry & 63)
				input >>= entry & 63
				entry = codes.literals.table[input&literalMask]
			}
			continue
		}
		if entry&matchFlag == 0 {
			if entry&endFlag == 0 {
				return errSymbol
			}
			bitOffset += uint(entry & 63)
			d.state = atBlockBoundary
			break
		}
		matchLength, lengthBits := decodeValue(entry, input)
		input >>= lengthBits & 63
		if entry = codes.distances.table[input&distanceMask]; entry == 0 {
			entry = codes.distances.decodeLongCode(input)
		}
		distance, distanceBits := decodeValue(entry, input)
		if entry&matchFlag == 0 || distance > length {
			return errSymbol
		}
		bitOffset += lengthBits + distanceBits
		end := length + matchLength
		if distance >= 16 {
			for ; length < end; length += 16 {
				*(*[16]byte)(window[length:]) = [16]byte(window[length-distance:])
			}
		} else {
			for ; length < end; length++ {
				window[length] = window[length-distance]
			}
		}
		length = end
	}
	in.bitOffset, d.length = bitOffset, int(length)
	return nil
}

// decodeValue returns the length or distance at the start of input and its size in bits.
func decodeValue(entry uint32, input uint64) (value, bitCount uint) {
	codeLength, extraBits := entry&63, entry>>8&15
	return uint(entry>>16) + uint(input>>codeLength)&(1<<extraBits-1), uint(codeLength + extraBits)
}
