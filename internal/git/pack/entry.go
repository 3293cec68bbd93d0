// Package pack implements Git's pack format and gitfleet's pack index.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"

	"gitfleet/internal/git/object"
)

// ErrInvalid is wrapped by every error that the content of a pack causes, as opposed
// to a failure to read or store it.
var ErrInvalid = errors.New("invalid pack")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}

// HeaderSize is the size of a pack's header, and so the offset of its first entry.
const HeaderSize = 12

// AppendHeader encodes the header of a pack with objectCount entries.
func AppendHeader(buffer []byte, objectCount uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, "PACK\x00\x00\x00\x02"...), objectCount)
}

// ParseHeader returns the object count of the pack that starts with data.
func ParseHeader(data []byte) (uint32, error) {
	if len(data) < HeaderSize || string(data[:4]) != "PACK" {
		return 0, newInvalidError("header %.12q is truncated or lacks the PACK signature", string(data))
	}
	if version := binary.BigEndian.Uint32(data[4:]); version != 2 && version != 3 {
		return 0, newInvalidError("version %d is not supported", version)
	}
	return binary.BigEndian.Uint32(data[8:]), nil
}

// Kind is the representation of an entry: Kind(objectType) or one of the delta kinds.
type Kind uint8

// The delta kinds.
const (
	OffsetDelta Kind = 6
	RefDelta    Kind = 7
)

// IsDelta reports whether the entry's data is a delta.
func (k Kind) IsDelta() bool { return k >= OffsetDelta }

const (
	// maxVarintSize keeps decoded sizes and distances far below the range of int64.
	maxVarintSize = 8
	// MaxEntryHeaderSize is the size of the longest accepted entry header.
	MaxEntryHeaderSize = maxVarintSize + 32
)

// EntryHeader precedes the zlib stream of an entry.
type EntryHeader struct {
	Kind Kind
	// DataSize is the inflated size of the stream: the object or the delta.
	DataSize int64
	// BaseDistance is, for OffsetDelta, the entry's offset minus that of its base.
	BaseDistance int64
	// BaseID is set for RefDelta.
	BaseID object.ID
}

// AppendEntryHeader encodes header.
func AppendEntryHeader(buffer []byte, header EntryHeader) []byte {
	first := byte(header.Kind)<<4 | byte(header.DataSize&15)
	if rest := uint64(header.DataSize >> 4); rest > 0 {
		buffer = binary.AppendUvarint(append(buffer, first|0x80), rest)
	} else {
		buffer = append(buffer, first)
	}
	switch header.Kind {
	case OffsetDelta:
		return appendDistance(buffer, header.BaseDistance, 0)
	case RefDelta:
		return append(buffer, header.BaseID.Bytes()...)
	}
	return buffer
}

func appendDistance(buffer []byte, distance int64, continuationBit byte) []byte {
	if distance >= 0x80 {
		buffer = appendDistance(buffer, distance>>7-1, 0x80)
	}
	return append(buffer, byte(distance&0x7f)|continuationBit)
}

var errEntryHeader = newInvalidError("entry header is truncated or too long")

// ParseEntryHeader decodes the header at the start of data and returns its length.
func ParseEntryHeader(format object.Format, data []byte) (header EntryHeader, length int, err error) {
	if length = measureVarint(data); length == 0 {
		return header, 0, errEntryHeader
	}
	header.Kind, header.DataSize = Kind(data[0]>>4&7), int64(data[0]&15)
	for index, value := range data[1:length] {
		header.DataSize |= int64(value&0x7f) << (4 + 7*index)
	}
	switch rest := data[length:]; header.Kind {
	case 0, 5:
		return header, 0, newInvalidError("entry type %d is unknown", header.Kind)
	case OffsetDelta:
		size := measureVarint(rest)
		if size == 0 {
			return header, 0, errEntryHeader
		}
		header.BaseDistance = -1
		for _, value := range rest[:size] {
			header.BaseDistance = (header.BaseDistance+1)<<7 | int64(value&0x7f)
		}
		length += size
	case RefDelta:
		if len(rest) < format.Size() {
			return header, 0, errEntryHeader
		}
		if header.BaseID = object.NewID(rest[:format.Size()]); header.BaseID.IsZero() {
			return header, 0, newInvalidError("delta base id is zero")
		}
		length += format.Size()
	}
	return header, length, nil
}

// measureVarint returns the length of the varint at the start of data, or 0 if it is
// truncated or longer than maxVarintSize.
func measureVarint(data []byte) int {
	for index, value := range data[:min(len(data), maxVarintSize)] {
		if value < 0x80 {
			return index + 1
		}
	}
	return 0
}
