// Package object parses and validates Git objects and defines their ids.
package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore ID

// Format is the hash function of a repository.
type Format uint8

// The supported object formats. The values are stored.
const (
	SHA1 Format = iota
	SHA256
)

const maxIDSize = 32

// ParseFormat converts Git's name of an object format.
func ParseFormat(name string) (Format, error) {
	switch name {
	case "sha1":
		return SHA1, nil
	case "sha256":
		return SHA256, nil
	}
	return 0, fmt.Errorf("object format %q is not sha1 or sha256", name)
}

// Size returns the length of a binary id in bytes.
func (f Format) Size() int {
	if f == SHA256 {
		return maxIDSize
	}
	return 20
}

func (f Format) String() string {
	if f == SHA256 {
		return "sha256"
	}
	return "sha1"
}

// ID is an object id of either format: the hash, zero padding, and the hash length
// in the last byte. The zero value is Git's all-zero id in both formats.
type ID [33]byte

// NewID converts a binary hash of 20 or 32 bytes.
func NewID(hash []byte) ID {
	var id ID
	copy(id[:maxIDSize], hash)
	if !id.IsZero() {
		id[maxIDSize] = byte(len(hash))
	}
	return id
}

// SetBytes reverses Bytes, in place.
func (id *ID) SetBytes(hash []byte) {
	*id = ID{}
	id[maxIDSize] = byte(copy(id[:maxIDSize], hash))
}

// ParseID converts a full hexadecimal id of format f.
func (f Format) ParseID(text []byte) (ID, error) {
	var hash [maxIDSize]byte
	if len(text) == 2*f.Size() {
		if _, err := hex.Decode(hash[:], text); err == nil {
			return NewID(hash[:f.Size()]), nil
		}
	}
	return ID{}, fmt.Errorf("object id %.80q is not %d hexadecimal digits", string(text), 2*f.Size())
}

// AppendHex appends id in hexadecimal at the width of format f, also when id is zero.
func (f Format) AppendHex(buffer []byte, id ID) []byte {
	return hex.AppendEncode(buffer, id[:f.Size()])
}

// IsZero reports whether id names no object.
func (id ID) IsZero() bool { return id == ID{} }

// Bytes returns the binary hash, which aliases id. It is empty for the zero id.
func (id *ID) Bytes() []byte { return id[:id[maxIDSize]] }

// Compare orders ids by their hash bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

func (id ID) String() string { return hex.EncodeToString(id.Bytes()) }
