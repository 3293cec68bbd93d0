package object

import (
	"bytes"
	"cmp"
	"errors"
)

// TreeValidator checks a tree and yields the entries that a related tree, its base, lacks.
// The verdict does not depend on the base.
type TreeValidator struct {
	TreeIterator
	// Violation is the first check that the entries so far have failed, or nil.
	Violation *Violation
	// SharesSubtree is set once an entry that names a tree has been skipped because the base has it.
	SharesSubtree bool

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
// or at an entry that Git cannot parse. It continues after a Violation.
func (v *TreeValidator) Next() bool {
	for v.err == nil && v.TreeIterator.Next() {
		if len(v.Entry.Name) == 0 {
			v.err = errors.New("an entry has an empty name")
			break
		}
		if v.previous.Raw != nil && v.Violation == nil {
			v.Violation = v.checkOrder()
		}
		v.previous = v.Entry
		if !isOrdinaryName(v.Entry.Name) {
			v.Violation = cmp.Or(v.Violation, checkEntryName(v.Entry.Name), findControlFiles(v.Entry.Name).checkMode(&v.Entry))
		}
		if v.Violation == nil {
			v.Violation = checkEntryMode(&v.Entry)
		}
		if !v.consumeBaseEntry() {
			return true
		}
		v.SharesSubtree = v.SharesSubtree || v.Entry.Mode.GetType() == TypeTree
	}
	return false
}

// Err reports, after Next has returned false, why the tree cannot be parsed.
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

func (v *TreeValidator) checkOrder() *Violation {
	name := v.Entry.Name
	if v.previous.Compare(&v.Entry) > 0 {
		return newViolation("treeNotSorted", "entry %.100q is out of order", string(name))
	}
	isDuplicate := bytes.Equal(v.previous.Name, name)
	for len(v.fileNames) > 0 && !precedesTreeName(name, v.fileNames[len(v.fileNames)-1]) {
		isDuplicate = isDuplicate || bytes.Equal(v.fileNames[len(v.fileNames)-1], name)
		v.fileNames = v.fileNames[:len(v.fileNames)-1]
	}
	if isDuplicate {
		return newViolation("duplicateEntries", "entry %.100q is a duplicate", string(name))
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

// checkEntryMode accepts any permission bits, which Git ignores. Git reads an unknown file
// type as a submodule, and other clients fail on it.
func checkEntryMode(entry *TreeEntry) *Violation {
	const permissionMask = 0o7777
	switch entry.Mode &^ permissionMask {
	case ModeFile & modeTypeMask, ModeTree, ModeSymlink:
		return nil
	case ModeSubmodule:
		// The zero id of any other entry is a link that does not resolve.
		if entry.GetID().IsZero() {
			return newViolation("nullSha1", "entry %.100q has the zero id", string(entry.Name))
		}
		return nil
	}
	return newViolation("badFilemode", "entry %.100q has mode %o", string(entry.Name), uint32(entry.Mode))
}
