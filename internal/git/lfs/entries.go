package lfs

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"io"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

const (
	// PartBytes is the size of each part of an object but the last.
	PartBytes = 256 << 20
	// MaxObjectBytes keeps the pack of an object below pack.MaxPackBytes.
	MaxObjectBytes = 31 << 30
	// indexMemoryBytes exceeds the index of the largest Write.
	indexMemoryBytes = 1 << 20
)

// The values of pack.Entry.LFSTag. A greater one marks a protection, and is its end in Unix seconds.
const (
	FirstPartTag = 1 + iota
	LaterPartTag
)

// deriveID hashes a text that is no Git object, so no Git object has the result as its id.
func deriveID(size int, purpose string, data []byte, number uint32) object.ID {
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte("lfs "+purpose+"\x00"), data...), number))
	return object.NewID(digest[:size])
}

// GetKey returns the id of the first part of the object in a repository of format.
func (o OID) GetKey(format object.Format) object.ID {
	return deriveID(format.Size(), "object", o[:], 0)
}

// GetPartID returns the id of the part at index of the object with key.
func GetPartID(key object.ID, index int) object.ID {
	if index == 0 {
		return key
	}
	return deriveID(len(key.Bytes()), "part", key.Bytes(), uint32(index))
}

// MaskProtection converts the key of an object into the id of its protection with tag, and that id back into the key.
func MaskProtection(id object.ID, tag uint32) object.ID {
	mask := deriveID(len(id.Bytes()), "protection", nil, tag)
	subtle.XORBytes(mask.Bytes(), mask.Bytes(), id.Bytes())
	return mask
}

// listEntrySizes returns the data size of each entry of the pack of w: the parts, and then the empty protections.
func (w *Write) listEntrySizes() (sizes []int64) {
	if w.HasContent {
		for remaining := w.Pointers[0].Size; remaining > 0 || len(sizes) == 0; remaining -= PartBytes {
			sizes = append(sizes, min(remaining, PartBytes))
		}
	}
	return append(sizes, make([]int64, len(w.Pointers))...)
}

func encodeEntryHeader(size int64) []byte {
	return pack.AppendEntryHeader(nil, pack.EntryHeader{Kind: pack.Kind(object.TypeBlob), DataSize: size})
}

// NewPackReader returns the pack of w, and its size. It reads exactly the object from content, which is nil unless
// w.HasContent. The checksum is zero: nothing reads it, and it would be a second hash of every byte.
func (w *Write) NewPackReader(content io.Reader) (_ io.Reader, packBytes int64) {
	sizes := w.listEntrySizes()
	readers := []io.Reader{bytes.NewReader(pack.AppendHeader(nil, uint32(len(sizes))))}
	packBytes = int64(pack.HeaderSize + w.Format.Size())
	for _, size := range sizes {
		header := encodeEntryHeader(size)
		readers = append(readers, bytes.NewReader(header), io.LimitReader(content, size))
		packBytes += int64(len(header)) + size
	}
	return io.MultiReader(append(readers, bytes.NewReader(make([]byte, w.Format.Size())))...), packBytes
}

// BuildIndex returns the index of the result of NewPackReader. The pointers of w must have different ids.
func (w *Write) BuildIndex() ([]byte, error) {
	sizes := w.listEntrySizes()
	builder := pack.NewIndexBuilder(w.Format, uint32(len(sizes)), &spill.Space{MaxMemoryBytes: indexMemoryBytes})
	defer builder.Release()
	offset, partCount := int64(pack.HeaderSize), len(sizes)-len(w.Pointers)
	for index, size := range sizes {
		entry := pack.Entry{Offset: offset, HeaderLength: len(encodeEntryHeader(size)), Kind: pack.Kind(object.TypeBlob), DataSize: size, Type: object.TypeBlob, Size: size}
		var id object.ID
		if index < partCount {
			id, entry.LFSTag = GetPartID(w.Pointers[0].OID.GetKey(w.Format), index), uint32(min(FirstPartTag+index, LaterPartTag))
		} else {
			entry.LFSTag = max(w.ProtectedUntil, LaterPartTag+1)
			id = MaskProtection(w.Pointers[index-partCount].OID.GetKey(w.Format), entry.LFSTag)
		}
		builder.Add(id.Bytes(), &entry)
		offset += int64(entry.HeaderLength) + size
	}
	index, err := builder.Finish(offset, nil)
	if err != nil {
		return nil, err
	}
	return index.Encode(), nil
}
