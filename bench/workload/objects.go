package workload

import (
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// hash is a SHA-1 id in 20 bytes instead of the 33 of object.ID. Branches consist mostly of ids.
type hash [sha1.Size]byte

func (h hash) toID() object.ID { return object.NewID(h[:]) }

// computeHash omits collision detection, which generated content does not need.
func computeHash(objectType object.Type, content []byte) (result hash) {
	var buffer [32]byte
	header := append(append(buffer[:0], objectType.String()...), ' ')
	hasher := sha1.New()
	hasher.Write(append(strconv.AppendInt(header, int64(len(content)), 10), 0))
	hasher.Write(content)
	hasher.Sum(result[:0])
	return result
}

// Object is a generated object.
type Object struct {
	Type    object.Type
	Content []byte
}

// ObjectSet holds objects by id.
type ObjectSet map[object.ID]Object

// revision is a new object. Its slices are valid only during the call that receives it.
type revision struct {
	Object
	id hash
	// delta produces Content from base. It is nil for a commit.
	delta []byte
	base  hash
}

// appendEntry appends the pack entry that git would push: a REF_DELTA on the previous version.
func (r *revision) appendEntry(entries []byte) []byte {
	if r.delta == nil {
		return pack.AppendObject(entries, r.Type, r.Content)
	}
	return pack.AppendEntry(entries, pack.EntryHeader{Kind: pack.RefDelta, BaseID: r.base.toID()}, r.delta)
}

func encodePack(entryCount int, entries ...[]byte) []byte {
	data := pack.AppendHeader(nil, uint32(entryCount))
	for _, part := range entries {
		data = append(slices.Grow(data, len(part)+sha1.Size), part...)
	}
	return pack.AppendChecksum(data, object.SHA1)
}

// appendCommit appends a commit's header. The time increases with sequence; a zero parent is omitted.
func appendCommit(content []byte, tree, parent hash, sequence int) []byte {
	const epoch = 1_700_000_000
	content = fmt.Appendf(content, "tree %x\n", tree[:])
	if parent != (hash{}) {
		content = fmt.Appendf(content, "parent %x\n", parent[:])
	}
	return fmt.Appendf(content, "author Agent <agent@example.com> %[1]d +0000\n"+
		"committer Agent <agent@example.com> %[1]d +0000\n\n", epoch+30*sequence)
}

func beginDelta(delta []byte, baseSize, resultSize int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(delta[:0], uint64(baseSize)), uint64(resultSize))
}

// appendCopy appends an instruction that copies base[start:end]. Both are below 65536.
func appendCopy(delta []byte, start, end int) []byte {
	const copyWithTwoByteFields = 0x80 | 0x30 | 0x03
	if start == end {
		return delta
	}
	delta = binary.LittleEndian.AppendUint16(append(delta, copyWithTwoByteFields), uint16(start))
	return binary.LittleEndian.AppendUint16(delta, uint16(end-start))
}

func appendInsert(delta, data []byte) []byte {
	for chunk := range slices.Chunk(data, 0x7f) {
		delta = append(append(delta, byte(len(chunk))), chunk...)
	}
	return delta
}
