package pack

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/pageset"
)

// An index is a header and six sections. Integers are little-endian.
//
//	header     "GFIX", version u16, object format u8, flags u8, object count u32, external id count u32,
//	           commit section words u32, end offset of the entries u64, Key
//	ids        the binary id of each entry, in pack order
//	externals  the ids of delta bases, trees and parents that are outside the pack
//	entries    a record for each entry, in pack order; see encodeEntry
//	commits    for each commit: tree link u32, generation u32, time u64, parent count u32, parent links u32
//	fanout     for each value of the leading id bits, the first lookup row u32 and a bucketFilter; then the object count
//	lookup     for each entry, in id order: first four id bytes << 32 | position, u64
const (
	// IndexVersion is the version of the index format.
	IndexVersion = 1

	indexSignature   = "GFIX"
	indexHeaderSize  = 44
	entryRecordSize  = 24
	commitRecordSize = 20
	bucketSize       = 16
	lookupRowSize    = 8
	wordSize         = 4

	keyField       = 28
	flagsField     = 7
	commitDiffFlag = 1
	connectedFlag  = 2
	lfsFlag        = 4

	// maxRecordedDepth is the value at which Entry.Depth saturates.
	maxRecordedDepth = 1<<14 - 1
)

var byteOrder = binary.LittleEndian

// Key is a random value that identifies one index and its pack, for use in caches.
type Key [16]byte

// Index describes one immutable pack. It is safe for concurrent use.
//
// A position is the ordinal of an entry in pack order. A link is either a position or,
// from Len upwards, a reference to an id in an older pack; GetID accepts both.
// No id occurs at two positions. An id at a position may also exist in an older pack.
type Index struct {
	format    object.Format
	flags     byte
	count     uint32
	endOffset int64
	key       Key

	ids, externals, entries, commits, fanout, lookup []byte
	// reads is nil unless RecordReadsIn was called. Every access to a section passes through it.
	reads *pageset.Set
	// entriesBuffer and commitsBuffer hold those sections while a builder changes them.
	entriesBuffer, commitsBuffer *spill.Buffer
}

// Entry describes one entry of a pack.
type Entry struct {
	// Offset and Length delimit the stored entry: HeaderLength bytes and the zlib stream.
	Offset       int64
	Length       int64
	HeaderLength int
	// Kind and DataSize are those of the stored EntryHeader.
	Kind     Kind
	DataSize int64
	// Type and Size describe the object after delta resolution.
	Type object.Type
	Size int64
	// Base is the link to the delta base if Kind.IsDelta. It may be a later position.
	Base uint32
	// Depth is the length of the delta chain, across packs, when the pack was indexed.
	Depth int
	// TreeHeight is an upper bound of the number of nested trees from a tree downwards, itself
	// included. It is 0 for other objects, and in indexes of release 679e562 or earlier.
	TreeHeight int
	// LFSTag is 0 unless the entry is no Git object, but one of package lfs. Its data is then not compressed.
	LFSTag uint32
}

// getFanoutBits returns the number of leading id bits that select about 8 lookup rows.
func getFanoutBits(count uint32) int { return min(bits.Len32(count>>4), 18) }

func (x *Index) listSections() [6]*[]byte {
	return [...]*[]byte{&x.ids, &x.externals, &x.entries, &x.commits, &x.fanout, &x.lookup}
}

