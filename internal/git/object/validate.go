package object

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// TreeValidator checks a tree and yields the entries that a related tree, its base, lacks.
// Entries that also occur in the base are checked only for order, so the base must be
// valid or be rejected together with the tree.
type TreeValidator struct {
	TreeIterator
	base     TreeIterator
	previous TreeEntry
	// fileNames holds the non-tree names that a later tree could still duplicate. In the
	// order "a", "a.c", "a/", duplicates are not adjacent.
	fileNames [][]byte
	err       error
}

// ValidateTree returns a validator that is positioned before the first entry. base may be nil.
func (f Format) ValidateTree(content, base []byte) TreeValidator {
	return TreeValidator{TreeIterator: f.IterateTree(content), base: f.IterateTree(base)}
}

// Next advances to the next entry that is not in the base. It returns false at the end
// or at an invalid entry.
func (v *TreeValidator) Next() bool {
	for v.err == nil && v.TreeIterator.Next() {
		if v.previous.Raw != nil {
			v.err = v.checkOrder()
		}
		v.previous = v.Entry
		if v.err == nil && !v.consumeBaseEntry() {
			v.err = validateEntry(&v.Entry)
			return v.err == nil
		}
	}
	return false
}

// Err reports, after Next has returned false, why the tree is invalid.
func (v *TreeValidator) Err() error {
	if v.err != nil {
		return v.err
	}
	return v.TreeIterator.Err()
}

// consumeBaseEntry advances the base past the current entry and reports whether it contained it.
func (v *TreeValidator) consumeBaseEntry() bool {
	for {
		rest := v.base.rest
		if bytes.HasPrefix(rest, v.Entry.Raw) {
			v.base.rest = rest[len(v.Entry.Raw):]
			return true
		}
		if !v.base.Next() || v.base.Entry.Compare(&v.Entry) > 0 {
			v.base.rest = rest
			return false
		}
	}
}

func (v *TreeValidator) checkOrder() error {
	name := v.Entry.Name
	if v.previous.Compare(&v.Entry) > 0 {
		return fmt.Errorf("entry %.100q is out of order", string(name))
	}
	isDuplicate := bytes.Equal(v.previous.Name, name)
	for len(v.fileNames) > 0 && !precedesTreeName(name, v.fileNames[len(v.fileNames)-1]) {
		isDuplicate = isDuplicate || bytes.Equal(v.fileNames[len(v.fileNames)-1], name)
		v.fileNames = v.fileNames[:len(v.fileNames)-1]
	}
	if isDuplicate {
		return fmt.Errorf("entry %.100q is a duplicate", string(name))
	}
	if precedesTreeName(name, v.previous.Name) {
		v.fileNames = append(v.fileNames, v.previous.Name)
	}
	return nil
}

// precedesTreeName reports whether name sorts between a file and a tree called treeName.
func precedesTreeName(name, treeName []byte) bool {
	return len(name) > len(treeName) && name[len(treeName)] < '/' && bytes.HasPrefix(name, treeName)
}

func validateEntry(entry *TreeEntry) error {
	if entry.GetID().IsZero() {
		return fmt.Errorf("entry %.100q has the zero id", string(entry.Name))
	}
	if entry.Mode&modeTypeMask == ModeSymlink && isAlias(entry.Name, ".gitmodules", "gitmod~1") {
		return fmt.Errorf("entry %.100q must not be a symbolic link", string(entry.Name))
	}
	return ValidateEntryName(entry.Name)
}

// ValidateEntryName rejects the names with which a checkout could escape its directory
// or overwrite the client's repository.
func ValidateEntryName(name []byte) error {
	if len(name) == 0 || string(name) == "." || string(name) == ".." || bytes.IndexByte(name, '/') >= 0 || isAlias(name, ".git", "git~1") {
		return fmt.Errorf("entry name %.100q is not allowed", string(name))
	}
	return nil
}

// isAlias reports whether HFS+ or NTFS resolves name, or a part of it between
// backslashes, to target, whose 8.3 name is shortName.
func isAlias(name []byte, target, shortName string) bool {
	if isHFSAlias(name, target) {
		return true
	}
	for part := range bytes.SplitSeq(name, []byte(`\`)) {
		// NTFS ignores a stream name and trailing spaces and periods.
		part, _, _ = bytes.Cut(part, []byte(":"))
		part = bytes.TrimRight(part, " .")
		if bytes.EqualFold(part, []byte(target)) || bytes.EqualFold(part, []byte(shortName)) {
			return true
		}
	}
	return false
}

func isHFSAlias(name []byte, target string) bool {
	for len(name) > 0 {
		character, size := utf8.DecodeRune(name)
		name = name[size:]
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
