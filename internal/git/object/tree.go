package object

import (
	"bytes"
	"fmt"
	"strconv"
)

// Mode is the file mode of a tree entry.
type Mode uint32

// The canonical modes. Stored trees may also contain others, such as 0o100664.
const (
	ModeTree       Mode = 0o040000
	ModeFile       Mode = 0o100644
	ModeExecutable Mode = 0o100755
	ModeSymlink    Mode = 0o120000
	ModeSubmodule  Mode = 0o160000

	modeTypeMask Mode = 0o170000
)

// GetType returns the type of the entry's object. TypeCommit means a submodule,
// whose commit is not in this repository.
func (m Mode) GetType() Type {
	switch m & modeTypeMask {
	case ModeTree:
		return TypeTree
	case ModeFile & modeTypeMask, ModeSymlink:
		return TypeBlob
	}
	return TypeCommit
}

// TreeEntry is one entry of a tree. Its slices alias the tree's content.
type TreeEntry struct {
	Mode Mode
	Name []byte
	// Hash is the binary id.
	Hash []byte
	// Raw is the complete encoded entry.
	Raw []byte
}

// GetID returns the id of the entry's object.
func (e *TreeEntry) GetID() ID { return NewID(e.Hash) }

// Compare orders entries as Git does: by name, with "/" appended to the name of a tree.
func (e *TreeEntry) Compare(other *TreeEntry) int {
	length := min(len(e.Name), len(other.Name))
	if order := bytes.Compare(e.Name[:length], other.Name[:length]); order != 0 {
		return order
	}
	return int(e.getSortByte(length)) - int(other.getSortByte(length))
}

func (e *TreeEntry) getSortByte(index int) byte {
	switch {
	case index < len(e.Name):
		return e.Name[index]
	case e.Mode.GetType() == TypeTree:
		return '/'
	}
	return 0
}

// TreeIterator reads the entries of a tree without allocating.
type TreeIterator struct {
	// Entry is valid after Next has returned true.
	Entry TreeEntry

	rest   []byte
	idSize int
}

// IterateTree returns an iterator that is positioned before the first entry of content.
func (f Format) IterateTree(content []byte) TreeIterator {
	return TreeIterator{rest: content, idSize: f.Size()}
}

const maxModeDigits = 10

// Next advances to the next entry. It returns false at the end or at a malformed entry.
func (t *TreeIterator) Next() bool {
	rest := t.rest
	var mode Mode
	digitCount := 0
	for ; digitCount < len(rest) && rest[digitCount]-'0' < 8; digitCount++ {
		mode = mode<<3 | Mode(rest[digitCount]-'0')
	}
	nameEnd := bytes.IndexByte(rest, 0)
	end := nameEnd + 1 + t.idSize
	if nameEnd < 0 || end > len(rest) || digitCount == 0 || digitCount > maxModeDigits || rest[digitCount] != ' ' {
		return false
	}
	t.Entry.Mode = mode
	t.Entry.Name = rest[digitCount+1 : nameEnd]
	t.Entry.Hash = rest[nameEnd+1 : end]
	t.Entry.Raw = rest[:end]
	t.rest = rest[end:]
	return true
}

// Err reports, after Next has returned false, whether it stopped at a malformed entry.
func (t *TreeIterator) Err() error {
	if len(t.rest) > 0 {
		return fmt.Errorf("tree entry %.40q is malformed", string(t.rest))
	}
	return nil
}

// SkipCommonEntries moves two iterators of valid trees past the following entries that they share. It does not change their Entry.
func (f Format) SkipCommonEntries(first, second *TreeIterator) {
	size := f.MeasureCommonEntries(first.rest, second.rest)
	first.rest, second.rest = first.rest[size:], second.rest[size:]
}

// MeasureCommonEntries returns the size of the leading entries that two valid trees share.
func (f Format) MeasureCommonEntries(first, second []byte) (size int) {
	const blockBytes = 32
	if bytes.Equal(first, second) {
		return len(first)
	}
	prefixBytes, limit, idSize := 0, min(len(first), len(second)), f.Size()
	for prefixBytes+blockBytes <= limit && [blockBytes]byte(first[prefixBytes:]) == [blockBytes]byte(second[prefixBytes:]) {
		prefixBytes += blockBytes
	}
	for prefixBytes < limit && first[prefixBytes] == second[prefixBytes] {
		prefixBytes++
	}
	for {
		nameEnd := bytes.IndexByte(first[size:], 0)
		if nameEnd < 0 || size+nameEnd+1+idSize > prefixBytes {
			return size
		}
		size += nameEnd + 1 + idSize
	}
}

// AppendTreeEntry encodes one entry. The caller orders entries by TreeEntry.Compare.
func AppendTreeEntry(tree []byte, mode Mode, name []byte, id ID) []byte {
	tree = append(append(strconv.AppendUint(tree, uint64(mode), 8), ' '), name...)
	return append(append(tree, 0), id.Bytes()...)
}
