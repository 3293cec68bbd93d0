// Package lfs defines the pointers of Git LFS, and how a repository stores their objects.
//
// An LFS object is a sequence of uncompressed entries, its parts, in an ordinary pack. So whatever copies, merges,
// inherits or counts packs does the same for LFS objects. A pointer blob links to the parts as a tree links to a
// blob, but no Git client can name or receive one. See journal/design/lfs.md.
package lfs

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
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

// extensionLine matches a line that names an extension, and captures its key and its priority.
var extensionLine = regexp.MustCompile(`^(ext-(\d)-\w[^ ]*) sha256:[0-9a-f]{64}$`)

// DecodePointer accepts exactly the blobs that git-lfs replaces in a checkout, canonical or not. It replaces one
// of size 0 by an empty file, for which it needs no object.
func DecodePointer(blob []byte) (pointer Pointer, isPointer bool) {
	if len(blob) > MaxPointerBytes || !bytes.Contains(blob, []byte("oid sha256:")) {
		return Pointer{}, false
	}
	prefixes := [...]string{"version ", "oid sha256:", "size "}
	var values []string
	extensionKeys := map[string]string{}
	for line := range strings.Lines(string(bytes.TrimSpace(blob))) {
		if line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"); line == "" {
			continue
		}
		if len(values) == len(prefixes) {
			return Pointer{}, false
		}
		if value, isNext := strings.CutPrefix(line, prefixes[len(values)]); isNext {
			values = append(values, value)
		} else if match := extensionLine.FindStringSubmatch(line); match != nil && cmp.Or(extensionKeys[match[2]], match[1]) == match[1] {
			extensionKeys[match[2]] = match[1]
		} else {
			return Pointer{}, false
		}
	}
	if len(values) < len(prefixes) || !slices.Contains(versions, values[0]) {
		return Pointer{}, false
	}
	oid, oidErr := ParseOID(values[1])
	size, sizeErr := strconv.ParseInt(values[2], 10, 64)
	return Pointer{OID: oid, Size: size}, oidErr == nil && sizeErr == nil && size >= 0
}

// ParsePointer accepts exactly the blobs for which git-lfs would download an object.
func ParsePointer(blob []byte) (pointer Pointer, isPointer bool) {
	pointer, isPointer = DecodePointer(blob)
	return pointer, isPointer && pointer.Size > 0
}

// ParseLink returns the object that blob keeps stored and visible. Unlike ParsePointer, it accepts repeated and
// unsorted keys. Release 0.5 served the objects of such blobs, so a collection must not remove them.
func ParseLink(blob []byte) (pointer Pointer, isPointer bool) {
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