// ParseIndex returns a view of data in constant time. It checks the header and the total
// size; the storage layer's checksums protect the rest.
func ParseIndex(data []byte) (*Index, error) {
	// The version is checked first, because a later one may have a shorter header.
	if rest, found := bytes.CutPrefix(data, []byte(indexSignature)); found && len(rest) >= 2 && byteOrder.Uint16(rest) != IndexVersion {
		return nil, fmt.Errorf("pack index has format version %d, expected %d", byteOrder.Uint16(rest), IndexVersion)
	}
	if len(data) < indexHeaderSize || string(data[:4]) != indexSignature {
		return nil, fmt.Errorf("pack index of %d bytes lacks the %s header", len(data), indexSignature)
	}
	format := object.Format(data[6])
	if format > object.SHA256 {
		return nil, fmt.Errorf("pack index has the unknown object format %d", format)
	}
	x := &Index{
		format:    format,
		flags:     data[flagsField],
		count:     byteOrder.Uint32(data[8:]),
		endOffset: int64(byteOrder.Uint64(data[20:])),
		key:       Key(data[keyField:]),
	}
	count, externalCount, commitWords := int(x.count), int(byteOrder.Uint32(data[12:])), int(byteOrder.Uint32(data[16:]))
	sizes := [...]int{
		count * x.format.Size(), externalCount * x.format.Size(), count * entryRecordSize,
		commitWords * wordSize, bucketSize<<getFanoutBits(x.count) + wordSize, count * lookupRowSize,
	}
	end := indexHeaderSize
	for number, section := range x.listSections() {
		if end += sizes[number]; end <= len(data) {
			*section = data[end-sizes[number] : end : end]
		}
	}
	if end != len(data) {
		return nil, fmt.Errorf("pack index has %d bytes, expected %d", len(data), end)
	}
	return x, nil
}

// RecordReadsIn makes the index record its reads of the data that it was parsed from, so that
// storage can verify those pages. It must precede sharing the index.
func (x *Index) RecordReadsIn(reads *pageset.Set) { x.reads = reads }

func (x *Index) appendHeader(buffer []byte) []byte {
	buffer = byteOrder.AppendUint16(append(buffer, indexSignature...), IndexVersion)
	buffer = append(buffer, byte(x.format), x.flags)
	buffer = byteOrder.AppendUint32(buffer, x.count)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(x.externals)/x.format.Size()))
	buffer = byteOrder.AppendUint32(buffer, uint32(len(x.commits)/wordSize))
	return append(byteOrder.AppendUint64(buffer, uint64(x.endOffset)), x.key[:]...)
}

// Encode returns the input of ParseIndex.
func (x *Index) Encode() []byte {
	var header [indexHeaderSize]byte
	parts := [7][]byte{x.appendHeader(header[:0])}
	for number, section := range x.listSections() {
		parts[1+number] = *section
	}
	return bytes.Join(parts[:], nil)
}

// WriteTo writes what Encode returns without holding it in memory.
func (x *Index) WriteTo(output io.Writer) (int64, error) {
	parts := []io.Reader{bytes.NewReader(x.appendHeader(nil))}
	for _, section := range x.listSections() {
		for chunk := range slices.Chunk(*section, 1<<20) {
			parts = append(parts, bytes.NewReader(chunk))
		}
	}
	return io.Copy(output, io.MultiReader(parts...))
}

// Len returns the number of entries.
func (x *Index) Len() uint32 { return x.count }

// RenewIndexKey gives the encoded index that starts with data a new Key. A copy of a pack needs one,
// because results that are cached under the key name the extents of the original.
func RenewIndexKey(data []byte) error {
	if len(data) < indexHeaderSize || string(data[:4]) != indexSignature || byteOrder.Uint16(data[4:]) != IndexVersion {
		return fmt.Errorf("pack index of %d bytes lacks the %s header of format version %d", len(data), indexSignature, IndexVersion)
	}
	_, _ = rand.Read(data[keyField:][:len(Key{})]) // crypto/rand.Read never fails.
	return nil
}

// GetKey returns the identity of the index.
func (x *Index) GetKey() Key { return x.key }

// IsCommitDiff reports whether the pack is known to hold exactly its commits and their
// tree differences, with every external delta base in a parent's tree. A fetch may send
// such a pack verbatim.
func (x *Index) IsCommitDiff() bool { return x.flags&commitDiffFlag != 0 }

