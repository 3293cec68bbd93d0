// Package lfs defines the pointers of Git LFS, and how a repository stores their objects.
//
// An LFS object is a sequence of uncompressed entries, its parts, in an ordinary pack. So whatever copies, merges,
// inherits or counts packs does the same for LFS objects. A pointer blob links to the parts as a tree links to a
// blob, but no Git client can name or receive one. See journal/design/lfs.md.
package lfs

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

//go:generate go tool msgp -io=false -tests=false -file . -o messages_gen.go

// The bounds of the size of a pointer blob. The upper one is that of git-lfs.
const (
	MinPointerBytes = 110
	MaxPointerBytes = 1023
)

const currentVersion = "https://git-lfs.github.com/spec/v1"

var versions = []string{currentVersion, "https://hawser.github.com/spec/v1", "http://git-media.io/v/2"}

// OID is the SHA-256 of an object's content.
type OID [sha256.Size]byte

// ParseOID accepts 64 lowercase hexadecimal digits.
func ParseOID(text string) (oid OID, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(oid) || text != strings.ToLower(text) {
		return oid, fmt.Errorf("oid is %.80q: expected 64 lowercase hexadecimal digits", text)
	}
	return OID(decoded), nil
}

func (o OID) String() string { return hex.EncodeToString(o[:]) }

// Pointer names an object.
type Pointer struct {
	OID  OID
	Size int64
}

// Encode returns the canonical blob of p.
func (p Pointer) Encode() []byte {
	return fmt.Appendf(nil, "version %s\noid sha256:%s\nsize %d\n", currentVersion, p.OID, p.Size)
}

// ParsePointer accepts every blob for which git-lfs would download an object, canonical or not.
func ParsePointer(blob []byte) (pointer Pointer, isPointer bool) {
	if len(blob) > MaxPointerBytes || !bytes.Contains(blob, []byte("oid sha256:")) {
		return Pointer{}, false
	}
	hasVersion, hasOID := false, false
	for line := range strings.Lines(string(bytes.TrimSpace(blob))) {
		var err error
		switch key, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " "); {
		case key == "" && value == "", strings.HasPrefix(key, "ext-"):
		case key == "version":
			hasVersion = slices.Contains(versions, value)
		case key == "oid":
			pointer.OID, err = ParseOID(strings.TrimPrefix(value, "sha256:"))
			hasOID = true
		case key == "size":
			pointer.Size, err = strconv.ParseInt(value, 10, 64)
		default:
			return Pointer{}, false
		}
		if err != nil {
			return Pointer{}, false
		}
	}
	return pointer, hasVersion && hasOID && pointer.Size > 0
}
