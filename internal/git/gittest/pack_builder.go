package gittest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zlib"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// PackBuilder assembles a SHA-1 pack entry by entry, including packs that git would not write.
type PackBuilder struct {
	entries    []byte
	count      uint32
	lastOffset int
}

// ComputeID returns the SHA-1 id of an object.
func ComputeID(objectType object.Type, content []byte) object.ID {
	id, err := object.SHA1.ComputeID(objectType, content)
	if err != nil {
		panic(err)
	}
	return id
}

// AddEntry appends an entry with any header.
func (b *PackBuilder) AddEntry(header pack.EntryHeader, data []byte) {
	b.count++
	b.lastOffset = len(b.entries)
	header.DataSize = int64(len(data))
	b.entries = appendDeflated(pack.AppendEntryHeader(b.entries, header), data)
}

// idleDeflaters is no sync.Pool, because that drops a quarter of its items under the race detector.
// A new deflater allocates a megabyte, and resetting its shadow memory stalls every thread of the test.
var idleDeflaters = make(chan *zlib.Writer, 16)

// appendDeflated appends the stream that pack.Deflate writes for data.
func appendDeflated(buffer, data []byte) []byte {
	var deflater *zlib.Writer
	select {
	case deflater = <-idleDeflaters:
	default:
		deflater = zlib.NewWriter(nil)
	}
	output := bytes.NewBuffer(buffer)
	deflater.Reset(output)
	_, _ = deflater.Write(data) // A bytes.Buffer accepts every write.
	_ = deflater.Close()
	deflater.Reset(nil) // An idle deflater must not retain output.
	select {
	case idleDeflaters <- deflater:
	default:
	}
	return output.Bytes()
}

// AddObject appends a whole object and returns its id.
func (b *PackBuilder) AddObject(objectType object.Type, content []byte) object.ID {
	b.AddEntry(pack.EntryHeader{Kind: pack.Kind(objectType)}, content)
	return ComputeID(objectType, content)
}

// AddUncompressedObject is AddObject for less than 64 KiB of content.
func (b *PackBuilder) AddUncompressedObject(objectType object.Type, content []byte) object.ID {
	b.count, b.lastOffset = b.count+1, len(b.entries)
	b.entries = pack.AppendUncompressedEntry(b.entries, pack.EntryHeader{Kind: pack.Kind(objectType)}, content)
	return ComputeID(objectType, content)
}

// AddRefDelta appends a delta on the object with the id base.
func (b *PackBuilder) AddRefDelta(base object.ID, delta []byte) {
	b.AddEntry(pack.EntryHeader{Kind: pack.RefDelta, BaseID: base}, delta)
}

// AddOffsetDelta appends a delta on the previous entry.
func (b *PackBuilder) AddOffsetDelta(delta []byte) {
	b.AddEntry(pack.EntryHeader{Kind: pack.OffsetDelta, BaseDistance: int64(len(b.entries) - b.lastOffset)}, delta)
}

// Clone returns a builder that starts with the entries of b.
func (b *PackBuilder) Clone() *PackBuilder {
	return &PackBuilder{entries: slices.Clip(b.entries), count: b.count, lastOffset: b.lastOffset}
}

// Encode returns the pack.
func (b *PackBuilder) Encode() []byte {
	return pack.AppendChecksum(append(pack.AppendHeader(nil, b.count), b.entries...), object.SHA1)
}

// EncodeDelta returns a delta whose result is repeatCount copies of the base,
// followed by a suffix of 1 to 127 bytes.
func EncodeDelta(baseSize, repeatCount int, suffix string) []byte {
	const maxCopySize = 1<<24 - 1
	delta := binary.AppendUvarint(nil, uint64(baseSize))
	delta = binary.AppendUvarint(delta, uint64(baseSize*repeatCount+len(suffix)))
	for range repeatCount {
		for offset := 0; offset < baseSize; offset += maxCopySize {
			size := min(baseSize-offset, maxCopySize)
			delta = binary.LittleEndian.AppendUint32(append(delta, 0xff), uint32(offset))
			delta = append(delta, byte(size), byte(size>>8), byte(size>>16))
		}
	}
	return append(append(delta, byte(len(suffix))), suffix...)
}

// EncodeDeltaBomb returns a well-formed pack that adds under 100 KB to content and inflates
// to a million times its size.
func EncodeDeltaBomb(content []byte) []byte {
	var builder PackBuilder
	base := builder.AddObject(object.TypeBlob, content)
	for number := range 1000 {
		builder.AddRefDelta(base, EncodeDelta(len(content), 1000, string(rune(number+1))))
	}
	return builder.Encode()
}