// MarkCommitDiff makes IsCommitDiff true for x and for later parses of encodedIndex, its encoding.
// It must precede sharing the index.
func (x *Index) MarkCommitDiff(encodedIndex []byte) {
	x.flags |= commitDiffFlag
	encodedIndex[flagsField] = x.flags
}

// IsConnected reports whether the pack's commits are known to reach each of its trees and
// blobs that has no older visible copy.
func (x *Index) IsConnected() bool { return x.flags&connectedFlag != 0 }

// MarkConnected makes IsConnected true, unless the pack has an LFS entry. It must precede encoding or sharing the index.
func (x *Index) MarkConnected() {
	if !x.HasLFSEntries() {
		x.flags |= connectedFlag
	}
}

// HasLFSEntries reports whether an entry has an LFSTag.
func (x *Index) HasLFSEntries() bool { return x.flags&lfsFlag != 0 }

// GetLFSTag returns the Entry.LFSTag at position.
func (x *Index) GetLFSTag(position uint32) uint32 {
	if !x.HasLFSEntries() || x.GetType(position) != object.TypeBlob {
		return 0
	}
	return byteOrder.Uint32(x.getRecord(position)[heightField:])
}

// GetPackSize returns the size of the pack, header and checksum included.
func (x *Index) GetPackSize() int64 { return x.endOffset + int64(x.format.Size()) }

// CountExternals returns the number of links from Len upwards.
func (x *Index) CountExternals() uint32 { return uint32(len(x.externals) / x.format.Size()) }

// IsExternal reports whether link names an object in an older pack.
func (x *Index) IsExternal(link uint32) bool { return link >= x.count }

// GetID returns the id that a position or an external link names.
func (x *Index) GetID(link uint32) object.ID { return object.NewID(x.GetHash(link)) }

// GetHash is GetID in binary form. The result aliases the index.
func (x *Index) GetHash(link uint32) []byte {
	size, table := x.format.Size(), x.ids
	if x.IsExternal(link) {
		link, table = link-x.count, x.externals
	}
	return x.reads.RecordRead(table[int(link)*size:][:size])
}

// The byte offsets of the fields of an entry record. The first six bytes never change
// after the record is appended, so they may be read during the entry's resolution.
const (
	offsetField   = 0  // u40
	headerField   = 5  // u8: HeaderLength << 2 | index into deltaKinds
	typeField     = 6  // u16: Depth << 2 | Type - 1
	sizeField     = 8  // u32
	dataSizeField = 12 // u32
	baseField     = 16 // u32
	commitField   = 20 // u32: word offset in the commit section
	heightField   = 20 // u32: TreeHeight in the record of a tree, and LFSTag in that of a blob
)

var deltaKinds = [4]Kind{1: OffsetDelta, 2: RefDelta}

// getDeltaKind returns the kind of the entry at position, or 0 if it is not a delta.
func (x *Index) getDeltaKind(position uint32) Kind {
	return deltaKinds[x.getRecord(position)[headerField]&3]
}

func (x *Index) getRecord(position uint32) *[entryRecordSize]byte {
	return (*[entryRecordSize]byte)(x.reads.RecordRead(x.entries[int(position)*entryRecordSize:][:entryRecordSize]))
}

func encodeEntry(record *[entryRecordSize]byte, entry *Entry) {
	byteOrder.PutUint64(record[offsetField:], uint64(entry.Offset))
	record[headerField] = byte(entry.HeaderLength) << 2
	if entry.Kind.IsDelta() {
		record[headerField] |= byte(entry.Kind - OffsetDelta + 1)
	}
	byteOrder.PutUint32(record[sizeField:], uint32(entry.Size))
	byteOrder.PutUint32(record[dataSizeField:], uint32(entry.DataSize))
	byteOrder.PutUint32(record[heightField:], uint32(entry.TreeHeight)|entry.LFSTag)
	encodeResolution(record, entry)
}

