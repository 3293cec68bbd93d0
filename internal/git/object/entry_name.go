package object

import (
	"bytes"
	"errors"
	"unicode/utf8"
)

// maxEntryNameBytes is the limit of Git's largePathname check.
const maxEntryNameBytes = 4096

// ValidateEntryName rejects the names with which a checkout could escape its directory
// or overwrite the client's repository.
func ValidateEntryName(name []byte) error {
	if len(name) == 0 {
		return errors.New("an empty entry name is not allowed")
	}
	if violation := checkEntryName(name); violation != nil {
		return violation
	}
	return nil
}

func checkEntryName(name []byte) *Violation {
	var check string
	switch {
	case string(name) == ".":
		check = "hasDot"
	case string(name) == "..":
		check = "hasDotdot"
	case bytes.IndexByte(name, '/') >= 0:
		check = "fullPathname"
	case dotGit.isAlias(name):
		check = "hasDotgit"
	case len(name) > maxEntryNameBytes:
		return newViolation("largePathname", "an entry name has %d bytes, the maximum is %d", len(name), maxEntryNameBytes)
	default:
		return nil
	}
	return newViolation(check, "entry name %.100q is not allowed", string(name))
}

// aliasBytes marks the separators, the tilde of 8.3 names, and the first bytes of the
// characters that HFS+ ignores.
var aliasBytes = [256]bool{'/': true, '\\': true, '~': true, 0xe2: true, 0xef: true}

// isOrdinaryName reports whether name, which is not empty, passes checkEntryName and names no
// control file. It is the only name check that most entries get, and may err towards false.
func isOrdinaryName(name []byte) bool {
	for _, character := range name {
		if aliasBytes[character] {
			return false
		}
	}
	if name[0] != '.' {
		return len(name) <= maxEntryNameBytes
	}
	// In an alias, ".git" is followed by "modules", by "attributes", or by no letter.
	const index = len(".git")
	return index < len(name) && len(name) <= maxEntryNameBytes && isLetter(name[index]) && name[index]|0x20 != 'm' && name[index]|0x20 != 'a'
}

// reservedName is a file name that Git gives a meaning.
type reservedName struct {
	name string
	// NTFS gives the file the 8.3 name shortStem~1, or up to shortStem~maxShortDigit after
	// collisions. After more collisions the stem is a prefix of hashedStem.
	shortStem     string
	maxShortDigit byte
	hashedStem    string
}

var (
	dotGit           = reservedName{name: ".git", shortStem: "git", maxShortDigit: '1'}
	dotGitmodules    = reservedName{name: ".gitmodules", shortStem: "gitmod", maxShortDigit: '4', hashedStem: "gi7eba"}
	dotGitattributes = reservedName{name: ".gitattributes", shortStem: "gitatt", maxShortDigit: '4', hashedStem: "gi7d29"}
)

// isAlias reports whether HFS+ or NTFS resolves name, or a part of it between backslashes, to r.
func (r *reservedName) isAlias(name []byte) bool {
	if isHFSAlias(name, r.name) {
		return true
	}
	for part := range bytes.SplitSeq(name, []byte(`\`)) {
		// NTFS ignores a stream name and trailing spaces and periods.
		part, _, _ = bytes.Cut(part, []byte(":"))
		part = bytes.TrimRight(part, " .")
		if bytes.EqualFold(part, []byte(r.name)) || r.isShortName(part) {
			return true
		}
	}
	return false
}

func (r *reservedName) isShortName(name []byte) bool {
	const hashedNameSize = 8
	stem, number, _ := bytes.Cut(name, []byte("~"))
	if len(number) == 0 || number[0] == '0' || len(bytes.Trim(number, "0123456789")) > 0 {
		return false
	}
	if len(number) == 1 && number[0] <= r.maxShortDigit && bytes.EqualFold(stem, []byte(r.shortStem)) {
		return true
	}
	return r.hashedStem != "" && len(name) == hashedNameSize && bytes.EqualFold(stem, []byte(r.hashedStem[:len(stem)]))
}

func isHFSAlias(name []byte, target string) bool {
	for len(name) > 0 {
		character, size := utf8.DecodeRune(name)
		name = name[size:]
		// For Git, the name ends at the first sequence that is not valid UTF-8.
		if character == utf8.RuneError && size == 1 || character == 0xfffe || character == 0xffff {
			break
		}
		if isIgnoredByHFS(character) {
			continue
		}
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		if target == "" || character != rune(target[0]) {
			return false
		}
		target = target[1:]
	}
	return target == ""
}

func isIgnoredByHFS(character rune) bool {
	return 0x200c <= character && character <= 0x200f || 0x202a <= character && character <= 0x202e ||
		0x206a <= character && character <= 0x206f || character == 0xfeff
}