// encodeResolution stores the fields that are unknown until a delta is resolved.
func encodeResolution(record *[entryRecordSize]byte, entry *Entry) {
	byteOrder.PutUint16(record[typeField:], uint16(min(entry.Depth, maxRecordedDepth))<<2|uint16(entry.Type-1))
	byteOrder.PutUint32(record[baseField:], entry.Base)
}

// GetEntry describes the entry at position.
func (x *Index) GetEntry(position uint32) Entry {
	record := x.getRecord(position)
	entry := Entry{
		Offset:       x.GetOffset(position),
		HeaderLength: int(record[headerField] >> 2),
		DataSize:     int64(byteOrder.Uint32(record[dataSizeField:])),
		Type:         x.GetType(position),
		Size:         int64(byteOrder.Uint32(record[sizeField:])),
		Base:         byteOrder.Uint32(record[baseField:]),
		Depth:        int(byteOrder.Uint16(record[typeField:]) >> 2),
		LFSTag:       x.GetLFSTag(position),
	}
	entry.Length = x.GetOffset(position+1) - entry.Offset
	entry.Kind = cmp.Or(x.getDeltaKind(position), Kind(entry.Type))
	if entry.Type == object.TypeTree {
		entry.TreeHeight = int(byteOrder.Uint32(record[heightField:]))
	}
	return entry
}

// SetTreeHeight sets Entry.TreeHeight of the tree at position. It must precede encoding or sharing the index.
func (x *Index) SetTreeHeight(position uint32, height int) {
	overwriteWord(x.entriesBuffer, x.getRecord(position)[heightField:], uint32(height))
}

func overwriteWord(buffer *spill.Buffer, target []byte, value uint32) {
	var word [wordSize]byte
	buffer.Overwrite(target, byteOrder.AppendUint32(word[:0], value))
}

// GetOffset returns the offset of the entry at position. For position Len it returns
// the offset of the checksum.
func (x *Index) GetOffset(position uint32) int64 {
	if position == x.count {
		return x.endOffset
	}
	record := x.getRecord(position)
	return int64(byteOrder.Uint32(record[offsetField:])) | int64(record[offsetField+4])<<32
}

// GetType returns the type of the object at position.
func (x *Index) GetType(position uint32) object.Type {
	return object.Type(x.getRecord(position)[typeField]&3 + 1)
}

// Commit is a node of the commit graph.
type Commit struct {
	// Tree is a link.
	Tree uint32
	// Generation is 1 for a root commit and otherwise 1 + the maximum of the parents'.
	Generation uint32
	// Time is the committer time in Unix seconds.
	Time int64

	parents []byte
}

// CountParents returns the number of parents.
func (c Commit) CountParents() int { return len(c.parents) / wordSize }

// GetParent returns the link to the parent with the given index.
func (c Commit) GetParent(index int) uint32 { return byteOrder.Uint32(c.parents[index*wordSize:]) }

func (x *Index) getCommitRecord(position uint32) []byte {
	return x.commits[int(byteOrder.Uint32(x.getRecord(position)[commitField:]))*wordSize:]
}

// GetCommit returns the graph node of the object at position, which must be a commit.
func (x *Index) GetCommit(position uint32) Commit {
	record := x.getCommitRecord(position)
	parentCount := byteOrder.Uint32(x.reads.RecordRead(record[:commitRecordSize])[16:])
	return Commit{
		Tree:       byteOrder.Uint32(record),
		Generation: byteOrder.Uint32(record[4:]),
		Time:       int64(byteOrder.Uint64(record[8:])),
		parents:    x.reads.RecordRead(record[:commitRecordSize+int(parentCount)*wordSize])[commitRecordSize:],
	}
}

// FindFirstCommit returns the lowest position that holds a commit.
func (x *Index) FindFirstCommit() (position uint32, found bool) {
	for position < x.count && x.GetType(position) != object.TypeCommit {
		position++
	}
	return position, position < x.count
}
